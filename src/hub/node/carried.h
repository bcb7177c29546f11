// The wrapper's library and the hub's SQL, as bytes inside our own program.
#pragma once

#include <map>
#include <string_view>
#include <vector>

namespace pgdiode {

// By major version of PostgreSQL. It has those whose headers the build found.
std::map<int, std::string_view> WrapperLibraries();

// In the order in which a superuser must run them.
std::vector<std::string_view> HubScripts();

}  // namespace pgdiode
