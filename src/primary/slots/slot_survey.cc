#include "primary/slots/slot_survey.h"

#include <fmt/ranges.h>

#include <set>

#include "base/thread.h"
#include "primary/failover/server_probe.h"
#include "primary/plant_checks.h"
#include "primary/plant_session.h"
#include "primary/slots/repair_slot.h"

namespace pgdiode {
namespace {

// From this much on, wal_keep_size is the plant's own provision for a standby that can have no slot. Patroni
// sets half as much unasked.
constexpr int64_t kLeastKeepMb = 256;

// Only a role with pg_read_all_stats sees which clients replay. Others must go by the names of archivers.
constexpr const char* kFollowers = R"(
    SELECT application_name,
           (SELECT slot_name FROM pg_replication_slots WHERE active_pid = r.pid AND NOT temporary)
    FROM pg_stat_replication r
    WHERE CASE WHEN state IS NULL THEN application_name !~ '^(pgdiode|pg_basebackup|pg_receivewal|barman)'
               ELSE replay_lsn IS NOT NULL END
      AND NOT EXISTS (SELECT FROM pg_stat_get_activity(r.pid) WHERE datid IS NOT NULL)
      AND pid NOT IN (SELECT pid FROM pg_stat_progress_basebackup))";

// The slots of the sender and its partner that no entry of Patroni's ignore_slots matches.
constexpr const char* kSlotsThatPatroniDrops = R"(
    SELECT slot FROM unnest(string_to_array($1, ',')) slot WHERE NOT EXISTS (
      SELECT FROM jsonb_path_query(pg_read_file('patroni.dynamic.json')::jsonb, '$.ignore_slots[*]') entry
      WHERE coalesce(entry->>'name', slot) = slot AND coalesce(entry->>'type', 'physical') = 'physical'
        AND entry->>'database' IS NULL AND entry->>'plugin' IS NULL))";

// Patroni drops each idle slot that it does not know. No query shows its settings, but it keeps a copy of
// them in the data directory.
Result<std::optional<Error>> PatroniFault(Connection& sql, const PrimaryConfig& config) {
  const Row row = TRY(OnlyRow(
      TRY(sql.Query(
          "SELECT EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE application_name IN"
          " ('Patroni', 'Patroni heartbeat')), has_function_privilege('pg_read_file(text)', 'EXECUTE'),"
          " quote_ident(session_user), current_database()")),
      4));
  if (row[0] != "t") return std::nullopt;
  std::vector<std::string> slots;
  for (const std::string& slot : {config.slot, config.partner_slot}) {
    if (!slot.empty()) slots.insert(slots.end(), {slot, RepairSlotName(slot)});
  }
  const std::string cure = fmt::format("with `patronictl edit-config`, set ignore_slots: [{{name: {}}}]",
                                       fmt::join(slots, "}, {name: "));
  if (row[1] != "t") {
    return Error{
        "Patroni drops the sender's slot unless it is told to ignore it, and the sender cannot see "
        "whether it was",
        fmt::format("{}. Then run `GRANT EXECUTE ON FUNCTION pg_read_file(text) TO {}` in the database {}",
                    cure, row[2], row[3])};
  }
  const Result<Rows> dropped = sql.Query(kSlotsThatPatroniDrops, {fmt::to_string(fmt::join(slots, ","))});
  constexpr std::string_view kUndefinedFile = "58P01";
  if (!dropped && dropped.error().code != kUndefinedFile) return Fail(dropped.error());
  if (dropped && dropped->empty()) return std::nullopt;
  return Error{fmt::format("Patroni drops the slot \"{}\" whenever it is not in use",
                           dropped ? dropped->at(0).at(0) : config.slot),
               cure};
}

