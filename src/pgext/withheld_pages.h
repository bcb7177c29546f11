#pragma once

#include <cstdint>

namespace pgdiode {

// Call as a reader's session reads a command outside a transaction.
[[gnu::visibility("hidden")]] void NoteWithheldSoFar();

// Whether this session, from its login on, could read a withheld page of a file whose rows it caches, as
// `cached` says. If so, the session must end.
[[gnu::visibility("hidden")]] bool MayHaveCachedWithheld(bool (*cached)(uint32_t, uint32_t, uint32_t));

// Call before and after each of a reader's statements, which must fail unless this is true. `uses` says
// whether the transaction can have read the relation that has this file.
using UsesFile = bool (*)(uint32_t database, uint32_t tablespace, uint32_t number);
[[gnu::visibility("hidden")]] bool IsClearOfWithheld(UsesFile uses);

}  // namespace pgdiode
