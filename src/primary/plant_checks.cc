#include "primary/plant_checks.h"

#include <boost/algorithm/string.hpp>

#include "pgformat/versions.h"

namespace pgdiode {
namespace {

// A standby of 14.0 cannot get past a record that a crash left unfinished.
constexpr int kOldestVersion = 140001;

struct Rule {
  const char* setting;
  bool (*broken_by)(std::string_view value);
  const char* danger;
  const char* cure;
};

constexpr std::array kRules = {
    Rule{"wal_level", [](std::string_view value) { return value == "minimal"; },
         "so the WAL is not enough for a mirror", "set wal_level = replica and restart the server"},
    Rule{"max_wal_senders", [](std::string_view value) { return value == "0"; }, "so no WAL can be streamed",
         "set max_wal_senders = 10 and restart the server"},
    Rule{"max_replication_slots", [](std::string_view value) { return value == "0"; },
         "so the server cannot keep WAL for the sender",
         "set max_replication_slots = 10 and restart the server"},
    Rule{"fsync", [](std::string_view value) { return value == "off"; },
         "so after a power cut the server could rewrite WAL that the mirrors have applied",
         "set fsync = on and reload"},
    Rule{"full_page_writes", [](std::string_view value) { return value == "off"; },
         "so a power cut could leave torn pages on a mirror", "set full_page_writes = on and reload"},
    Rule{"max_slot_wal_keep_size", [](std::string_view value) { return value == "-1"; },
         "so WAL would fill the plant's disk while the sender is down",
         "set max_slot_wal_keep_size to what the WAL disk can spare, such as '50GB', and reload"},
    Rule{"synchronous_standby_names", NamesUs,
         "which matches \"pgdiode\", so commits could wait for the sender or count it as a safe copy",
         "list the real standbys by name in synchronous_standby_names and reload"},
};

tl::unexpected<Error> Unsafe(std::string message, std::string hint) {
  return Fail(Error{std::move(message), std::move(hint), kUnsafe});
}

// What to read before setting max_slot_wal_keep_size. Empty if the server has no slot but `ours`.
Result<std::string> WarnOfOtherSlots(Connection& sql, const std::string& ours) {
  std::vector<std::string> others;
  for (const Row& row :
       TRY(sql.Query("SELECT slot_name, slot_type, pg_size_pretty(coalesce(CASE WHEN pg_is_in_recovery()"
                     " THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_lsn() END - restart_lsn, 0))"
                     " FROM pg_replication_slots WHERE slot_name <> $1 ORDER BY restart_lsn, slot_name",
                     {ours}))) {
    others.push_back(fmt::format("\"{}\" ({}, holds {})", row.at(0), row.at(1), row.at(2)));
  }
  if (others.empty()) return "";
  return fmt::format(
      "the limit binds every slot, and the next checkpoint destroys any that is further behind. This server "
      "also "
      "has {}. So choose more than any of those will ever hold: ",
      boost::join(others, ", "));
}

}  // namespace

ConnectOptions PlantSession(const ServerLife& server) {
  ConnectOptions options{
      .keywords = {{"target_session_attrs", "primary"},
                   {"replication", "false"},
                   {"client_encoding", "SQL_ASCII"}},  // Names are bytes, which no conversion can refuse.
      .settings = {{"search_path", "pg_catalog"},
                   {"role", "none"},
                   {"standard_conforming_strings", "on"},
                   {"synchronous_commit", "off"},
                   {"default_transaction_read_only", "off"},
                   {"default_transaction_isolation", "read committed"},
                   {"quote_all_identifiers", "off"},
                   {"array_nulls", "on"},
                   {"client_min_messages", "warning"},
                   {"exit_on_error", "off"},
                   {"jit", "off"},
                   {"max_parallel_workers_per_gather", "0"},
                   {"work_mem", "4MB"},
                   {"lock_timeout", "1s"},
                   {"statement_timeout", "8s"},
                   // A smart shutdown waits for every session, even that of a frozen sender.
                   {"idle_session_timeout", "15s"},
                   {"idle_in_transaction_session_timeout", "15s"},
                   {"tcp_user_timeout", "15000"}},
      .settings_from_17 = {{"transaction_timeout", "0"}},
      .life = server.began,
      .sees_login_through = true};
  options.keywords.insert(server.address.begin(), server.address.end());
  return options;
}

ConnectOptions PlantSessionBeside(const Connection& peer) { return PlantSession(peer.server()); }

Result<> CheckVersion(int server_version) {
  if (server_version >= kOldestVersion && server_version / 10000 <= pg::kNewestMajor) return {};
  return Unsafe(fmt::format("the server is PostgreSQL {}.{}, but pgdiode works with 14.1 to {}",
                            server_version / 10000, server_version % 10000, pg::kNewestMajor),
                server_version < kOldestVersion ? "upgrade PostgreSQL" : "upgrade pgdiode");
}

Result<> CheckSlotName(std::string_view slot) {
  if (!slot.empty() && slot.size() < 64 &&
      slot.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string_view::npos) {
    return {};
  }
  return Unsafe(fmt::format("\"{}\" cannot name a replication slot", slot),
                "use 1 to 63 lower-case letters, digits and underscores");
}

Result<> CheckPlant(Connection& sql, const std::string& slot, bool needs_limit) {
  TRY(CheckVersion(sql.server_version()));
  std::string query = "SELECT quote_ident(rolname), rolsuper OR rolreplication";
  for (const Rule& rule : kRules) query += fmt::format(", current_setting('{}')", rule.setting);
  const Row row =
      TRY(OnlyRow(TRY(sql.Query(query + " FROM pg_roles WHERE rolname = session_user")), 2 + kRules.size()));

  std::vector<std::string> faults;
  std::vector<std::string> cures;
  if (row[1] != "t") {
    faults.push_back(fmt::format("role {} lacks the REPLICATION privilege", row[0]));
    cures.push_back(fmt::format("as a superuser, run ALTER ROLE {} REPLICATION", row[0]));
  }
  auto value = row.begin() + 2;
  for (const Rule& rule : kRules) {
    const bool binds_slots = std::string_view(rule.setting) == "max_slot_wal_keep_size";
    if (rule.broken_by(*value) && (needs_limit || !binds_slots)) {
      faults.push_back(fmt::format("{} is '{}', {}", rule.setting, *value, rule.danger));
      cures.push_back((binds_slots ? TRY(WarnOfOtherSlots(sql, slot)) : "") + rule.cure);
    }
    ++value;
  }
  if (faults.empty()) return {};
  return Unsafe(boost::join(faults, "; "), boost::join(cures, "; "));
}

// The value is like `ANY 1 (a, "b c", *)`. PostgreSQL ignores case, and takes even a quoted * for "any".
bool NamesUs(std::string_view standby_names) {
  std::string name;
  bool quoted = false;
  const auto is_us = [&] { return name == "*" || boost::iequals(name, kApplicationName); };
  for (const char c : standby_names) {
    if (c == '"') {
      quoted = !quoted;
    } else if (quoted || std::string_view(" \t\n\r\f\v,()").find(c) == std::string_view::npos) {
      name += c;
    } else {
      if (is_us()) return true;
      name.clear();
    }
  }
  return is_us();
}

Result<std::optional<SlotState>> ReadSlot(Connection& sql, const std::string& slot) {
  const Rows rows = TRY(sql.Query(R"(
      SELECT slot_type, wal_status, restart_lsn,
             greatest(CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_lsn() END
                      - restart_lsn, 0),
             CASE WHEN NOT pg_is_in_recovery() THEN
               restart_lsn - (restart_lsn - '0/0') % pg_size_bytes(current_setting('wal_segment_size'))
                 > pg_current_wal_insert_lsn() END,
             temporary FROM pg_replication_slots WHERE slot_name = $1)",
                                  {slot}));
  if (rows.empty()) return std::nullopt;
  const Row row = TRY(OnlyRow(rows, 6));
  if (row[0] != "physical") {
    return Unsafe(fmt::format("replication slot \"{}\" is a logical slot, so another program's", slot),
                  "give pgdiode another slot name");
  }
  // A slot outlives pg_wal, and the WAL that is begun in place of that may end before its segment.
  if (row[1] == "lost" || row[2].empty() || row[4] == "t") return SlotState{};
  return SlotState{TRY(ParseLsn(row[2])), static_cast<uint64_t>(TRY(ParseInteger(row[3]))), row[5] == "t"};
}

Result<> CheckRoomForSlot(Connection& sql, const std::string& slot) {
  if (TRY(sql.QueryValue("SELECT count(*) < current_setting('max_replication_slots')::int"
                         " FROM pg_replication_slots WHERE slot_name <> $1",
                         {slot})) == "t")
    return {};
  return Fail(fmt::format("slot \"{}\" cannot be made, because all replication slots are taken", slot),
              "drop one that is unused, or raise max_replication_slots and restart the server");
}

Result<std::optional<uint64_t>> ReadSlotLimit(Connection& sql) {
  const int64_t bytes = TRY(
      ParseInteger(TRY(sql.QueryValue("SELECT pg_size_bytes(current_setting('max_slot_wal_keep_size'))"))));
  return bytes < 0 ? std::nullopt : std::optional<uint64_t>(bytes);
}

}  // namespace pgdiode
