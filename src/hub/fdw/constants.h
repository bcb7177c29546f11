// Refuses the constants that would silently match no row on a hub, though the reader means some.
#pragma once

#include "hub/fdw/query_tree.h"

namespace pgdiode::hub {

// Those are a name that no historian has or had, in `historian =` or `IN`, and a text that only some plants
// would cut short, since the column is of type `name` there. That text may also be a parameter.
void RequireConstantsCanMatch(Query* query);

}  // namespace pgdiode::hub
