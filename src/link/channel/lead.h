#pragma once

#include <map>
#include <mutex>

#include "link/channel/messages.h"

namespace pgdiode {

// Decides which of a node's receivers sends it the frames of each run, so that they cross the network once.
// The others only say how far they hold that run. It does no I/O, and is thread-safe.
// docs/internals/fetching.md has the rules, and journal/fetching-each-byte-once.md the reasons.
class Lead {
 public:
  enum class Role {
    kLead,
    kWatch,
    // The leader may only be waiting for a line that all share, where a second stream would do harm. So this
    // receiver races it for one short batch.
    kTry,
  };

  // How long frames may stay away once a receiver at this distance has said that it holds them.
  static Duration Grace(Duration round_trip) { return 1ms + round_trip / 2; }

  // `overdue`: that grace has passed for `receiver`.
  Role Choose(size_t receiver, RunId run, bool overdue, Duration round_trip, Instant now);
  bool Leads(size_t receiver, RunId run) const;
  // It has failed, or is not asked for this run any more.
  void Resign(size_t receiver, RunId run);

  struct Arrival {
    uint64_t end = 0;
    bool backlog = false;  // The receiver had more at hand.
    Duration queued{};     // On the way, beyond the least that it takes.
  };
  // Call the first when frames have come, and the second once they are stored. No receiver is to blame for
  // the time between.
  void NoteArrival(size_t receiver, RunId run, const Arrival& arrival, Instant now);
  void NoteStored(size_t receiver, RunId run);
  // A trial that began at `began` has brought the positions from `from` to `end`.
  void NoteTrial(size_t receiver, RunId run, uint64_t from, uint64_t end, Instant began, Instant now);

 private:
  struct Leader {
    size_t receiver = 0;
    Instant heard_at;      // Its last frames, or when it took the lead.
    Instant safe_until;    // From a challenge, while the last one is on its way.
    uint64_t reached = 0;  // The end of its last frames.
    bool storing = false;
    bool backlog = false;
    Duration queued{};                      // The longest lately, as of `heard_at`.
    std::map<size_t, Duration> trial_took;  // By challenger, so that a slow one holds back no other.
    Instant next_trial;

    Duration Queued(Instant now) const;
  };

  Leader* Find(size_t receiver, RunId run);

  mutable std::mutex mutex_;
  std::map<RunId, Leader> leaders_;
};

}  // namespace pgdiode
