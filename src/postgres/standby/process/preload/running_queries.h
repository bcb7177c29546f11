// A query prints a label as the session has last heard of it, which can change while it runs or is a cursor.
#pragma once

#include "newer_catalogs.h"

namespace pgdiode {

// Call in the memory of a query that starts, with which the note goes. COPY goes by its portal.
[[gnu::visibility("hidden")]] void NoteRelationOf(const void* query, const NamedRelation& named);
// Call after each run of it. Raises an error if it may have shown a label that is newer than its snapshot.
[[gnu::visibility("hidden")]] void CheckLabelsOf(const void* query);

}  // namespace pgdiode
