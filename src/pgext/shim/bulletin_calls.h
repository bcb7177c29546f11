// The server reads its configuration files from process/bulletin.h.
#pragma once

#include <string_view>

namespace pgdiode {

// A FILE that holds a copy of the text, or null.
void* StreamOf(std::string_view text);

// Whether `path` is a file of the bulletin. If so, `stream` is set as by fopen().
bool OpenPosted(const char* path, const char* mode, void** stream);

}  // namespace pgdiode
