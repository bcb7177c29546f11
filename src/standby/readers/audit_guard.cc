#include "standby/readers/audit_guard.h"

#include <fmt/format.h>

namespace pgdiode {
namespace {

using Activity = StallDetector::Activity;

constexpr Duration kBeforeWarning = 5s;
// Replay looks whether a reader has finished at least once a second.
constexpr Duration kBeforeDeadlock = 5s;
// What a look has cleared lapses before newcomers stop waiting, in case we freeze.
constexpr Duration kClearedFor = 200ms;
constexpr Lsn kClearedBytes = 16 << 20;  // Replay can take them within a moment.
constexpr Duration kBeforeLogins = 1s;

// Those that can go on come first, and the oldest first among them. One whose client does not read can hold
// up replay without a transaction, and is the likeliest to.
std::optional<Backend> FirstTransaction(const Observation& seen, bool replay_waits) {
  const auto writes = [&](const Backend& reader) {
    return replay_waits && reader.wait == Backend::Wait::kClientWrite;
  };
  const std::vector<Backend> open =
      seen.Readers([&](const Backend& reader) { return reader.xact_start != 0 || writes(reader); });
  if (open.empty()) return std::nullopt;
  return std::ranges::min(open, {}, [&](const Backend& reader) {
    return std::tuple(reader.wait == Backend::Wait::kLock, !writes(reader), reader.xact_start == 0,
                      reader.xact_start);
  });
}

}  // namespace

std::optional<AuditGuard::Held> AuditGuard::RecordToHold(const WalFilter::Piece& piece) {
  if (piece.lock) return Held{piece.lock->after, piece.lock->relations};
  if (piece.commit && piece.commit->definitions) return Held{piece.commit->after, std::nullopt};
  return std::nullopt;
}

bool AuditGuard::MaySend(const WalFilter::Piece& piece) {
  const std::optional<Held> record = RecordToHold(piece);
  if (!record) return true;
  return shared_.With([&](Shared& shared) {
    const Instant now = Now();
    // A new stream sends again what the last one had sent, and newcomers may be waiting for that.
    const bool cleared = record->after < shared.commits_until ||
                         (record->after <= shared.cleared && now < shared.cleared_until);
    if (shared.guarding && !cleared) {
      if (!std::exchange(shared.held, record)) wake_.Notify();
      return false;
    }
    shared.held.reset();
    shared.passed_until = piece.record_end;
    if (!record->locked) shared.commits_until = std::max(shared.commits_until, piece.record_end);
    return true;
  });
}

LockLoan::Relation AuditGuard::Prepare() {
  prepared_ = shared_.With([](Shared& shared) {
    shared.guarding = true;
    return shared;
  });
  KeepNewcomersWaiting(board_, turns_);
  if (!prepared_.held || !prepared_.held->locked) return {};
  return {prepared_.held->locked->first_database, prepared_.held->locked->first};
}

Terminations AuditGuard::Decide(const Observation& seen, const Sight& sight) {
  const Lsn replayed = seen.replayed;
  const std::optional<Held>& held = prepared_.held;
  const bool still = std::exchange(replayed_, replayed) == replayed;
  const bool due = held && replayed >= held->after;
  const bool waiting = sight.activity == Activity::kWaitingForReader;
  // An observation clears locks only if nobody can have begun since.
  const bool in_turn = turns_.locks_may_pass();
  const bool settling = turns_.settling();
  const bool committing = replayed < prepared_.commits_until;
  const bool on_their_way = replayed < prepared_.passed_until || (held && held->after <= prepared_.cleared);
  const bool locking = turns_.finishing() && (on_their_way || !seen.replay_locks.empty());
  const std::optional<Backend> first =
      due || waiting || in_turn || drain_ || (committing && turns_.newcomers_wait())
          ? FirstTransaction(seen, waiting)
          : std::nullopt;
  // A commit waits also for a transaction that waits for a lock.
  const bool running = first && (first->wait != Backend::Wait::kLock || (due && !held->locked));
  turns_.Observe(
      {.replayed = replayed,
       .at_hand = drain_ ? UINT64_MAX : sight.at_hand,
       .held_up = due || waiting || drain_,
       .idle = sight.activity == Activity::kWaitingForWal && !held && !on_their_way && !drain_,
       .locking = locking,
       .oldest = running ? std::optional<Duration>((seen.clock - BeginningOf(*first)) * 1us) : std::nullopt,
       .committing = committing && !first && !waiting},
      seen.at);
  KeepNewcomersWaiting(board_, turns_);

  drained_ = !first && ((in_turn && turns_.locks_may_pass()) || (settling && turns_.settling()));
  Lsn cleared = 0;
  queue_ = Queue::kNone;
  if (!first) {
    if (in_turn && turns_.locks_may_pass()) cleared = replayed + kClearedBytes;
    if (due && locking && turns_.finishing()) cleared = held->after;
  } else if (due) {
    queue_ = QueueBefore(*held, seen, sight.own_query_waits);
    if (running ? queue_ == Queue::kBehindReplay : !wants_loan()) cleared = held->after;
  }
  shared_.With([&](Shared& shared) {
    shared.cleared = cleared;
    shared.cleared_until = seen.at + kClearedFor;
  });
  if (!in_turn && turns_.locks_may_pass()) wake_.Notify();

  held_up_.Set(still && running && (due || waiting || drain_), seen.at);
  newcomers_wait_.Set(turns_.newcomers_wait(), seen.at);
  const bool newcomers_wait = newcomers_wait_.Over(kBeforeWarning, seen.at);
  warning_.reset();
  if (first && held_up_.Over(kBeforeWarning, seen.at)) {
    warning_ = fmt::format("replay waits for {}{}", DescribeTransaction(*first),
                           newcomers_wait ? ", and new transactions wait for replay" : "");
  } else if (newcomers_wait) {
    warning_ =
        "new transactions wait until replay has caught up, since overlapping ones have long held it up";
  }
  return BreakDeadlocks(seen, still && waiting, running ? std::nullopt : first);
}

// Replay waits without limit for the snapshot of a process that may itself wait for one of replay's locks.
// PostgreSQL does not see that deadlock. `blocked` is the oldest transaction, if all of them wait for locks.
Terminations AuditGuard::BreakDeadlocks(const Observation& seen, bool replay_waits,
                                        const std::optional<Backend>& blocked) {
  replay_waits_.Set(replay_waits, seen.at);
  deadlocked_.Set(replay_waits && blocked, seen.at);
  const bool logins = replay_waits_.Over(kBeforeLogins, seen.at) && seen.at >= next_logins_;
  const bool sessions = blocked && deadlocked_.Over(kBeforeDeadlock, seen.at);
  if (logins) next_logins_ = seen.at + kBeforeDeadlock;
  if (sessions) deadlocked_.Set(false);
  Terminations ended;
  for (const Backend& backend : seen.backends) {
    // Every session of a pool may be waiting for a catalog, and one at a time would take too long.
    const bool suspect = IsCatalog(backend.awaited_relation) && backend.has_snapshot;
    // Replay waits for a login's whole transaction, in which snapshots come and go.
    if ((logins && backend.type == Backend::Type::kLogin && IsCatalog(backend.awaited_relation)) ||
        (sessions && backend.type == Backend::Type::kReader && (suspect || backend.pid == blocked->pid)))
      ended.emplace_back(backend.pid, "it and replay wait for each other");
  }
  return ended;
}

// Only replay's locks on relations are in anybody's way, a login's too. It is no use to go on if replay would
// next wait for a reader that is at work, and it would deadlock with one that waits. It can lend its locks
// then, unless one on a catalog is needed.
AuditGuard::Queue AuditGuard::QueueBefore(const Held& next, const Observation& seen, bool own_query_waits) {
  if (!own_query_waits && !seen.Any(&Backend::awaited_relation)) return Queue::kNone;
  const bool may_lend = !own_query_waits &&
                        !seen.Any([](const Backend& backend) { return IsCatalog(backend.awaited_relation); });
  if (!next.locked) {
    const bool lends_all =
        may_lend && !seen.ReplayLocksCatalog() && seen.replay_locks.size() <= LockLoan::kMost;
    return lends_all ? Queue::kBehindAudit : Queue::kBehindReplay;
  }
  if (may_lend && seen.Any(&Backend::holds_relation)) return Queue::kBehindAudit;
  const bool holder_works = seen.Any(
      [](const Backend& backend) { return backend.holds_relation && backend.wait != Backend::Wait::kLock; });
  return holder_works ? Queue::kNone : Queue::kBehindReplay;
}

}  // namespace pgdiode
