#pragma once

#include <optional>

#include "base/clock.h"
#include "pgext/shared/board.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// Decides when it is replay's turn on a mirror. New transactions wait during a turn, so the open ones
// drain away, and replay then has the standby to itself until it has caught up. Without turns, transactions
// that overlap would hold it up for ever.
//
// A turn has a limit, since a transaction may last for hours. If the open ones use up most of it, the next
// is longer, and comes only once they have all ended. So one long audit costs the others one short wait, and
// no succession of them starves replay.
//
// An open transaction may itself be waiting for a newcomer, as in a job on two connections, and then no turn
// is long enough. So a session that has outlasted a turn begins nothing before the next, and a turn is no
// longer than a few times what the last one's stragglers went on for. It does no I/O.
class Turns {
 public:
  static constexpr Duration kShortest = 250ms;
  // A commit that has passed may yet wait for a transaction that the caller cannot see.
  static constexpr Duration kLongestSettling = 5s;

  struct Sight {
    Lsn replayed = 0;
    Lsn at_hand = 0;       // The end of the mirror's WAL.
    bool held_up = false;  // Replay stands before a lock, or waits for a reader.
    bool idle = false;     // It waits for something that no reader has a part in.
    bool locking =
        false;  // It has locks of the plant's, or some are on their way. It counts only if finishing().
    // How long the oldest transaction has been open. It counts only if `held_up`, or during a turn.
    std::optional<Duration> oldest;
    // A commit that changes definitions was let pass with no transaction open, and is not replayed yet.
    bool committing = false;
  };
  void Observe(const Sight& sight, Instant now);

  bool newcomers_wait() const { return phase_ != Phase::kReaders; }
  // Whether locks may be sent, if no transaction is open.
  bool locks_may_pass() const { return phase_ == Phase::kReplay; }
  // The turn is over but for the locks that replay has. A reader that began now could deadlock with it, so
  // replay gets a moment to reach their release, and only the locks that lie before that.
  bool finishing() const { return phase_ == Phase::kFinishing; }
  // The turn is over, and nothing more may pass. A reader that began now could see the catalogs change, so
  // newcomers wait until replay has the commits that did pass.
  bool settling() const { return phase_ == Phase::kSettling; }
  // For how long a session that has outlasted the last turn waits for the next.
  Duration stragglers_wait() const { return outlasted_ && held_up_ ? limit_ : 0s; }

 private:
  enum class Phase { kReaders, kReplay, kFinishing, kSettling };

  void Enter(Phase phase, Instant now);
  bool HasCaughtUp(const Sight& sight, Instant now);

  Phase phase_ = Phase::kReaders;
  Instant since_;
  Duration limit_ = kShortest;
  bool outlasted_ = false;  // A transaction was open throughout the last turn.
  bool held_up_ = false;
  // When one was last seen that had been open for half a turn. Shorter ones, as of a procedure that commits,
  // may begin during a turn, and no longer turn would be rid of them.
  Instant last_long_;
  Lsn goal_ = 0;
  Instant goal_set_;
};

// Tells the standby's sessions. It lapses unless it is said again within a second, in case we freeze.
void KeepNewcomersWaiting(StandbyBoard& board, const Turns& turns);

}  // namespace pgdiode
