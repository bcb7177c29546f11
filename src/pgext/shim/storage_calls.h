// What the library's open() and fopen() do for storage/storage.h.
#pragma once

namespace pgdiode {

int OpenInStorage(const char* path, int flags, unsigned mode);
// Whether the server is to get /dev/null instead of that file, which it can do without.
bool IsNeedless(const char* path);
void CountPageWrite();

}  // namespace pgdiode
