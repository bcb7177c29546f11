// What the library's other calls take from process/bulletin.h.
#pragma once

namespace pgdiode {

// Whether `path` is a file of the bulletin. If so, `stream` is set as by fopen().
[[gnu::visibility("hidden")]] bool OpenPosted(const char* path, const char* mode, void** stream);
// Whether the mirror has let its state expire.
[[gnu::visibility("hidden")]] bool MirrorIsSilent();

}  // namespace pgdiode
