#include "standby/access/database_names.h"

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

}  // namespace pgdiode
