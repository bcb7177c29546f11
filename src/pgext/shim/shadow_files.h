#pragma once

#include <string_view>

namespace pgdiode {

// The lines of the shadow "list/NAME", until the next call. Empty if the mirror has written none.
[[gnu::visibility("hidden")]] std::string_view ReadList(const char* name);

// Ends the statement with PostgreSQL's error. It does not return, so no caller may have destructors to run.
[[gnu::visibility("hidden")]] void Refuse(const char* format, const char* name, const char* hint);

inline constexpr const char* kCureOfZones = "Install the plant's release of tzdata on this mirror's machine.";

}  // namespace pgdiode
