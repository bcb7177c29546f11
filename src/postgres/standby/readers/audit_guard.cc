#include "postgres/standby/readers/audit_guard.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "postgres/standby/access/tcp_sessions.h"
#include "postgres/standby/process/process.h"
#include "postgres/standby/readers/replay_wait.h"

namespace pgdiode {
namespace {

using Activity = StallDetector::Activity;

constexpr Duration kBeforeWarning = 5s;
// Replay looks whether a reader has finished at least once a second.
constexpr Duration kBeforeDeadlock = 5s;
// What a look has cleared lapses before newcomers stop waiting, in case we freeze.
constexpr Duration kClearedFor = 200ms;
constexpr Lsn kClearedBytes = 16 << 20;  // Replay can take them within a moment.
// With a catalog locked, a guard that has had no answer for this long will get none.
constexpr Duration kPatience = 500ms;
constexpr Duration kQueueInterval = 200ms;

// Those that can go on come first, and the oldest first among them. One whose client does not read can hold
// up replay without a transaction, and is the likeliest to.
constexpr const char* kFirstTransaction = R"(
  SELECT pid, pg_get_userbyid(usesysid), date_trunc('second', began), wait_event_type IS NOT DISTINCT FROM 'Lock',
    (extract(epoch FROM clock_timestamp() - began) * 1000)::int8
  FROM pg_stat_get_activity(NULL), coalesce(xact_start, query_start, backend_start) began
  WHERE client_addr IS NOT NULL AND (xact_start IS NOT NULL OR $1 AND wait_event = 'ClientWrite')
  ORDER BY 4, ($1 AND wait_event = 'ClientWrite') IS NOT TRUE, xact_start LIMIT 1)";

// Only replay's locks on relations are in anybody's way, a login's too. It is no use to go on if replay would
// next wait for a reader that is at work, and it would deadlock with one that waits. It can lend its locks
// then, unless one on a catalog is needed.
constexpr const char* kQueue = R"(
  WITH locks AS (SELECT * FROM pg_lock_status() WHERE NOT granted OR database = $1 AND relation = $2),
    holders AS (SELECT pid FROM locks WHERE granted AND mode <> 'AccessExclusiveLock')
  SELECT min(relation) >= $3 AND EXISTS (SELECT FROM holders), count(*) > 0 AND NOT EXISTS (
    SELECT FROM holders WHERE pid NOT IN (SELECT pid FROM locks WHERE NOT granted))
  FROM locks WHERE NOT granted AND locktype = 'relation')";

// The same two answers, when replay stands before a commit.
constexpr const char* kQueueAtCommit = R"(
  SELECT NOT bool_and(granted) AND min(relation) >= $1 AND count(*) <= $2, NOT bool_and(granted)
  FROM pg_lock_status() WHERE locktype = 'relation' AND (NOT granted OR mode = 'AccessExclusiveLock'))";

}  // namespace

std::optional<AuditGuard::Held> AuditGuard::RecordToHold(const WalFilter::Piece& piece) {
  if (piece.lock) return Held{piece.lock->after, piece.lock->relations};
  if (piece.commit && piece.commit->definitions) return Held{piece.commit->after, std::nullopt};
  return std::nullopt;
}

bool AuditGuard::MaySend(const WalFilter::Piece& piece, bool catalog_locked) {
  const std::optional<Held> record = RecordToHold(piece);
  if (!record) return true;
  return shared_.With([&](Shared& shared) {
    const Instant now = Now();
    // A new stream sends again what the last one had sent, and newcomers may be waiting for that.
    const bool cleared = record->after < shared.commits_until ||
                         (record->after <= shared.cleared && now < shared.cleared_until);
    if (shared.tended && !cleared && !(catalog_locked && now > *shared.tended + kPatience)) {
      if (!std::exchange(shared.held, record)) wake_.Notify();
      return false;
    }
    shared.held.reset();
    shared.passed_until = piece.record_end;
    if (!record->locked) shared.commits_until = std::max(shared.commits_until, piece.record_end);
    return true;
  });
}

