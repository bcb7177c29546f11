// Which WAL of a run no period of a vault is known to restore. It has no clock, and does no I/O.
#pragma once

#include <map>
#include <span>

#include "link/channel/messages.h"

namespace pgdiode {

// Positions that a period restores, with the help of the periods that it shares a commit with.
struct PlacedWal {
  uint64_t system_id = 0;
  Interval wal;
  std::map<RunId, Lsn> run_ends;  // Where the period's frames of each run end.
};

// The stretches that are left, as far as a period reaches them. A run is one history, so a period that has
// one of its frames has all its WAL before that. Only the digests can tell whether it has more.
Intervals UnplacedWal(const RunSummary& log, std::span<const PlacedWal> placed);

}  // namespace pgdiode
