#pragma once

#include <limits>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "pgformat/lsn.h"

namespace pgdiode {

// The WAL from `begin` up to but not including `end` was written on `timeline`.
struct TimelineSpan {
  static constexpr Lsn kOpen = std::numeric_limits<Lsn>::max();

  Timeline timeline = 0;
  Lsn begin = 0;
  Lsn end = kOpen;

  bool operator==(const TimelineSpan&) const = default;
};

// Reads the history file of `timeline`, which for timeline 1 is empty. The spans come oldest first and cover
// every position: the first begins at 0, and the last is `timeline` itself and is open. A span may be empty.
Result<std::vector<TimelineSpan>> ParseTimelineHistory(Timeline timeline, std::string_view content);

// The span of a parsed history that holds `lsn`. A switch point belongs to the newer timeline.
TimelineSpan SpanHolding(const std::vector<TimelineSpan>& history, Lsn lsn);
// A position after which the history has none of the WAL that leads to `lsn` on `timeline`. It is `lsn` if
// they agree.
Lsn LeftTimeline(const std::vector<TimelineSpan>& history, Timeline timeline, Lsn lsn);

}  // namespace pgdiode
