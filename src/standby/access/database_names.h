#pragma once

#include <map>
#include <set>
#include <string>

#include "standby/access/roles.h"

namespace pgdiode {

// The plant renames a database only while nobody is in it, but a mirror's sessions stay. Once another
// database has the name that one asked for, its answers would pass for that database's. No I/O.
class DatabaseNames {
 public:
  // Returns whether a database has newly taken a name that another has had.
  bool Note(const std::map<Oid, std::string>& databases);

  // Whether a session in `database` that asked for it by `name` would now get another.
  bool WasTaken(Oid database, const std::string& name) const { return taken_.contains({database, name}); }

 private:
  std::map<Oid, std::set<std::string>> had_;  // Today's names too.
  std::set<std::pair<Oid, std::string>> taken_;
};

}  // namespace pgdiode
