// Judges whether a chain leaves out WAL that some node knows of.
#pragma once

#include "base/intervals.h"
#include "mirror/branch.h"

namespace pgdiode {

// Which runs came after which, as nodes saw them come. Positions go back at a fork, and clocks at any time.
class RunOrder {
 public:
  // Adds what one node saw, the oldest first. A run that is named twice counts at its later place.
  void Add(const std::vector<RunId>& runs);
  // Whether some node saw them in this order, and none in the other.
  bool Precedes(RunId earlier, RunId later) const;

 private:
  std::vector<std::map<RunId, size_t>> places_;
};

// One history, as far as one node knows it. The node need not hold all of that WAL.
struct KnownWal {
  std::vector<Branch::Leg> legs;  // The last one reaches `end`.
  LogPoint end;                   // Its timeline is 0 if only the position is known.
  WallTime time;                  // The sender's, at `end`.
  Intervals positions;            // To tell the operator of.

  // The branch must have taken a frame.
  static KnownWal Of(const Branch& branch);
  bool IsBackfill() const;
  // In a backfill's first segment, only that segment's hash can be compared.
  bool EndsIn(const LogDigest& digest) const;
};

// Whether `chain`, the branch of a SignedChain, has all of `wal` that the plant still had. Only for WAL whose
// last digest has not been found in the chain.
bool Covers(const Branch& chain, const KnownWal& wal, const RunOrder& order);

}  // namespace pgdiode