Result<> AuditGuard::Tend(Connection& session, Lsn replayed, Lsn at_hand, Activity activity) {
  const bool still = std::exchange(replayed_, replayed) == replayed;
  const Shared seen = shared_.With([](Shared& shared) {
    if (!shared.tended) shared.tended = Now();
    return shared;
  });
  const bool due = seen.held && replayed >= seen.held->after;
  const bool waiting = activity == Activity::kWaitingForReader;
  // A look clears locks only if nobody can have begun since.
  const bool in_turn = turns_.locks_may_pass();
  const bool settling = turns_.settling();
  KeepNewcomersWaiting(board_, turns_);
  const bool committing = replayed < seen.commits_until;
  const bool on_their_way = replayed < seen.passed_until || (seen.held && seen.held->after <= seen.cleared);
  const bool locking = turns_.finishing() && (on_their_way || TRY(ReplayHoldsLock(session)));
  const Rows rows = due || waiting || in_turn || drain_ || (committing && turns_.newcomers_wait())
                        ? TRY(session.Query(kFirstTransaction, {waiting ? "t" : "f"}))
                        : Rows();
  // A commit waits also for a transaction that waits for a lock.
  const bool running = !rows.empty() && (rows[0][3] == "f" || (due && !seen.held->locked));
  turns_.Observe(
      {.replayed = replayed,
       .at_hand = drain_ ? UINT64_MAX : at_hand,
       .held_up = due || waiting || drain_,
       .idle = activity == Activity::kWaitingForWal && !seen.held && !on_their_way && !drain_,
       .locking = locking,
       .oldest = running ? std::optional<Duration>(TRY(ParseInteger(rows[0][4])) * 1ms) : std::nullopt,
       .committing = committing && rows.empty() && !waiting},
      Now());
  KeepNewcomersWaiting(board_, turns_);

  drained_ = rows.empty() && ((in_turn && turns_.locks_may_pass()) || (settling && turns_.settling()));
  Lsn cleared = 0;
  queue_ = Queue::kNone;
  if (rows.empty()) {
    if (in_turn && turns_.locks_may_pass()) cleared = replayed + kClearedBytes;
    if (due && locking && turns_.finishing()) cleared = seen.held->after;
  } else if (due && (!running || Now() >= next_look_at_queue_)) {
    TRY(LookAtQueue(session, *seen.held));
    if (running ? queue_ == Queue::kBehindReplay : !wants_loan()) cleared = seen.held->after;
  }
  shared_.With([&](Shared& shared) {
    shared.tended = Now();
    shared.cleared = cleared;
    shared.cleared_until = Now() + kClearedFor;
  });
  if (!in_turn && turns_.locks_may_pass()) wake_.Notify();

  if (still && waiting) TRY(WakeStoppedReaders(session));
  held_up_.Set(still && running && (due || waiting || drain_));
  newcomers_wait_.Set(turns_.newcomers_wait());
  deadlocked_.Set(still && waiting && !rows.empty() && !running);
  warning_.reset();
  if (held_up_.Over(kBeforeWarning)) {
    warning_ = fmt::format(
        "replay waits for the transaction that {} began at {} in process {}{}", rows[0][1], rows[0][2],
        rows[0][0], newcomers_wait_.Over(kBeforeWarning) ? ", and new transactions wait for replay" : "");
  } else if (newcomers_wait_.Over(kBeforeWarning)) {
    warning_ =
        "new transactions wait until replay has caught up, since overlapping ones have long held it up";
  }
  // It began while the plant held a lock. PostgreSQL does not see this kind of deadlock, which would never
  // end.
  if (deadlocked_.Over(kBeforeDeadlock)) {
    spdlog::warn("ending the session of {} in process {}: it and replay wait for each other", rows[0][1],
                 rows[0][0]);
    deadlocked_.Set(false);
    // A query could wait for the same lock.
    EndSession(static_cast<pid_t>(TRY(ParseInteger(rows[0][0]))));
  }
  return {};
}

// Replay can wait for a session that has no transaction, as when a database is dropped. No one would look
// there.
Result<> AuditGuard::WakeStoppedReaders(Connection& session) {
  if (Now() < next_wake_) return {};
  next_wake_ = Now() + 1s;
  for (const Row& row :
       TRY(session.Query("SELECT pid FROM pg_stat_get_activity(NULL) WHERE client_addr IS NOT NULL"))) {
    const auto pid = static_cast<pid_t>(TRY(ParseInteger(row[0])));
    if (!IsStopped(pid)) continue;
    spdlog::warn("resuming the stopped session in process {}: replay may be waiting for it", pid);
    kill(pid, SIGCONT);
  }
  return {};
}

Result<> AuditGuard::LookAtQueue(Connection& session, const Held& next) {
  const std::string first_user_oid = std::to_string(kFirstUserOid);
  const Result<Rows> rows =
      next.locked ? session.Query(kQueue, {std::to_string(next.locked->first_database),
                                           std::to_string(next.locked->first), first_user_oid})
                  : session.Query(kQueueAtCommit, {first_user_oid, std::to_string(LockLoan::kMost)});
  const Row row = TRY(OnlyRow(TRY(rows), 2));
  queue_ = row[0] == "t" ? Queue::kBehindAudit : row[1] == "t" ? Queue::kBehindReplay : Queue::kNone;
  if (queue_ != Queue::kBehindReplay) next_look_at_queue_ = Now() + kQueueInterval;
  return {};
}

}  // namespace pgdiode
