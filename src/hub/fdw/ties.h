// Finds which uses of the plants' tables a query ties to each other by the column `historian`.
//
// Each use of a plant's table is an origin. Two origins meet where the query pairs their rows: in one FROM,
// or by a subquery that uses or is compared with the other's values.
//
// - A condition that names the historians of two origins ties them, also by way of local columns. Under OR or
// CASE,
//   every arm that can hold must tie them. A condition of any other form ties nothing that is within it.
// - The condition of an outer join or a subquery cannot tie two origins whose rows it does not remove.
// - An equality with a constant confines an origin to a chosen historian, and all such origins count as tied.
// - Origins whose historians are listed by separate local columns may meet, but not by an equality of keys.
#pragma once

#include "hub/fdw/server.h"

namespace pgdiode::hub {

// Two origins that meet, by the names that the query has for them there.
struct Meeting {
  const char* one;
  const char* other;
};

// The first meeting of origins that nothing ties, or null. `query` has been rewritten, and not planned.
// A tie only shows that the query has thought of the historians: it need not be an equality, nor filter both
// sides.
const Meeting* FindUntiedMeeting(Query* query);

// Raises an error if there is one, unless only one historian can answer or pgdiode.allow_mixed_joins is on.
void RequireTiedJoins(Query* query);

}  // namespace pgdiode::hub
