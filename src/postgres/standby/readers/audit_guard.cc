#include "postgres/standby/readers/audit_guard.h"

#include <spdlog/spdlog.h>

namespace pgdiode {
namespace {

constexpr Duration kBeforeWarning = 5s;
// Replay looks whether a reader has finished at least once a second.
constexpr Duration kBeforeDeadlock = 5s;

// Those that can go on come first, and the oldest first among them. One whose client does not read can hold
// up replay without a transaction, and is the likeliest to.
constexpr const char* kFirstTransaction =
    "SELECT pid, usename, date_trunc('second', coalesce(xact_start, query_start)), wait_event_type IS NOT "
    "DISTINCT FROM 'Lock' "
    "FROM pg_stat_activity WHERE client_addr IS NOT NULL AND (xact_start IS NOT NULL OR $1 AND wait_event = "
    "'ClientWrite') "
    "ORDER BY 4, ($1 AND wait_event = 'ClientWrite') IS NOT TRUE, xact_start LIMIT 1";

}  // namespace

bool AuditGuard::MaySend(Lsn position) {
  return shared_.With([&](Shared& shared) {
    if (!shared.guarding || position <= shared.cleared) return true;
    if (std::exchange(shared.held, position) != position) wake_.Notify();
    return false;
  });
}

Result<> AuditGuard::Tend(Connection& session, Lsn replayed, bool waiting) {
  const bool still = std::exchange(replayed_, replayed) == replayed;
  const std::optional<Lsn> held = shared_.With([](Shared& shared) {
    shared.guarding = true;
    return shared.held;
  });
  // Readers are looked at only once replay stands right before the record, so that few can begin in between.
  const bool due = held && replayed >= *held;
  const Rows rows = due || waiting ? TRY(session.Query(kFirstTransaction, {waiting ? "t" : "f"})) : Rows();
  const bool running = !rows.empty() && rows[0][3] == "f";
  held_up_.Set(still && running);
  deadlocked_.Set(still && waiting && !rows.empty() && !running);

  warning_.reset();
  if (held_up_.Over(kBeforeWarning)) {
    warning_ = fmt::format("replay waits for the transaction that {} began at {} in process {}", rows[0][1],
                           rows[0][2], rows[0][0]);
  }
  // A reader that waits for a lock may be waiting for replay, so it holds nothing back.
  if (due && !running) {
    shared_.With([&](Shared& shared) {
      shared.cleared = *held;
      if (shared.held == held) shared.held.reset();
    });
  }
  // It began while the plant held a lock. PostgreSQL does not see this kind of deadlock, which would never
  // end.
  if (deadlocked_.Over(kBeforeDeadlock)) {
    spdlog::warn("ending the session of {} in process {}: it and replay wait for each other", rows[0][1],
                 rows[0][0]);
    deadlocked_.Set(false);
    TRY(session.Query("SELECT pg_terminate_backend($1)", {rows[0][0]}));
  }
  return {};
}

}  // namespace pgdiode
