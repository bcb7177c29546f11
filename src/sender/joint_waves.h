#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "sender/planner.h"

namespace pgdiode {

// Groups the live frames that share their second wave. That *joint wave* is a blend of them.
//
// A group's frames leave a gap apart, and the joint wave a gap after the last. So a burst takes only one of
// them all. That costs about as much as sending each frame in parts, but its first wave is whole.
class JointWaves {
 public:
  struct Group {
    std::vector<SymbolRange> frames;
    uint32_t symbols = 0;  // Of the longest.
    uint32_t wanted = 0;   // As Waves::joint.
    Instant due;           // For a further frame, or for the joint wave.
  };

  // The frame's one wave began at `began` and ended at `ended`.
  void Add(const SymbolRange& frame, const Waves& waves, Instant began, Instant ended);
  // A group that is full, or has waited in vain for another frame.
  std::optional<Group> Take(Instant now);
  // When to call that again.
  Instant due(Instant now) const;
  // False for a while after groups have cost far more than parts would, as when the log comes in batches.
  bool Pay(Instant now) const { return now >= wasteful_until_; }

 private:
  void Weigh(const Group& group, Instant now);

  std::deque<Group> open_;  // By `due`.
  std::deque<Group> full_;
  // In symbols, since `counted_from_`: the joint waves, and what they would be if all frames were alike.
  double cost_ = 0;
  double least_cost_ = 0;
  Instant counted_from_;
  Instant wasteful_until_;
};

}  // namespace pgdiode
