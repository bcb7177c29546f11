#pragma once

#include <set>
#include <string>

#include "pgformat/inventory.h"

namespace pgdiode {

// Where glibc may look for the locales that the plant has digests of: its archive, and a directory for each
// way to spell or shorten their names. `locpath` is the variable LOCPATH.
std::set<std::string> LocalePaths(const Inventory& plant, const std::string& locpath);

}  // namespace pgdiode
