#include "postgres/client/plant_monitor.h"

#include "postgres/client/plant_checks.h"
#include "postgres/client/plant_session.h"

namespace pgdiode {
namespace {

constexpr auto kRefreshInterval = 5s;
constexpr size_t kMostDatabasesKept = 5;  // Each takes two of the plant's connections.

std::string SlotWarning(const std::string& name, const SlotState& slot, uint64_t limit_bytes) {
  if (!slot.restart_lsn) {
    return fmt::format("replication slot \"{}\" is lost, so the server no longer keeps WAL for the sender",
                       name);
  }
  if (slot.held_bytes < limit_bytes / 2) return "";
  return fmt::format(
      "replication slot \"{}\" holds {} MB of WAL, and max_slot_wal_keep_size is {} MB. Beyond that the "
      "server discards WAL that has not been sent, and the mirrors need a new base copy",
      name, slot.held_bytes >> 20, limit_bytes >> 20);
}

}  // namespace

PlantMonitor::PlantMonitor(PrimaryConfig config, std::stop_token stop, Connection sql,
                           std::shared_ptr<SlotGuard> guard)
    : config_(std::move(config)),
      stop_(std::move(stop)),
      sql_(std::move(sql)),
      guard_(std::move(guard)),
      refresh_due_(Now() + kRefreshInterval),
      survey_(config_.conninfo, stop_, config_.setting_names) {}

Result<PlantMonitor> PlantMonitor::Connect(const PrimaryConfig& config, const std::stop_token& stop,
                                           std::shared_ptr<SlotGuard> guard) {
  return PlantMonitor(
      config, stop,
      TRY(OpenPlantSession(config.conninfo, PlantSession(config.server), Need::kOptional, stop)),
      std::move(guard));
}

Result<PlantHealth> PlantMonitor::Poll(const std::function<void()>& meanwhile) {
  if (Now() >= refresh_due_) {
    // A smart shutdown waits for every session and admits no new one, so no session of ours lasts long.
    const ConnectOptions options = PlantSessionBeside(sql_);
    sql_.Abandon({"the connection to the primary was closed"});
    sql_ = TRY(OpenPlantSession(config_.conninfo, options, Need::kOptional, stop_));
    refresh_due_ = Now() + kRefreshInterval;
    inventory_.reset();
  }
  const Result<SlotGuard::Limit> limit = guard_->Tend(sql_, config_);
  TRY(CheckPlant(sql_, config_.slot, /*needs_limit=*/false));
  TRY(sql_.Query("SELECT pg_current_xact_id()"));

  if (!inventory_ || TRY(survey_.Outdated(sql_))) {
    Result<Inventory> taken = survey_.Take(sql_, meanwhile);
    if (!taken) return sql_.Abandon(taken.error());  // It may be a shutdown that lets in no more sessions.
    inventory_ = std::move(*taken);
  }

  PlantHealth health{.inventory = *inventory_};
  health.slot_limit_bytes = TRY(limit).bytes;
  if (const std::optional<SlotState> slot = TRY(ReadSlot(sql_, config_.slot))) {
    health.slot_held_bytes = slot->held_bytes;
    health.warning = SlotWarning(config_.slot, *slot, health.slot_limit_bytes);
  }
  if (limit->lifted) {
    health.warning = fmt::format(
        "max_slot_wal_keep_size is '-1', so no slot is both safe and sure to keep WAL while the sender is "
        "down. "
        "Meanwhile the sender lets go of WAL beyond {} MB. Set the limit to what the WAL disk can spare, and "
        "reload",
        limit->bytes >> 20);
  }
  if (health.warning.empty()) health.warning = survey_.warning();
  if (const auto kept = KeepOldRows(); !kept && health.warning.empty())
    health.warning = "cannot keep old rows for the mirrors' queries: " + kept.error().message;
  return health;
}

// A snapshot keeps rows only in its own database.
Result<> PlantMonitor::KeepOldRows() {
  if (config_.keep_old_rows == 0s) return {};
  const Rows databases = TRY(QueryInPieces(sql_, R"(
      SELECT oid, datname, datname = current_database(), datconnlimit = -1 FROM pg_database
      WHERE datname = current_database() OR datallowconn AND NOT datistemplate ORDER BY 3 DESC, 1)",
                                           4));
  const std::set<int64_t> locked = TRY(LockedDatabases(sql_));
  std::map<int64_t, Sleepers> known = std::exchange(sleepers_, {});
  Result<> outcome;
  for (const Row& row : databases) {
    const int64_t oid = TRY(ParseInteger(row.at(0)));
    // Whoever has locked a database is waiting for its sessions to leave.
    if (row.at(2) != "t" && (!survey_.HasEntered(oid) || locked.contains(oid))) continue;
    if (row[2] != "t" && (row.at(3) != "t" || sleepers_.size() == kMostDatabasesKept)) {
      outcome = Fail(fmt::format("database {} has a connection limit, or is not among the first {}", row[1],
                                 kMostDatabasesKept));
    } else if (Result<> added = AddSleeper(sleepers_[oid] = std::move(known[oid]), row[1]); !added) {
      outcome = std::move(added);
    }
  }
  return outcome;
}

// Two sleeping queries overlap, so that one of them is always old enough. Each ends by itself, whatever
// becomes of the sender, which feedback on the slot would not.
Result<> PlantMonitor::AddSleeper(Sleepers& sleepers, const std::string& database) {
  if (Now() < sleepers.due) return {};
  if (sleepers.sessions.size() == 2) sleepers.sessions.pop_front();
  ConnectOptions options = VisitBeside(sql_, database);
  options.settings["statement_timeout"] = "0";
  options.settings["client_connection_check_interval"] = "200ms";  // It ends when we hang up.
  Connection sleeper = TRY(Connection::Open(config_.conninfo, options, stop_));
  TRY(sleeper.Send(fmt::format("SELECT pg_sleep({})", Seconds(2 * (config_.keep_old_rows + 1s)))));
  sleepers.sessions.push_back(std::move(sleeper));
  sleepers.due = Now() + config_.keep_old_rows;
  return {};
}

}  // namespace pgdiode
