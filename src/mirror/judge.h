#pragma once

#include <deque>

#include "mirror/descent.h"
#include "mirror/halts.h"

namespace pgdiode {

// Decides a mirror's state. A mirror is live only on evidence: it has replayed all that a recent beacon said
// was committed. Silence, or a beacon that might be a recording, is never evidence, for being live or for
// halting.
class Judge {
 public:
  // A mirror whose data is older than this is not live. It leaves 300 ms for the news to reach SQL.
  static constexpr Duration kLiveLimit = 2200ms;

  // Call at least as often as beacons come.
  Health Assess(const Situation& given);
  // When the `state` that Assess() gave at `now` must be withdrawn, if no other has followed it.
  Instant Expiry(State state, Instant now) const;

  // The mirror holds every commit made before this moment, by our clock and by the plant's.
  struct Current {
    Instant at;
    WallTime plant_time;
  };
  const std::optional<Current>& current() const { return current_; }
  Lsn gap_end() const { return halt_ ? halt_->gap_end : 0; }
  // Whether the plant is not known to be on this branch, and no beacon so far could have shown a fork.
  bool undecided() const { return undecided_; }
  const Descent& descent() const { return descent_; }
  // Takes what was known before a restart.
  void Recall(const Descent& descent) { descent_ = descent; }

 private:
  struct Milestone {
    Current when;
    Lsn committed = 0;
    RunId run = 0;
    uint32_t inventory = 0;        // As in the beacon.
    std::optional<Lsn> replay_to;  // Known once the WAL is here, because `committed` may lie inside a record.
  };

  void Backdate(const HeardBeacon& heard);
  void TrackLag(const Situation& situation);
  void TrackHalt(const Situation& situation, bool stale);
  std::optional<Halt> TrackDescent(const Situation& situation, std::optional<Halt> halt);

  std::pair<RunId, uint64_t> last_beacon_;
  std::deque<Milestone> milestones_;
  std::optional<Current> current_;
  std::optional<Halt> halt_;            // It stands through silence.
  Instant halted_at_ = Instant::min();  // What was heard before this cannot make the mirror live again.
  RunId halt_run_ = 0;                  // The last that was heard, and when its sender had last found a fork.
  WallTime halt_forked_at_;
  Descent descent_;
  SenderRuns sender_runs_;
  Lsn last_tip_ = 0;
  Instant tip_moved_at_;
  bool undecided_ = true;
};

}  // namespace pgdiode
