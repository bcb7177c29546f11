// The settings and mappings of a site file, for telling whether one without a serial undoes a change.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace pgdiode {

// Each one's value, by what to call it. Logins and memberships are in SiteAccess instead.
using SiteValues = std::map<std::string, std::string>;

// `site_file` must be sound.
SiteValues ValuesOf(const std::string& site_file);
// The names of those that are added, changed or removed, unless with their person or group.
std::vector<std::string> Differences(const SiteValues& before, const SiteValues& after);

}  // namespace pgdiode
