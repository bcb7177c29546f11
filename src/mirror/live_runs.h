#pragma once

#include <map>
#include <set>

#include "link/wire/place.h"
#include "postgres/wal/lsn.h"

namespace pgdiode {

// How many plants are sending under the historian's key.
enum class Plants {
  kOne,
  kUnsure,  // A run has just appeared. It may follow a restart of the sender, or be a second plant's.
  kTwo,
};

// What the beacons say about which runs a mirror may follow.
struct LiveRuns {
  RunId latest = 0;  // The run in the latest beacon, or 0.
  Plants plants = Plants::kOne;
  std::map<RunId, Lsn> streaming;  // Each with the end of its primary's WAL. Strays are left out.
  std::set<RunId> shunned;         // Runs that may be another plant's, whether or not it still sends.
  // The runs that the plant has named as its own, and whether it has yet to name all those in its spool.
  std::set<RunId> vouched;
  bool describing = false;
  // Runs that nobody has attested, and the WAL that the plant can still repair in each run that it has named.
  // Nothing while it is not heard.
  std::set<RunId> unattested;
  std::optional<std::map<RunId, Intervals>> repairable;
};

}  // namespace pgdiode
