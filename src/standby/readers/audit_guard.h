#pragma once

#include <optional>

#include "base/thread.h"
#include "pgext/shared/board.h"
#include "standby/feed/wal_filter.h"
#include "standby/process/observation.h"
#include "standby/process/spell.h"
#include "standby/process/stall_detector.h"
#include "standby/readers/turns.h"

namespace pgdiode {

// Keeps replay from harming the transactions on an audit mirror.
//
// PostgreSQL can be told to wait for a query in its way, but it waits with the plant's locks in hand, and
// queued for more. Other readers then queue behind it, and one that it waits for deadlocks with it. So a
// record that takes a lock is sent to the standby only in replay's turn, when no reader has a transaction
// open. The exception is when somebody waits for a lock that replay has already, since only later WAL can
// release that.
//
// A commit that changes definitions waits for a turn too, so a transaction keeps the catalogs of its
// snapshot. Whoever waits for a lock of replay's meanwhile is lent it, and reads the table as it was. Only a
// lock that cannot be lent, such as a catalog's, lets the commit pass an open transaction.
class AuditGuard {
 public:
  // Notifies `wake` when Decide() has work.
  AuditGuard(StandbyBoard& board, Signal& wake) : board_(board), wake_(wake) {}

  // For WalServer. The only method that another thread may call.
  bool MaySend(const WalFilter::Piece& piece);

  struct Sight {
    Lsn at_hand = 0;  // The end of the mirror's WAL.
    StallDetector::Activity activity = StallDetector::Activity::kWorking;
    bool own_query_waits = false;  // The mirror's last query gave up on a catalog that replay has locked.
  };
  // Call these before and after each observation, from the moment that readers may be admitted. The first
  // returns ActivityRequest::relation.
  LockLoan::Relation Prepare();
  Terminations Decide(const Observation& seen, const Sight& sight);

  // While this is set, it takes turns though replay has no need, until drained().
  void WantDrained(bool wanted) { drain_ = wanted; }
  // Whether the last Decide() found no transaction open, and none can begin for a moment.
  bool drained() const { return drained_; }

  // Whether somebody waits for a lock of replay's, and replay's next is on a table that a reader has.
  bool wants_loan() const { return queue_ == Queue::kBehindAudit; }

  // Whether the next Decide() should come soon.
  bool busy() const { return turns_.newcomers_wait() || shared_.Get().held.has_value(); }
  // Names the transaction that has long kept replay waiting, if one has.
  const std::optional<std::string>& warning() const { return warning_; }

 private:
  enum class Queue { kNone, kBehindReplay, kBehindAudit };
  struct Held {
    Lsn after = 0;                          // The end of the record before it.
    std::optional<LockedRelations> locked;  // Nothing for a commit.
  };
  struct Shared {
    bool guarding = false;
    std::optional<Held> held;
    Lsn cleared = 0;  // Records up to here may be sent before `cleared_until`.
    Instant cleared_until;
    Lsn passed_until = 0;   // The end of the last one that was.
    Lsn commits_until = 0;  // The same, of the commits among them.
  };

  static std::optional<Held> RecordToHold(const WalFilter::Piece& piece);
  static Queue QueueBefore(const Held& next, const Observation& seen, bool own_query_waits);
  Terminations BreakDeadlocks(const Observation& seen, bool replay_waits,
                              const std::optional<Backend>& blocked);

  StandbyBoard& board_;
  Signal& wake_;
  Guarded<Shared> shared_;
  Shared prepared_;  // As it was before the observation.
  Turns turns_;
  bool drain_ = false;
  bool drained_ = false;
  Lsn replayed_ = 0;
  Queue queue_ = Queue::kNone;
  Instant next_logins_;
  Spell replay_waits_;
  Spell held_up_;
  Spell newcomers_wait_;
  Spell deadlocked_;
  std::optional<std::string> warning_;
};

}  // namespace pgdiode
