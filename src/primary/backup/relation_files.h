#pragma once

#include <map>
#include <set>

#include "primary/connection.h"

namespace pgdiode {

// What the plant's catalogs say of its files, as far as the sender may enter its databases. Paths are as in a
// base copy. The default knows nothing.
class RelationFiles {
 public:
  // It visits each database for a moment, and passes over what fails.
  static RelationFiles Survey(const std::string& conninfo, const ServerLife& server,
                              const std::stop_token& stop);

  // Whether it is known that no catalog names the relation whose first file this is.
  bool IsOrphan(std::string_view relation) const;
  // Whether it is known to be a database's directory in that database's own tablespace.
  bool IsHome(std::string_view directory) const;

 private:
  Result<> Ask(const std::string& conninfo, const ServerLife& server, const std::stop_token& stop);

  std::map<std::string, std::string> homes_;  // How their paths begin, by the database's OID.
  std::set<std::string> seen_;                // The OIDs of the databases that were entered, and "global".
  std::set<std::string, std::less<>> named_;
};

}  // namespace pgdiode
