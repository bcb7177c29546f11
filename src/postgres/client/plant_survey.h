#pragma once

#include <map>
#include <string>

#include "postgres/client/connection.h"
#include "postgres/client/plant_settings.h"
#include "postgres/client/zone_survey.h"
#include "postgres/wal/inventory.h"

namespace pgdiode {

// Takes a server's inventory again and again, at little cost. Each database needs a connection of its own, so
// a pass looks only into new databases and into the known one whose turn it is.
class PlantSurvey {
 public:
  // `names_file` is as for PlantSettings. The ZoneSurvey keeps its file beside that.
  explicit PlantSurvey(const std::string& conninfo, const std::stop_token& stop = {},
                       const Path& names_file = {});

  // The result is at most kMaxInventoryBytes long, unless it is longer even with no settings.
  // A large catalog takes seconds. So it calls `meanwhile`, which may use `sql`, before and while it looks
  // into one.
  Result<Inventory> Take(
      Connection& sql, const std::function<void()>& meanwhile = [] {});
  // Whether the settings or dictionaries in the last inventory may have changed since. It is cheap.
  Result<bool> Outdated(Connection& sql);
  // The same for its time zones. Only a new session sees their change.
  bool ZonesOutdated() const { return zones_.Outdated(); }

 private:
  struct Database {
    std::string name;
    bool seen = false;
    Instant due;  // The epoch for a new one.
    std::set<Inventory::Collation> collations;
    std::set<Inventory::Extension> extensions;
    std::set<std::string> settings_read;
  };

  static Result<> LookInto(Database& database, Connection& sql);

  std::string conninfo_;
  std::stop_token stop_;
  PlantSettings settings_;
  ZoneSurvey zones_;
  Path dictionaries_;
  FileDigests dictionary_files_;
  Digests dictionary_digests_;                            // As in the last inventory.
  std::map<int64_t, Database> databases_;                 // By OID.
  std::optional<std::map<int64_t, Instant>> enter_from_;  // Nothing before the first pass.
};

}  // namespace pgdiode
