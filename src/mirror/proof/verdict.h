// Who is wrong when readings of a page differ. Any of them may be the rotten one.
#pragma once

#include "mirror/witness.h"

namespace pgdiode {

struct Witnesses {
  std::optional<Evidence> plant;
  std::map<size_t, Evidence> siblings;
};

// Pages, counted from the start of the piece. Where only a sibling is wrong, that is for it to find.
struct Verdict {
  Intervals ours_wrong;   // More witnesses agree against us than with us.
  Intervals in_doubt;     // Nothing decides it yet.
  Intervals plant_wrong;  // Mirrors that did not get the page from each other agree against the plant.

  bool empty() const { return ours_wrong.empty() && in_doubt.empty() && plant_wrong.empty(); }
};

struct Standing {
  bool alone = false;  // It has no siblings, so nobody could ever take its side against the plant.
  // An earlier database was given up here. If an older page is outvoted again, a third would be no better.
  Lsn yielded_at = 0;
};

Verdict Weigh(const Evidence& ours, const Witnesses& witnesses, const Standing& standing);

}  // namespace pgdiode
