#pragma once

#include <map>
#include <string>

#include "pgformat/inventory.h"
#include "primary/connection.h"
#include "primary/inventory/collation_digests.h"
#include "primary/inventory/local_server.h"
#include "primary/inventory/plant_settings.h"
#include "primary/inventory/zone_survey.h"

namespace pgdiode {

// Takes a server's inventory again and again, at little cost. Each database needs a connection of its own, so
// a pass looks only into new and changed databases, and into the other one whose turn it is.
class PlantSurvey {
 public:
  // Even with no sign of change, nothing in an inventory should be relied on for longer.
  static constexpr Duration kLongestLife = 10min;

  // `names_file` is as for PlantSettings. The ZoneSurvey keeps its file beside that.
  explicit PlantSurvey(const std::string& conninfo, const std::stop_token& stop = {},
                       const Path& names_file = {});

  // The result is at most kMaxInventoryBytes long, unless it is longer even with no settings.
  // A large catalog takes seconds. So it calls `meanwhile`, which may use `sql`, before and while it looks
  // into one. A database that was read after `quiet_from` is known to be unchanged.
  Result<Inventory> Take(
      Connection& sql, const std::function<void()>& meanwhile = [] {}, Instant quiet_from = Instant::max());
  // That database's catalogs have changed, so the next pass looks into it out of turn.
  void NoteChanged(int64_t oid);
  // Whether the settings in the last inventory may have changed since.
  Result<bool> SettingsOutdated(Connection& sql) const { return settings_.Outdated(sql); }
  // The same for the files of its dictionaries, time zones and extensions, as far as they can be seen. No
  // SQL.
  bool FilesOutdated();
  // Whether another pass could find more, if no catalog has changed since `quiet_from`, and no setting or
  // file either.
  bool HasMoreToFind(Instant quiet_from) const;
  // Whether extensions or locales have been installed since the last inventory, on a server whose files may
  // not be the ones that we see. It costs a small part of a pass.
  Result<bool> PackagesOutdated(Connection& sql) const;

 private:
  struct Database {
    std::string name;
    bool seen = false;
    bool changed = false;
    bool refused = false;  // A visit has failed since then.
    Instant due;           // The epoch for a new one.
    Instant read_at;
    std::set<Inventory::Collation> collations;
    CollationDigests::ByDefinition collation_digests;
    std::set<Inventory::Extension> extensions;
    std::set<std::string> settings_read;
  };

  struct Packages {
    decltype(Inventory::extension_packages) extensions;
    SettingValues locales;
    decltype(Inventory::format_digests) formats;
  };

  Result<> LookInto(Database& database, Connection& sql);
  std::filesystem::file_time_type TimeOfPackages() const;
  // Returns whether they have changed since the last call.
  bool NoteAbbreviationFiles();
  Result<> AddZones(Inventory& inventory, Connection& sql, const LocalServer& local, bool routine,
                    const std::function<void()>& meanwhile);

  std::string conninfo_;
  std::stop_token stop_;
  PlantSettings settings_;
  CollationDigests collation_digests_;
  ZoneSurvey zones_;
  Inventory last_zones_;  // Only what `zones_` gave.
  // While no zone file is seen to change, the ZoneSettings() for which that holds.
  std::optional<Rows> zones_hold_for_;
  Instant zones_expire_at_;
  Instant zone_files_due_;
  FileDigests abbreviation_files_;
  Digests abbreviation_digests_;
  Path dictionaries_;
  bool sees_files_ = false;  // The server is known to read those that we watch.
  Packages packages_;        // As the last pass found them.
  std::filesystem::file_time_type time_of_packages_;
  FileDigests dictionary_files_;
  Digests dictionary_digests_;                            // As in the last inventory.
  std::map<int64_t, Database> databases_;                 // By OID.
  std::optional<std::map<int64_t, Instant>> enter_from_;  // Nothing before the first pass.
};

}  // namespace pgdiode
