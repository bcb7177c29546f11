// Writes roles and privileges into the catalogs of a server of the past, through pgext/catalog_edits.h.
// Replay must have stopped for good. A call that fails may have done a part of its work, and can be repeated.
#pragma once

#include "past/restore/catalog_reader.h"

namespace pgdiode {

// Makes each of `roles` exist as it is defined there. It leaves other roles alone, and the session's own.
Result<> WriteRoles(Connection& session, const RoleDefinitions& roles);

// Gives each object in the session's database its `wanted` privileges, where it has others.
Result<> WritePrivileges(Connection& session, const std::map<ObjectId, Privileges>& wanted);

}  // namespace pgdiode
