#pragma once

#include "link/wire/beacon.h"

namespace pgdiode {

// What a mirror knows of whether the plant's history continues its own, where no WAL is left to compare.
struct Descent {
  // The primary's, when it was last known to have the WAL held here. A restore and a failover each begin
  // another. A timeline or a slot proves nothing, since a restore may keep both.
  Life life = 0;
  bool forked = false;  // A fork has been found since.
  WallTime found_at;    // By the plant's clock.

  bool ProvenIn(Life now) const { return life != 0 && life == now && !forked; }
  bool operator==(const Descent&) const = default;
};

}  // namespace pgdiode
