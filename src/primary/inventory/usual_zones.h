#pragma once

#include <set>
#include <string>

namespace pgdiode {

// The names of the time zones that a plant may have without saying so. They would not fit in an inventory.
const std::set<std::string>& UsualZones();

}  // namespace pgdiode
