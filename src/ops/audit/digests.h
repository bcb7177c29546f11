// The second reading: the WAL is unpacked and hashed, to see that it is what its digests say, and that runs
// agree wherever they meet.
#pragma once

#include "ops/audit/passages.h"

namespace pgdiode {

// A passage whose WAL has been read.
struct Hashed : Passage {
  // At its own ends, and wherever another passage of its WAL segment begins or ends. Only at its end if the
  // WAL from that segment's start is not here. Anchors tell of the commits found, and nothing earlier.
  std::map<Lsn, LogPoint> points;
  bool adrift = false;          // No WAL that is here leads up to its first frame.
  bool lacks_previous = false;  // Its frames do, so `digest.previous` is at most another passage's.
  std::optional<LogDigest::Hash> earlier;  // The anchor's, as its frames give it until they pass a commit.
};

// The passages of a cluster that name one WAL segment, in the order of their starts.
using WalSegment = std::span<Hashed>;
// By the system identifier, and the digest of the segment before.
using WalSegments = std::map<std::pair<uint64_t, LogDigest::Hash>, WalSegment>;

// Returns the damage, in any record that begins in `segment`. Of `all` it reads only what is a Passage's.
std::vector<std::string> HashSegment(Disk& disk, WalSegment segment, const WalSegments& all,
                                     const Advance& advance);

// Fills in the forks and the unproven joins.
void CompareRuns(std::vector<Hashed> passages, Findings& findings);

}  // namespace pgdiode
