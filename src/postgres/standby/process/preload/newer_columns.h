// PostgreSQL reads rows by the statement's snapshot, but takes columns and constraints as they are now. These
// tell whether the active snapshot's own may have given another answer.
#pragma once

#include "newer_catalogs.h"

namespace pgdiode {

[[gnu::visibility("hidden")]] bool Reads(const NamedRelation& named, int column);
// Of those that it reads. To read all that are left is to read those that were dropped too.
[[gnu::visibility("hidden")]] bool HadOtherColumns(const NamedRelation& named);
// Of a composite type.
[[gnu::visibility("hidden")]] bool HadOtherFields(uint32_t relation);
// Whether a plan may have left out rows of it, or of its descendants, that a newer constraint forbids.
// `alone` says that the plan has no other relation.
[[gnu::visibility("hidden")]] bool HadFewerConstraints(const NamedRelation& named, bool alone);

}  // namespace pgdiode
