#include "primary/visit.h"

#include <atomic>

#include "base/thread.h"
#include "primary/plant_session.h"

namespace pgdiode {
namespace {

constexpr Duration kTendInterval = 200ms;
// A command that comes between the lock and our login waits for the one and blocks the other.
constexpr Duration kLongestHoldUp = 2s;

// The weakest lock on a database, which takes no privilege. Only dropping, renaming or moving it has to wait.
// A visit that cannot have it goes on without: its login waits for any command that has.
class DatabaseLock {
 public:
  // If we freeze, it lapses just after the visitor's session.
  DatabaseLock(Connection& sql, int64_t database) : sql_(sql), database_(database) {
    Ask(
        fmt::format("BEGIN; SET LOCAL idle_in_transaction_session_timeout = '4s';"
                    "SELECT pg_get_object_address('database', ARRAY[datname::text], '{{}}')"
                    " FROM pg_database WHERE oid = {}",
                    database));
  }
  DatabaseLock(const DatabaseLock&) = delete;
  DatabaseLock& operator=(const DatabaseLock&) = delete;
  ~DatabaseLock() { Release(); }

  // Gives way to a command that waits. `visitor` is a process, or 0 until the login is done.
  void Tend(int visitor) {
    // Our transaction keeps the catalogs that it has read too, and every login queues behind their waiter.
    if (Ask("SELECT FROM pg_locks WHERE NOT granted AND locktype = 'relation'"
            " AND pg_backend_pid() = ANY (pg_blocking_pids(pid))")) {
      return Release();
    }
    if (!Ask(fmt::format("SELECT FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock'"
                         " AND locktype = 'object' AND classid = 'pg_database'::regclass AND objid = {}",
                         database_))) {
      return;
    }
    if (!wanted_since_) wanted_since_ = Now();
    if (visitor != 0) AskOf(visitor, "pg_cancel_backend(pid)");
    if (Now() >= *wanted_since_ + kLongestHoldUp) Release();
  }
  bool wanted() const { return wanted_since_.has_value(); }

  // A process stays in its database for a moment after its client has gone.
  void AwaitExit(int visitor) {
    const Instant limit = wanted_since_.value_or(Now()) + kLongestHoldUp;
    for (Duration pause = 1ms; visitor != 0 && held_ && Now() < limit;
         pause = std::min(2 * pause, kTendInterval)) {
      Sleep(pause, {});
      if (!AskOf(visitor, "pid")) return;
    }
  }

 private:
  // Whether it yields a row.
  bool Ask(const std::string& query) {
    if (!held_) return false;
    const Result<Rows> rows = sql_.Query(query);
    if (!rows) Release();
    return rows && !rows->empty();
  }
  bool AskOf(int process, std::string_view value) {
    return Ask(fmt::format("SELECT pg_stat_clear_snapshot(); SELECT {} FROM pg_stat_get_activity({})", value,
                           process));
  }
  void Release() {
    if (!std::exchange(held_, false)) return;
    if (const Result<Rows> done = sql_.Query("ROLLBACK"); !done) sql_.Abandon(done.error());
  }

  Connection& sql_;
  const int64_t database_;
  bool held_ = true;
  std::optional<Instant> wanted_since_;
};

}  // namespace

Result<> Visit(const std::string& conninfo, Connection& peer, int64_t database, const ConnectOptions& options,
               const std::function<Result<>(Connection&)>& work, const std::stop_token& stop,
               const std::function<void()>& meanwhile) {
  DatabaseLock lock(peer, database);
  std::atomic<int> visitor = 0;
  std::packaged_task task([&]() -> Result<> {
    Connection sql = TRY(OpenPlantSession(conninfo, options, Need::kOptional, stop));
    visitor = sql.server_pid();
    return work(sql);
  });
  std::future<Result<>> visit = task.get_future();
  const std::jthread thread = StartThread("visit", [&](const std::stop_token&) { task(); });
  for (meanwhile(); visit.wait_for(kTendInterval) != std::future_status::ready; meanwhile())
    lock.Tend(visitor);
  lock.AwaitExit(visitor);
  Result<> done = visit.get();
  if (!done && lock.wanted() && done.error().code != kStopped) done.error().code = kGaveWay;
  return done;
}

}  // namespace pgdiode
