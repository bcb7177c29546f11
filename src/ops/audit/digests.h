// The second reading: the WAL is unpacked and hashed, to see that it is what its digests say, and that runs
// agree wherever they meet.
#pragma once

#include "ops/audit/passages.h"

namespace pgdiode {

// A passage whose WAL has been read.
struct Hashed : Passage {
  // The digest's `current`, at its own ends and wherever another passage of its WAL segment begins or ends.
  // Empty if the WAL from that segment's start is not here.
  std::map<Lsn, LogDigest::Hash> hashes;
  bool adrift = false;  // No WAL that is here leads up to its first frame.
  // The anchor's, as its frames give it until they pass a commit, and where the last of those ends.
  std::optional<LogDigest::Hash> earlier;
  Lsn earlier_until = 0;
};

// `segment` is all the passages that name one WAL segment, in the order of their starts. Returns the damage.
std::vector<std::string> HashSegment(Disk& disk, std::span<Hashed> segment, const Advance& advance);

// Fills in the forks and the unproven joins.
void CompareRuns(std::vector<Hashed> passages, Findings& findings);

}  // namespace pgdiode
