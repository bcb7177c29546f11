// Which files of a data directory make up a base copy. Both sides of the diode apply the same list.
#pragma once

#include <string_view>

namespace pgdiode {

// Paths are relative to the data directory, with no "./" before them and no "/" after.
bool IsBackupFile(std::string_view path);
// The directories that differ between clusters: those of databases and tablespaces.
bool IsBackupDirectory(std::string_view path);
// Whether a copy would be incomplete without this file, or without what this directory holds.
bool HoldsBackupFiles(std::string_view path);

}  // namespace pgdiode
