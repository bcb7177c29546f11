// What the library's fopen() does for readers/rebuild_guard.h.
#pragma once

namespace pgdiode {

// Does nothing unless `path` is of an exported snapshot. False, with errno set, if it must not be opened.
[[gnu::visibility("hidden")]] bool PassOnSnapshotsAge(const char* path, const char* mode);

}  // namespace pgdiode
