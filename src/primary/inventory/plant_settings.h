// The settings that a new session on the plant gets, before those of its role and database, which are data.
#pragma once

#include <set>
#include <string>

#include "base/disk.h"
#include "pgformat/inventory.h"
#include "primary/connection.h"

namespace pgdiode {

// The SQL that lets a role see them. `role` is quoted already.
std::string SettingsGrants(std::string_view role);

// If the inventory is too long, drops the extensions' and custom settings, so that the log can go on.
void FitInFrame(Inventory& inventory);

// An SQL session cannot see past what is set for its own role or database, and the files may hold edits that
// have not been reloaded. So values come from a physical replication connection, to which no role's or
// database's settings apply. It is opened only after a reload or a restart.
//
// PostgreSQL has no list of custom settings, so each name that might be one is tried: those in the files, on
// the command line if we can see it, in stored SQL, and those that were in effect before. The last are
// remembered in `names_file`, since a setting outlasts its line in a file.
class PlantSettings {
 public:
  PlantSettings(std::string conninfo, std::stop_token stop, Path names_file);

  // Completes an inventory that has its extensions. `read_by_sql` are the names that stored SQL reads.
  // A missing grant is no failure: the inventory then names it.
  Result<> AddTo(Inventory& inventory, Connection& sql, const std::set<std::string>& read_by_sql);
  // Whether the server has reloaded or restarted since then, or the role's grants have changed.
  Result<bool> Outdated(Connection& sql) const;

 private:
  struct Setting {
    std::string value;
    bool restricted = false;  // An ordinary role may not read it.
    bool changed = false;
    bool real = false;
  };
  using Settings = std::map<std::string, Setting>;

  Result<> Read(Connection& sql, bool granted);
  Result<Settings> List(Connection sql, const std::set<std::string>& named, bool granted) const;
  std::set<std::string> Recall() const;
  Result<> Remember(const Settings& settings) const;

  std::string conninfo_;
  std::stop_token stop_;
  Path names_file_;
  Row stamp_;
  std::set<std::string> read_by_sql_;
  Settings settings_;
  std::optional<Error> unlisted_;  // Why a role that has the usual grants cannot list the files.
  std::optional<std::string> preloaded_;
};

}  // namespace pgdiode
