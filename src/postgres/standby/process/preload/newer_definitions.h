// PostgreSQL reads rows by the statement's snapshot, but takes functions, types and policies as they are now.
// These tell whether the active snapshot's own would have given another answer.
#pragma once

#include <cstdint>

#include "newer_catalogs.h"

namespace pgdiode {

// Of its policies, and of its columns' types.
[[gnu::visibility("hidden")]] bool HadOtherDefinitions(const NamedRelation& named);
// Of only the columns that it reads.
[[gnu::visibility("hidden")]] bool ReadsOtherTypes(const NamedRelation& named);
[[gnu::visibility("hidden")]] bool WasOtherFunction(uint32_t function);
// Each that a value of the type can hold, as the active snapshot has it.
[[gnu::visibility("hidden")]] void ForEachLabel(uint32_t type,
                                                void (*take)(uint32_t label, const char* name));

}  // namespace pgdiode
