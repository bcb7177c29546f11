#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "postgres/standby/access/roles.h"

namespace pgdiode {

// The plant renames a database only while nobody is in it, but a mirror's sessions stay. Once another
// database has the name that one asked for, its answers would pass for that database's. No I/O.
class DatabaseNames {
 public:
  // Returns whether a database has newly taken a name that another has had.
  bool Note(const std::map<Oid, std::string>& databases);

  bool AnyWasTakenFrom(Oid database) const;
  // Whether the session with this process title and client's port asked for such a name.
  bool WasTaken(Oid database, std::string_view title, std::string_view port) const;

 private:
  std::map<Oid, std::set<std::string>> had_;  // Today's names too.
  std::set<std::pair<Oid, std::string>> taken_;
};

}  // namespace pgdiode
