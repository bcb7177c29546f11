// Passes over a member of a hub's family of tables if the two ends of one of its indexes show that none of
// its rows meets the query's conditions. The member's rights are still checked. See
// journal/families-of-tables.md.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

void InstallMemberBounds();

}  // namespace pgdiode
