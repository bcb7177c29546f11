// The server reads its configuration files from process/bulletin.h.
#pragma once

namespace pgdiode {

// Whether `path` is a file of the bulletin. If so, `stream` is set as by fopen().
bool OpenPosted(const char* path, const char* mode, void** stream);

}  // namespace pgdiode
