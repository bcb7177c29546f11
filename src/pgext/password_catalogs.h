// The gate shuts a reader out before replay reaches a grant on a catalog of passwords. It cannot tell such a
// grant from a VACUUM while that catalog is locked (see access/gate.cc), and then acts up to 2 s late. This
// keeps the passwords from the reader meanwhile.
#pragma once

#include "pgext/compat/server.h"

namespace pgdiode {

// Ends a reader's session if the statement reads a catalog of passwords, even through a view, and the
// session's role may read the passwords in one. The gate admits no such role.
void EndIfPasswordsAreGranted(List* range_table);

}  // namespace pgdiode