// What would take the slot away before it has reached its limit.
Result<> FindThreats(Connection& sql, const PrimaryConfig& config, std::vector<Error>& faults) {
  const std::string timeout =
      TRY(sql.QueryValue("SELECT coalesce(current_setting('idle_replication_slot_timeout', true), '0')"));
  if (timeout != "0") {
    faults.push_back(
        {fmt::format(
             "idle_replication_slot_timeout is '{}', so a sender that is down for longer loses its slot",
             timeout),
         "set idle_replication_slot_timeout = 0 and reload. max_slot_wal_keep_size still bounds each slot"});
  }
  if (const std::optional<Error> fault = TRY(PatroniFault(sql, config))) faults.push_back(*fault);
  return {};
}

// Each stream of WAL between two servers is seen from both ends, if the sender reaches both. All that both
// ends are sure to show it alike is the stream's slot, whose name is empty if it has none.
struct Streams {
  std::multiset<std::string> standbys;  // The names of those that are served.
  std::multiset<std::string> served;    // By their slots.
  std::multiset<std::string> received;

  Result<> Count(Connection& sql) {
    for (const Row& row : TRY(sql.Query(kFollowers))) {
      standbys.insert(row.at(0));
      served.insert(row.at(1));
    }
    for (const Row& row :
         TRY(sql.Query("SELECT current_setting('primary_slot_name') FROM pg_stat_wal_receiver")))
      received.insert(row.at(0));
    return {};
  }

  void Add(Streams other) {
    standbys.merge(other.standbys);
    served.merge(other.served);
    received.merge(other.received);
  }

  size_t Unreached() const {
    std::vector<std::string> slots;
    std::ranges::set_difference(served, received, std::back_inserter(slots));
    return slots.size();
  }
};

class Surveyor {
 public:
  Surveyor(const PrimaryConfig& config, uint64_t system_id, const std::stop_token& stop, const SlotWork& work)
      : config_(config), system_id_(system_id), stop_(stop), work_(work), lives_({config.server.began}) {}

  Result<SlotSurvey> Run() {
    SlotSurvey survey;
    Streams streams;
    const bool keeps_enough = TRY(VisitPrimary(survey, streams));

    std::vector<Visit> visits;
    for (const ServerAddress& address : TRY(ListAddresses(config_.conninfo, stop_)))
      visits.push_back({address});
    if (system_id_ == 0 && visits.size() > 1)
      system_id_ = TRY(ReadHistory(config_.conninfo, config_.server.address, stop_)).system_id;
    survey.system_id = system_id_;
    if (visits.size() > 1) {
      Threads threads;
      for (Visit& visit : visits) {
        if (!LeadsTo(visit.address, config_.server))
          threads.Start("slots", [&](const std::stop_token&) { VisitOther(visit); });
      }
    }
    for (const Visit& visit : visits) {
      // A host's name may have an address at which its server does not listen, as localhost has.
      const auto answers_for_it = [&](const Visit& other) {
        return !other.silence && NameOf(other.address) == NameOf(visit.address);
      };
      if (visit.silence ? std::ranges::any_of(visits, answers_for_it) : !visit.is_first) continue;
      SlotSurvey::Other& other =
          survey.others.emplace_back(SlotSurvey::Other{NameOf(visit.address), visit.silence, visit.faults});
      for (Error& fault : other.faults) fault.message = other.name + ": " + fault.message;
      streams.Add(visit.streams);
    }
    if (const size_t unreached = streams.Unreached(); unreached > 0 && !keeps_enough) {
      survey.unreached = {
          fmt::format(
              "a failover may lose WAL, since the sender reaches only {} of the plant's {} standbys ({})",
              streams.received.size(), streams.received.size() + unreached,
              fmt::join(streams.standbys, ", ")),
          fmt::format(
              "list each server in primary.conninfo by its own address, and admit the sender there. "
              "Failing that, set wal_keep_size on them all to the WAL of the sender's longest outage, "
              "and to {}MB at least",
              kLeastKeepMb)};
    }
    return survey;
  }

