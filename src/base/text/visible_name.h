#pragma once

#include <string>

namespace pgdiode {

// A name as its reader sees it, after it has been pasted: without what does not show, with no blank at
// either end, and with one ordinary blank for each run of any kind of blank within.
std::string VisibleName(const std::string& name);

}  // namespace pgdiode
