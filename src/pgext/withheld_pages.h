#pragma once

#include <cstdint>

namespace pgdiode {

// Call in each new process. A backend caches catalog rows from its login on, so its session counts from then.
void NoteFork();

// Call as a reader's session reads a command outside a transaction.
void NoteWithheldSoFar();

// Whether this session, from its login on, could read a withheld page of a file whose rows it caches, as
// `cached` says. If so, the session must end.
bool MayHaveCachedWithheld(bool (*cached)(uint32_t, uint32_t, uint32_t));

// Call before and after each of a reader's statements, which must fail unless this is true. `uses` says
// whether the transaction can have read the relation that has this file.
using UsesFile = bool (*)(uint32_t database, uint32_t tablespace, uint32_t number);
bool IsClearOfWithheld(UsesFile uses);

}  // namespace pgdiode
