#pragma once

#include <variant>

#include "instance/restart_cause.h"
#include "instance/turn_wait.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// Decides every start and restart of one standby. It does no I/O and reads no clock: its shell says what it
// has observed, and carries out the actions.
class Supervisor {
 public:
  static constexpr Duration kBalancerNotices = 3s;  // That a mirror has opened.
  static constexpr Duration kPollLasts = 5s;
  static constexpr Duration kBetweenStallRestarts = 5min;

  // No postmaster runs, and none is being started.
  struct Down {};
  // The postmaster has ended, or could not be started.
  struct Exited {
    std::optional<Error> failure;  // None if it was told to stop, or if the next start avoids the cause.
    bool damaged = false;          // The mirror is building another database.
  };
  // The postmaster is on its way out: it was told to stop, it has crashed, or its files are damaged.
  struct Closing {};
  struct Running {
    Lsn replayed = 0;
    bool consistent = false;
    bool admitting = false;  // Readers may log in.
    bool answering = false;  // A trial login has shown that they can.
    bool faulty = false;     // Replay is stuck, or no reader can be answered.
    bool drained = false;    // As Actions::drain asked, no transaction is open and none can begin.
    std::vector<RestartCause> causes;
    bool alone = false;  // It belongs to no queue, so no poll will come.
    std::optional<SiblingPoll> poll;
  };
  using Observed = std::variant<Down, Exited, Closing, Running>;

  enum class Shutdown { kFast, kImmediate };  // PostgreSQL's modes.
  struct Actions {
    Announcement announcement;  // To be made before any other action.
    bool start = false;
    Duration sleep{};          // While it is down, before the next call.
    bool log_failure = false;  // Exited::failure is news.
    std::optional<Shutdown> stop;
    bool owners_turn = false;  // For a cause that is `by_owner`. It lasts as long as that cause.
    bool drain = false;        // Bring about a moment in which no reader has a transaction open.
    std::string reason;        // For the restart that is made or put off, if any.
    std::string waits_for;     // The sibling for which it is put off, if any.
  };

  Supervisor(Presence::Role role, uint64_t rank) : role_(role), rank_(rank) {}

  Actions Decide(const Observed& observed, Instant now);

  // Starts in a row that have failed before replay got any further.
  int failures() const { return failures_; }
  // The last of those failures, once they are too many to be bad luck.
  std::optional<Error> lasting_failure() const;

 private:
  struct BackingOff {
    Instant until;
  };
  struct Starting {};
  struct Replaying {};  // Closed to readers.
  struct Open {};
  struct Queued {
    TurnWait wait;
  };
  struct Claiming {
    TurnWait wait;
    Instant since;
  };
  struct HandingOver {};
  struct Stopping {};
  using Stage = std::variant<BackingOff, Starting, Replaying, Open, Queued, Claiming, HandingOver, Stopping>;

  Actions Handle(const Down& down, Instant now);
  Actions Handle(const Exited& exited, Instant now);
  Actions Handle(const Closing& closing, Instant now);
  Actions Handle(const Running& running, Instant now);
  void NoteProgress(const Running& running, Instant now);
  Actions AwaitTurn(const RestartCause& cause, bool ready, const std::optional<SiblingPoll>& poll,
                    Instant now);
  Actions Restart(const RestartCause& cause, Instant now);
  Announcement Announce(bool faulty, Instant now) const;

  Presence::Role role_;
  uint64_t rank_;
  Stage stage_ = BackingOff{};
  int failures_ = 0;
  Error last_failure_;
  Lsn furthest_ = 0;  // That replay has reached in any start.
  Lsn furthest_before_start_ = 0;
  Instant last_inconsistent_;
  std::optional<Instant> answering_since_;
  Instant next_stall_restart_;
};

}  // namespace pgdiode
