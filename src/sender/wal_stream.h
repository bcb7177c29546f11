#pragma once

#include <map>

#include "primary/timeline_history.h"
#include "sender/log_cutter.h"

namespace pgdiode {

// The primary's timelines, as one connection found them.
struct Timelines {
  std::vector<TimelineSpan> spans;
  std::map<Timeline, std::string> histories;  // Of those that will be read.
};

// What to ask the primary for, in order to read on from a position.
struct WalRequest {
  // A segment in which timelines part is only sure to be there in the newest one's file, which begins with a
  // copy of the others. Nor can the server be left to end a timeline: a later restore may have left it
  // earlier.
  static WalRequest For(const WalLayout& layout, const Timelines& timelines, Lsn from) {
    const Lsn segment = layout.SegmentStart(from);
    const TimelineSpan span = SpanHolding(timelines.spans, segment + layout.segment_bytes - 1);
    // From a segment's start, no message straddles `end`, beyond which the server may find no file.
    return {span.timeline, span.end == TimelineSpan::kOpen ? from : segment, layout.SegmentStart(span.end)};
  }

  Timeline timeline = 0;
  Lsn start = 0;
  Lsn end = 0;  // From here on, another timeline's files must be asked for.
};

// Where to start reading in order to know the digest at `lsn`.
inline Lsn DigestStart(const WalLayout& layout, Lsn lsn) {
  return layout.SegmentStart(lsn - 1) - layout.segment_bytes;
}

// The same for its anchor too, as far as `hasher` has seen one.
inline Lsn ProofStart(const WalLayout& layout, const LogHasher& hasher) {
  return std::min(DigestStart(layout, hasher.position()), hasher.anchor_segment().value_or(UINT64_MAX));
}

}  // namespace pgdiode
