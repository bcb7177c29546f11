// Asks a server who may read what. The plant and a standby are asked the same, and any role may ask.
#pragma once

#include "pgformat/rights.h"
#include "primary/connection.h"

namespace pgdiode {

// What the shared catalogs hold, with an outline of each of `outlined`. No entry has a position.
Result<RightsReport> ReadSharedRights(Connection& sql, const std::set<Oid>& outlined);

// What the session's own database, which is `database`, holds. Without `only`, it leaves out built-in
// objects on which nothing was ever granted or revoked, and all such large objects. With it, it also gives
// the views that have one of `names`, as in Right::kViewName.
Result<RightsReport> ReadObjectRights(Connection& sql, Oid database, const std::set<Oid>& only = {},
                                      const std::set<uint32_t>& names = {});

// The same without `only`, but it may leave out the relations that are not among `relations`.
Result<RightsReport> ReadChangedRights(Connection& sql, Oid database, const std::set<Oid>& relations);

// The large objects that may just have got a new owner, or all if there are at most 1,000.
Result<RightsReport> ReadLatestLargeObjects(Connection& sql, Oid database);

// Whether ReadObjectRights() gives such an entry.
bool IsInOwnDatabase(Securable::Kind kind);

}  // namespace pgdiode
