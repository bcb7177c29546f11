// What the library's open() and fopen() do for storage/storage.h.
#pragma once

namespace pgdiode {

struct StandbyBoard;

// Null in a server that no mirror has started.
[[gnu::visibility("hidden")]] StandbyBoard* BoardOfMirror();

[[gnu::visibility("hidden")]] int OpenInStorage(const char* path, int flags, unsigned mode);
// Whether the server is to get /dev/null instead of that file, which it can do without.
[[gnu::visibility("hidden")]] bool IsNeedless(const char* path);

}  // namespace pgdiode
