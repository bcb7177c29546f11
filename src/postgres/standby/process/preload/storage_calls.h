// What the library's open() and fopen() do for storage/storage.h.
#pragma once

namespace pgdiode {

struct StandbyBoard;

// Null in a server that no mirror has started.
[[gnu::visibility("hidden")]] StandbyBoard* BoardOfMirror();

[[gnu::visibility("hidden")]] int OpenInStorage(const char* path, int flags, unsigned mode);
// Whether the server would only write the file, and nobody would miss it.
[[gnu::visibility("hidden")]] bool IsNeedless(const char* path);

}  // namespace pgdiode
