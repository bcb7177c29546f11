#pragma once

#include <functional>

#include "primary/connection.h"
#include "standby/access/data_directory.h"
#include "standby/readers/shadows.h"

namespace pgdiode {

// Gives one postmaster the plant's settings and time zones, which it starts without, and sees that it keeps
// them.
class Adopter {
 public:
  // `reload` returns once every new session would get what the files hold now. `root` must be the
  // server's own by the time that there is a session. If it `keeps_removed`, those settings keep their
  // values.
  Adopter(const DataDirectory& directory, const RootDirectory& root, bool keeps_removed,
          std::function<Result<>()> reload, std::function<Result<Connection>()> connect);

  // Afterwards new sessions have the inventory's settings, unless there is an objection. Queries fail if
  // their tables have a collation of one of `unlike_providers`.
  // The postmaster keeps `locales` in memory from then on.
  Result<> Adopt(const Inventory& inventory, std::set<std::string> unlike_providers,
                 const std::set<std::string>& locales, Connection& session);
  // Follows changes to this machine's files. Call it often. Yields why the server can take no reload, if so:
  // it then keeps old settings.
  Result<std::optional<std::string>> Tend(Connection& session);

  const std::optional<Error>& objection() const { return objection_; }
  std::optional<std::string> warning() const;
  // Whether the postmaster has cached a time zone's old rules, which only a restart cures.
  bool stale_zone() const { return stale_zone_; }
  // Whether it cannot load a locale that was installed after it had looked, since glibc looks only once.
  bool stale_locales() const { return stale_locales_; }
  // Custom settings that the plant has no more. A reload leaves them empty, so unless they are kept, the
  // library in the standby makes them NULL until a restart.
  const std::set<std::string>& removed() const { return removed_; }

 private:
  // Returns whether the postmaster has taken every setting.
  Result<bool> Reload();
  Result<> CompareFormats(Connection& session);
  void NoteLocalesHeld();
  Result<> Shade(Connection& session);
  Result<std::optional<Error>> ReadBack(const Shadows::Choice& choice, Connection& session);

  const DataDirectory& directory_;
  const RootDirectory& root_;
  const bool keeps_removed_;
  const std::function<Result<>()> reload_;
  const std::function<Result<Connection>()> connect_;
  std::optional<SettingValues> adopted_;  // If the server has taken all that it had to.
  SettingValues custom_;                  // With their last values.
  std::set<std::string> removed_;
  std::set<std::string> unlike_providers_;
  std::vector<std::string> unlike_formats_;  // Keys of Inventory::format_digests.
  std::optional<Inventory> inventory_;
  std::optional<Shadows> shadows_;
  std::optional<Shadows::Choice> shaded_;    // If the server has been seen to read them.
  std::map<std::string, std::string> sets_;  // The files of abbreviations at the last reload.
  std::optional<Error> unshaded_;            // Why it does not.
  bool has_zones_ = false;                   // The postmaster may have cached some.
  Instant due_;
  Instant files_due_;       // When the server is next asked whether it can read its configuration.
  uint64_t made_good_ = 0;  // How many of the postmaster's failures have been followed by a reload.
  std::optional<Error> older_release_;
  std::optional<Error> objection_;
  bool stale_zone_ = false;
  std::optional<size_t> first_locales_;  // How many it was given at first. Another start would fare alike.
  bool stale_locales_ = false;
};

}  // namespace pgdiode
