#include "standby/process/room.h"

#include <algorithm>
#include <functional>

#include "standby/process/programs.h"

namespace pgdiode {
namespace {

constexpr const char* kLocks = "max_locks_per_transaction";
constexpr int64_t kFirstUserOid = 16384;
// A lock that many sessions hold is stored once, so there is room for over 3 for each that is asked for.
constexpr int64_t kSharedLocksPerUnit = 3;
constexpr int64_t kMaxReaderLocks = 2048;  // 500 MB of shared memory with 500 connections.
constexpr uint64_t kLeastSpillBytes = 64 << 20;

// Files may vanish meanwhile, which ends the walk early.
void ForEachDatabaseFile(const Path& pgdata,
                         const std::function<void(const std::filesystem::directory_entry&)>& visit) {
  for (const char* top : {"base", "pg_tblspc"}) {
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry(pgdata / top, error), end; entry != end;
         entry.increment(error)) {
      visit(*entry);
    }
  }
}

int64_t Largest(const auto& amounts) {
  int64_t largest = 0;
  for (const auto& entry : amounts) largest = std::max(largest, entry.second);
  return largest;
}

// Those that have a share in the table of locks.
int64_t Processes(const Limits& limits) {
  return limits.at("max_connections") + limits.at("max_worker_processes") + limits.at("max_wal_senders") +
         limits.at("max_prepared_transactions");
}

}  // namespace

const char* OriginsLimit(int major_version) {
  return major_version >= 18 ? "max_active_replication_origins" : "max_replication_slots";
}

int64_t CountRelations(const Path& pgdata) {
  std::map<std::string, int64_t> by_database;
  ForEachDatabaseFile(pgdata, [&](const auto& entry) {
    const std::string name = entry.path().filename();
    if (name.find_first_not_of("0123456789") == std::string::npos && NumberAfter(name, "") >= kFirstUserOid)
      ++by_database[entry.path().parent_path().filename()];
  });
  return Largest(by_database);
}

Limits ChooseLimits(const Limits& plant, const Limits& at_least, int64_t connections, int64_t relations,
                    int major_version) {
  // Adopting a higher limit takes a restart, so leave room for the usual ones.
  Limits limits = {{"max_connections", connections},  {"max_worker_processes", 32},
                   {"max_wal_senders", 32},           {kLocks, 256},
                   {"max_prepared_transactions", 32}, {OriginsLimit(major_version), 1024}};
  for (auto& [name, value] : limits) {
    for (const Limits* floor : {&plant, &at_least}) {
      if (floor->contains(name)) value = std::max(value, floor->at(name));
    }
  }
  // Once readers have filled the table, only half of it is sure to be of use to replay again.
  const int64_t for_replay = 2 * plant.at(kLocks) * Processes(plant) / Processes(limits);
  const int64_t for_readers = std::min(relations / kSharedLocksPerUnit, kMaxReaderLocks);
  limits[kLocks] = std::max(limits[kLocks], for_replay + for_readers);
  return limits;
}

std::optional<Shortage> ShortageIn(const std::string& last_words, int major_version) {
  const auto says = [&](const char* phrase) { return last_words.find(phrase) != std::string::npos; };
  const auto raise = [](const char* limit, const char* room) {
    return Shortage{limit,
                    fmt::format("replay ran out of room for {}. The standby is started again by itself, "
                                "with a higher {} if that recurs",
                                room, limit)};
  };
  if (says("out of shared memory")) return raise(kLocks, "locks");
  if (says("free replication state")) return raise(OriginsLimit(major_version), "replication origins");
  // Each adds room for 65 transactions, and lets no more readers in.
  if (says("too many KnownAssignedXids")) return raise("max_prepared_transactions", "running transactions");
  if (says("no unpinned buffers"))
    return Shortage{"", "readers' open cursors held every buffer: raise postgres.shared_buffers_mb"};
  if (says("out of memory") || says("could not map anonymous shared memory")) {
    return Shortage{"",
                    "this machine lacks memory: add some, or lower postgres.shared_buffers_mb or "
                    "postgres.max_connections"};
  }
  return std::nullopt;
}

std::optional<pid_t> LargestSpiller(const Path& pgdata) {
  constexpr std::string_view kPrefix = "/pgsql_tmp/pgsql_tmp";  // The process's number follows.
  std::map<pid_t, int64_t> by_process;
  ForEachDatabaseFile(pgdata, [&](const auto& entry) {
    const std::string& path = entry.path().native();
    if (path.find(kPrefix) == std::string::npos) return;
    std::error_code error;
    const auto bytes = static_cast<int64_t>(entry.file_size(error));
    if (!error) by_process[static_cast<pid_t>(NumberAfter(path, kPrefix))] += bytes;
  });
  const int64_t most = Largest(by_process);
  for (const auto& [pid, bytes] : by_process) {
    if (bytes == most && most >= static_cast<int64_t>(kLeastSpillBytes)) return pid;
  }
  return std::nullopt;
}

}  // namespace pgdiode
