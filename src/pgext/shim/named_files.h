#pragma once

namespace pgdiode {

// Set only on a kernel without Landlock: the real paths beneath which files may be opened, one a line.
inline constexpr const char* kOpenableVariable = "PGDIODE_OPENABLE";
// If not, it sets errno.
bool MayOpen(const char* path);

}  // namespace pgdiode
