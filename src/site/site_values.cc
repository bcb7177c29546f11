#include "site/site_values.h"

#include <toml++/toml.h>

#include <boost/algorithm/string/erase.hpp>
#include <sstream>

namespace pgdiode {
namespace {

// A person or a group is among the values with this at the end of its name, and so begins its settings'
// names.
constexpr std::string_view kOwned = "'s setting ";

std::string TextOf(const toml::node& node) {
  std::ostringstream text;
  text << toml::json_formatter(node, toml::format_flags::none);
  return boost::erase_all_copy(text.str(), "\n");
}

void AddTable(const std::string& top_prefix, const toml::table& top, SiteValues& values) {
  for (std::vector tables{std::pair(top_prefix, &top)}; !tables.empty();) {
    const auto [prefix, table] = tables.back();
    tables.pop_back();
    for (const auto& [key, node] : *table) {
      const std::string name = prefix + std::string(key.str());
      if (node.is_table()) {
        tables.emplace_back(name + ".", node.as_table());
      } else if (!node.is_array_of_tables()) {
        values[name] = TextOf(node);
      }
    }
  }
}

}  // namespace

SiteValues ValuesOf(const std::string& site_file) {
  const toml::table file = toml::parse(site_file);
  SiteValues values;
  AddTable("", file, values);
  for (const char* kind : {"mapping", "person", "group"}) {
    const toml::array* const tables = file["hub"][kind].as_array();
    for (size_t i = 0; tables != nullptr && i < tables->size(); ++i) {
      const toml::node_view table((*tables)[i]);
      if (table["role"]) {
        values["the mapping " + TextOf(*table.node())] = "given";
        continue;
      }
      const std::string owner = table["name"].value_or(std::string()).append(kOwned);
      values[owner] = "listed";
      if (const toml::table* settings = table["settings"].as_table()) AddTable(owner, *settings, values);
    }
  }
  return values;
}

std::vector<std::string> Differences(const SiteValues& before, const SiteValues& after) {
  SiteValues both = before;
  both.insert(after.begin(), after.end());
  std::vector<std::string> names;
  for (const auto& [name, value] : both) {
    if (const size_t end = name.rfind(kOwned); end != std::string::npos) {
      const std::string owner = name.substr(0, end + kOwned.size());
      if (!before.contains(owner) || !after.contains(owner)) continue;
    }
    if (!before.contains(name) || !after.contains(name) || after.at(name) != value) names.push_back(name);
  }
  return names;
}

}  // namespace pgdiode
