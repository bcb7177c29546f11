#pragma once

#include <functional>
#include <map>
#include <string>

#include "postgres/connection.h"
#include "wal/inventory.h"

namespace pgdiode {

// Takes a server's inventory again and again, at little cost. Each database needs a connection of its own, so
// a pass looks only into new databases and into the known one whose turn it is.
class PlantSurvey {
 public:
  using OpenDatabase = std::function<Result<Connection>(const std::string& name)>;

  Result<Inventory> Take(Connection& sql, const OpenDatabase& open);

 private:
  struct Database {
    std::string name;
    bool seen = false;
    Instant due;  // The epoch for a new one.
    std::set<Inventory::Collation> collations;
    std::set<Inventory::Extension> extensions;
  };

  static Result<> LookInto(Database& database, const OpenDatabase& open);

  std::map<std::string, Database> databases_;  // By OID.
};

}  // namespace pgdiode
