#pragma once

#include "base/clock.h"
#include "tools/crowd/recording.h"

namespace pgdiode::crowd {

// Which commits of the recording one historian makes, and when. tools/lab/crowd_plan.py decides that.
struct Schedule {
  struct Commit {
    Lsn end = 0;
    Instant time;
  };

  // The file holds pairs of a commit's end and its seconds after `start`.
  static Result<Schedule> Read(const Path& file, Instant start);

  // The sender ships whole segments at first.
  Lsn ShippedFrom(const WalLayout& layout) const { return layout.SegmentStart(commits.front().end - 1); }
  // The segment before that only feeds the sender's digest.
  Lsn SlotStart(const WalLayout& layout) const { return ShippedFrom(layout) - layout.segment_bytes; }

  std::vector<Commit> commits;  // Never empty. The first was made before the sender started.
};

}  // namespace pgdiode::crowd
