#pragma once

#include "sender/board.h"

namespace pgdiode {

// Makes a frame from the spool the next of `writer`'s run.
Result<Frame> SignAgain(const Shipyard& yard, const Frame& frame, RunWriter& writer, WallTime wall);

// Frames of an earlier run whose WAL may not all have left, and with which a new run can begin. To sign them
// again costs a tenth of reading and packing that WAL again.
struct Leftovers {
  // Nothing unless the spool has all that lies in `wal`, and that is little enough to take in one go.
  static std::optional<Leftovers> Find(const Shipyard& yard, RunId run, const Interval& wal);

  // Ships them as the first frames of `writer`, and dates them `wall`. After an error that run is no good.
  Result<> Reissue(const Shipyard& yard, RunWriter& writer, Instant now, WallTime wall) const;

  RunId run = 0;
  Lsn start = 0;  // Of the first, which may lie before what was asked for.
  Lsn end = 0;
};

}  // namespace pgdiode
