#include "pgformat/inventory.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/split.hpp>
#include <nlohmann/json.hpp>

namespace pgdiode {

// With these, a missing key reads as the field's default and an unknown one is ignored.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Inventory::Collation, provider, locale, version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Inventory::Extension, name, version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    Inventory, version, superuser, limits, machine, architecture, collations, collation_users, extensions,
    preloaded_libraries, settings, restricted_settings, changed_settings, possible_extensions, zones,
    zone_digests, dictionary_digests, settings_trouble, settings_cure, settings_changed_after,
    settings_changed_by, tablespaces, unseen, zone_grids, rule_zones, abbreviations, collators,
    sender_version, collation_digests, unusual_zones, extension_packages, all_packages, format_digests,
    unnamed_unseen, survey_unfinished)

namespace {

// JSON holds only UTF-8, and a setting must keep every byte. So others are written in hex, behind this mark.
constexpr char kHexMark = '\0';

std::string Dump(const nlohmann::json& json) {
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string Escape(const std::string& text) {
  return nlohmann::json::parse(Dump(text)) == text ? text : kHexMark + boost::algorithm::hex(text);
}

std::string Unescape(const std::string& text) {
  return text.starts_with(kHexMark) ? boost::algorithm::unhex(text.substr(1)) : text;
}

Inventory Recoded(Inventory inventory, std::string (*recode)(const std::string&)) {
  for (SettingValues* settings : {&inventory.settings, &inventory.restricted_settings}) {
    for (const auto& [name, value] : std::exchange(*settings, {}))
      settings->emplace(recode(name), recode(value));
  }
  return inventory;
}

// In the plant's order. The directories of a path are among them, and match no extension.
std::vector<std::string> ListedLibraries(const Inventory& inventory) {
  if (inventory.unseen.contains("shared_preload_libraries")) return {"citus", "timescaledb"};  // They insist.
  std::vector<std::string> listed;
  boost::split(listed, inventory.preloaded_libraries,
               [](char c) { return c == ',' || c == ' ' || c == '"' || c == '/'; });
  for (std::string& name : listed) {
    if (name.ends_with(".so")) name.resize(name.size() - 3);
  }
  return listed;
}

}  // namespace

bool Inventory::Preloads(const std::string& library) const {
  return std::ranges::count(ListedLibraries(*this), library) > 0;
}

std::vector<std::string> Inventory::LibrariesToPreload() const {
  std::set<std::string> wanted = possible_extensions;
  for (const Extension& extension : extensions) wanted.insert(extension.name);
  std::vector<std::string> libraries;
  for (const std::string& name : ListedLibraries(*this)) {
    if (wanted.erase(name) > 0) libraries.push_back(name);
  }
  return libraries;
}

std::optional<Error> SettingsTrouble(const Inventory& inventory) {
  if (inventory.settings_trouble.empty()) return std::nullopt;
  return Error{"no mirror can open without the plant's settings, and " + inventory.settings_trouble,
               inventory.settings_cure};
}

// Names in shared catalogs can be in any encoding.
std::string EncodeInventory(const Inventory& inventory) { return Dump(Recoded(inventory, Escape)); }

Result<Inventory> ParseInventory(std::string_view text) {
  // The library copies nested values by recursion, so deep ones are dropped while parsing.
  constexpr int kMaxDepth = 8;
  const auto shallow = [](int depth, auto /*event*/, auto& value) {
    // No field is a float, and the library would cast one to an integer even if it does not fit.
    if (value.is_number_float()) value = nullptr;
    return depth <= kMaxDepth;
  };
  try {
    return Recoded(nlohmann::json::parse(text, shallow).get<Inventory>(), Unescape);
  } catch (const std::exception& error) {
    return Fail(fmt::format("the plant's inventory is malformed: {}", error.what()));
  }
}

}  // namespace pgdiode
