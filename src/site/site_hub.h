#pragma once

#include "site/site_plan.h"

namespace pgdiode {

// The tables under [hub] that say who may log in, and as which roles they read. All of a site's hubs share
// them.
class SiteHubTables {
 public:
  explicit SiteHubTables(TomlFile& file);

  // Puts each way to log in back as `earlier` had it. Whoever needs one that `earlier` lacks has no login.
  void TakeWaysToLogIn(const SiteHubTables& earlier);

  // The plant's roles that people read that historian as, and that its mirrors must therefore admit.
  std::vector<std::string> RolesAt(const std::string& historian) const;
  // Gives a hub these tables, and each historian that has a live mirror and a role.
  void AddTo(SiteService& hub, const std::vector<SiteHistorian>& historians) const;
  SiteAccess Access() const;

 private:
  struct Table {
    std::string heading;  // In a hub's own file.
    std::string key;      // In the site file.
    ConfigValues values;
  };

  void Append(const Table& table, SiteService& hub) const;

  TomlFile& file_;
  std::vector<Table> mappings_;
  std::vector<Table> others_;
};

}  // namespace pgdiode
