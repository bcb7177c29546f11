// What the library's other calls must tell files/shared_page_map.h. In a server that no mirror has started,
// they only make the call.
#pragma once

#include <sys/uio.h>

#include "pgext/shared/shim.h"

namespace pgdiode {

int OpenVerified(const char* path, int flags, unsigned mode);

// Has `write` write them, in that call's way.
using WriteCall = ssize_t (*)(int fd, const iovec* parts, int count, off_t offset);
ssize_t WriteAndMark(WriteCall write, int fd, const iovec* parts, int count, off_t offset);

// Call before that file is synced, so that no page is durable without its seal.
void SyncSealsBefore(int fd);

// Call before the page at that offset is prefetched or read.
void PrefetchPageMap(int fd, off_t offset);

// Call these before the file is cut, or removed.
void NoteCut(const char* path, off_t length);
void NoteRemoval(const char* path);

}  // namespace pgdiode
