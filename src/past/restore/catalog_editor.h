// Writes roles and privileges into the catalogs of a server of the past, through pgext/catalog_edits.h.
// Replay must have stopped for good. A call that fails may have done a part of its work, and can be repeated.
#pragma once

#include "past/restore/catalog_reader.h"

namespace pgdiode {

// Makes each of `roles` exist as it is defined there. It leaves other roles alone, and the session's own.
Result<> WriteRoles(Connection& session, const RoleDefinitions& roles);

// Gives each object in the session's database the plan's privileges, where it has others, and closes only
// those that the plan closes: see pgext/closed_objects.h.
Result<> WritePrivileges(Connection& session, const PrivilegePlan& plan);

}  // namespace pgdiode