 private:
  struct Visit {
    ServerAddress address;
    std::optional<Error> silence;
    bool is_first = false;  // To reach its server, which may have several addresses.
    std::vector<Error> faults;
    Streams streams;
  };

  static std::string NameOf(ServerAddress address) {
    return fmt::format("{} port {}", address[address["host"].empty() ? "hostaddr" : "host"], address["port"]);
  }

  // Returns whether wal_keep_size stands in for slots.
  Result<bool> VisitPrimary(SlotSurvey& survey, Streams& streams) {
    Connection sql =
        TRY(OpenPlantSession(config_.conninfo, PlantSession(config_.server), Need::kOptional, stop_));
    TRY(work_.on_primary(sql));
    const auto note = [&](const Result<>& done) -> Result<> {
      constexpr std::string_view kInsufficientPrivilege = "42501";
      if (done || done.error().code != kInsufficientPrivilege) return done;
      survey.primary_faults.push_back({"cannot tell whether the slot is safe: " + done.error().message,
                                       "grant that to the sender's role"});
      return {};
    };
    TRY(note(FindThreats(sql, config_, survey.primary_faults)));
    TRY(note(streams.Count(sql)));
    const Row row = TRY(OnlyRow(
        TRY(sql.Query("SELECT pg_size_bytes(current_setting('wal_keep_size')),"
                      " extract(epoch FROM current_setting('wal_sender_timeout')::interval)::bigint")),
        2));
    survey.wal_sender_timeout = std::chrono::seconds(TRY(ParseInteger(row[1])));
    const uint64_t limit = TRY(ReadSlotLimit(sql)).value_or(UINT64_MAX);
    return static_cast<uint64_t>(TRY(ParseInteger(row[0]))) >= std::min<uint64_t>(limit, kLeastKeepMb << 20);
  }

  void VisitOther(Visit& visit) {
    Result<Connection> sql = OpenListedServer(config_.conninfo, visit.address, stop_);
    if (!sql) {
      visit.silence = sql.error();
      return;
    }
    visit.is_first = lives_.With([&](std::set<uint64_t>& lives) { return lives.insert(sql->life()).second; });
    if (!visit.is_first) return;
    if (const Result<> done = Examine(*sql, visit); !done) visit.faults.push_back(done.error());
  }

  // A standby's settings and pg_hba.conf are its own, and count from the moment when it is promoted.
  Result<> Examine(Connection& sql, Visit& visit) const {
    const auto note = [&](const Result<>& done) {
      if (!done) visit.faults.push_back(done.error());
    };
    note(visit.streams.Count(sql));
    note(CheckPlant(sql, config_.slot));
    note(FindThreats(sql, config_, visit.faults));
    const uint64_t system_id = TRY(ReadHistory(config_.conninfo, visit.address, stop_)).system_id;
    if (system_id != system_id_)
      return Fail("it is a server of another database cluster", "take it out of primary.conninfo");
    if (TRY(sql.QueryValue("SELECT pg_is_in_recovery()")) != "t") return {};
    TRY(CheckRoomForSlot(sql, config_.slot));
    return work_.on_standby(sql);
  }

  const PrimaryConfig& config_;
  uint64_t system_id_;
  const std::stop_token& stop_;
  const SlotWork& work_;
  Guarded<std::set<uint64_t>> lives_;  // Of the servers that have been reached.
};

}  // namespace

Result<SlotSurvey> SurveySlots(const PrimaryConfig& config, const std::stop_token& stop, const SlotWork& work,
                               uint64_t system_id) {
  return Surveyor(config, system_id, stop, work).Run();
}

Result<Connection> OpenListedServer(const std::string& conninfo, const ServerAddress& address,
                                    const std::stop_token& stop) {
  ConnectOptions options = PlantSession({address});
  options.keywords["target_session_attrs"] = "any";
  Connection sql = TRY(OpenPlantSession(conninfo, options, Need::kOptional, stop));
  TRY(sql.LearnLife());
  return sql;
}

}  // namespace pgdiode
