// Branches, and frames of a fake plant's WAL, for tests and fuzz targets.
#pragma once

#include "fakes/fake_plant.h"
#include "mirror/branch.h"
#include "wire/wire_fixture.h"

namespace pgdiode {

constexpr Lsn kWalSegment = FakePlant::kSmallLayout.segment_bytes;
constexpr Lsn kFirstLsn = 2 * kWalSegment;

// As a base copy leaves it: it needs the WAL of `run` from kFirstLsn.
inline Branch NewBranch(RunId run, Lsn pinned_until = kFirstLsn + 1) {
  return {.layout = FakePlant::kSmallLayout,
          .copy = 99,
          .pinned_until = pinned_until,
          .legs = {{run, kFirstLsn}},
          .first_timeline = 1,
          .tip = {{0, kFirstLsn}}};
}

// Cuts `range` into frames of `step` bytes, and shorter ones where a WAL segment or a timeline ends.
inline std::vector<Frame> CutLog(const WalHistory& wal, TestRun run, const Interval& range, size_t step,
                                 bool with_earlier = true) {
  LogHasher hasher(wal.layout(), wal.begin(), {});
  hasher.Add(wal.Read(wal.begin(), range.lower()));
  std::vector<Frame> frames;
  for (run.position = range.lower(); run.position < range.upper();) {
    const Lsn start = run.position;
    const TimelineSpan span = SpanHolding(wal.timelines(), start);
    const Lsn end =
        std::min({start + step, range.upper(), wal.layout().SegmentStart(start) + kWalSegment, span.end});
    FrameNotes notes{start == span.begin ? wal.HistoryFile(span.timeline) : ""};
    if (const Anchor anchor = hasher.NextAnchor(); !anchor.here && with_earlier)
      notes.earlier = anchor.earlier;
    hasher.Add(wal.Read(start, end));
    run.mark = wal.RecordEnd(end);
    frames.push_back(run.Next(wal.Read(start, end), notes, hasher.point(span.timeline)));
    if (end % kWalSegment == 0) run.Segment(0, 0);
  }
  return frames;
}

}  // namespace pgdiode
