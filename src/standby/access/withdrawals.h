// What a standby still has and the plant has dropped or given away. The plant may have revoked it first,
// which no report can show. So a reader's query of it fails, as on the plant, and no session ends. No I/O.
#pragma once

#include "standby/access/roles.h"

namespace pgdiode {

// Whether `plant` says that the object was dropped, after the position `since`.
bool IsDropped(const RightsReport& plant, const Securable& object, Lsn since = 0);

inline bool TellsOfDrops(const Securable& entry) {
  return entry.kind == Securable::kDrop || entry.kind == Securable::kObjects;
}
// An entry of the kind kDrop for each object that `plant` has an entry for, and says was dropped since.
RightsReport DropsIn(const RightsReport& plant);

// `dropped` has the standby's entries for the objects that the plant has dropped. One stays open to a role if
// the plant has put another in its place, under the same name, from which the role gets as much. A function
// that runs as its caller shows no row by itself, and stays open. But a policy may call it by its name, so it
// is added to `redefined` if its successor differs.
Withdrawals CloseDropped(const Roles& roles, const RightsReport& dropped, const RightsReport& plant,
                         std::set<Securable>& redefined);

// Dropped columns, to those who had a grant on just the column, and large objects, to their former owners.
Withdrawals CloseParts(const Roles& roles, const RightsReport& standby, const RightsReport& plant);

}  // namespace pgdiode
