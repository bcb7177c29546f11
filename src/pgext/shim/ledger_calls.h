// What the library's other calls must tell files/page_ledger.h. In a server that no mirror has started, they
// only make the call.
#pragma once

#include <sys/uio.h>

#include "postgres/files/page_ledger.h"

namespace pgdiode {

[[gnu::visibility("hidden")]] PageLedger* LedgerOfMirror();  // Or null.

[[gnu::visibility("hidden")]] int OpenInLedger(const char* path, int flags, unsigned mode);

// Has `write` write them, in that call's way.
using WriteCall = ssize_t (*)(int fd, const iovec* parts, int count, off_t offset);
[[gnu::visibility("hidden")]] ssize_t WriteInLedger(WriteCall write, int fd, const iovec* parts, int count,
                                                    off_t offset);

// Call these before the file is cut, or removed.
[[gnu::visibility("hidden")]] void NoteCut(const char* path, off_t length);
[[gnu::visibility("hidden")]] void NoteRemoval(const char* path);

}  // namespace pgdiode
