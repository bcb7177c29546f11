#include "pgformat/inventory_changes.h"

#include <algorithm>

namespace pgdiode {
namespace {

using ByName = std::map<std::string, std::string>;

bool DiffersForAName(const ByName& before, const ByName& after) {
  return std::ranges::any_of(after, [&](const auto& entry) {
    return before.contains(entry.first) && before.at(entry.first) != entry.second;
  });
}

// An empty one is unknown.
bool Differs(const std::string& before, const std::string& after) {
  return !before.empty() && !after.empty() && before != after;
}

SettingValues AllSettings(const Inventory& inventory) {
  SettingValues all = inventory.settings;
  all.insert(inventory.restricted_settings.begin(), inventory.restricted_settings.end());
  return all;
}

}  // namespace

// A sender of another release may list other settings, and make other digests. That is no change. Zones,
// locales and packages come and go with the catalogs, so only other content under one name counts.
std::vector<std::string> ChangesOutsideWal(const Inventory& before, const Inventory& after) {
  const bool same_release = before.sender_version == after.sender_version;
  const SettingValues old_values = AllSettings(before);
  const SettingValues new_values = AllSettings(after);
  SettingValues either = old_values;
  either.insert(new_values.begin(), new_values.end());
  std::vector<std::string> names;
  for (const auto& [name, value] : either) {
    const bool in_both = old_values.contains(name) && new_values.contains(name);
    if (in_both ? new_values.at(name) != value : same_release) names.push_back(name);
  }
  if (!same_release) return names;
  if (before.preloaded_libraries != after.preloaded_libraries ||
      DiffersForAName(before.extension_packages, after.extension_packages))
    names.emplace_back("its libraries");
  if (DiffersForAName(before.zones, after.zones) ||
      DiffersForAName(before.abbreviations, after.abbreviations) ||
      Differs(before.zone_digests, after.zone_digests))
    names.emplace_back("its time zone files");
  if (Differs(before.dictionary_digests, after.dictionary_digests)) names.emplace_back("its dictionaries");
  if (DiffersForAName(before.collation_digests, after.collation_digests) ||
      DiffersForAName(before.format_digests, after.format_digests))
    names.emplace_back("its locales");
  return names;
}

}  // namespace pgdiode
