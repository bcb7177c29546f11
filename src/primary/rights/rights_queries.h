// Asks a server who may read what. The plant and a standby are asked the same, and any role may ask.
#pragma once

#include "pgformat/rights.h"
#include "primary/connection.h"

namespace pgdiode {

// What the shared catalogs hold, with an outline of each of `outlined`. No entry has a position.
Result<RightsReport> ReadSharedRights(Connection& sql, const std::set<Oid>& outlined = {});

// What the session's own database, which is `database`, holds. Without `only`, it leaves out built-in
// objects on which nothing was ever granted or revoked, and all such large objects. With it, it also gives
// the views that have one of `names`, as in Right::kViewName.
Result<RightsReport> ReadObjectRights(Connection& sql, Oid database, const std::set<Oid>& only = {},
                                      const std::set<uint32_t>& names = {});

// The same without `only`, but it may leave out the relations that are not among `relations`.
Result<RightsReport> ReadChangedRights(Connection& sql, Oid database, const std::set<Oid>& relations);

// The entries of the kind kLargeObjectOwners between those two.
Result<RightsReport> ReadLargeObjectOwners(Connection& sql, Oid database, Oid first_block = 0,
                                           Oid last_block = UINT32_MAX);

// The rights of an entry of the kind kObjects.
Result<std::set<Right>> ReadListings(Connection& sql, Oid database);

// Whether such an entry is read inside its database.
bool IsInOwnDatabase(Securable::Kind kind);

}  // namespace pgdiode
