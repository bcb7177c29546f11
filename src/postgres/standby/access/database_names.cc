#include "postgres/standby/access/database_names.h"

#include <fmt/format.h>

#include <algorithm>

namespace pgdiode {

bool DatabaseNames::Note(const std::map<Oid, std::string>& databases) {
  std::erase_if(had_, [&](const auto& entry) { return !databases.contains(entry.first); });
  std::map<std::string, Oid> named;
  for (const auto& [database, name] : databases) {
    had_[database].insert(name);
    named[name] = database;
  }
  std::set<std::pair<Oid, std::string>> taken;
  for (const auto& [database, names] : had_) {
    for (const std::string& name : names) {
      if (named.contains(name) && named.at(name) != database) taken.emplace(database, name);
    }
  }
  taken_.swap(taken);
  return !std::ranges::includes(taken, taken_);
}

bool DatabaseNames::AnyWasTakenFrom(Oid database) const {
  const auto first = taken_.lower_bound({database, ""});
  return first != taken_.end() && first->first == database;
}

// A title keeps the names of its login: "postgres: USER DATABASE ADDRESS(PORT) ACTIVITY".
bool DatabaseNames::WasTaken(Oid database, std::string_view title, std::string_view port) const {
  const size_t address_end = title.rfind(fmt::format("({})", port));
  if (address_end == std::string_view::npos || !had_.contains(database)) return false;
  const std::string_view login = title.substr(0, title.rfind(' ', address_end));
  std::string asked;  // Names can have spaces, so the longest counts.
  for (const std::string& name : had_.at(database)) {
    if (name.size() > asked.size() && login.ends_with(' ' + name)) asked = name;
  }
  return taken_.contains({database, asked});
}

}  // namespace pgdiode
