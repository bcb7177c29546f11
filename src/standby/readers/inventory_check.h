#pragma once

#include "instance/restart_cause.h"
#include "standby/access/login_probe.h"
#include "standby/process/c_library.h"
#include "standby/readers/adopter.h"

namespace pgdiode {

// Holds one postmaster against the plant's inventory: its collations, preloaded libraries and settings.
class InventoryCheck {
 public:
  struct Libraries {
    std::vector<std::string> loaded;
    std::set<std::string> unloadable;  // They stopped an earlier start.
  };

  // `libc` was asked for its version before the postmaster started.
  InventoryCheck(int major_version, bool audit, CLibrary libc, Libraries preloaded, Adopter& adopter)
      : major_version_(major_version),
        audit_(audit),
        libc_(std::move(libc)),
        preloaded_(std::move(preloaded)),
        adopter_(adopter) {}

  // Call it often, with a new object for every change.
  Result<> Check(const std::shared_ptr<const Inventory>& inventory, Connection& session);
  // Notices another version of the C library in the server's root, whose locales new sessions would load.
  // Call it before Check(), and then about once a second.
  void WatchCLibrary(const RootDirectory& servers_root);

  // The last inventory that it has acted on.
  const std::shared_ptr<const Inventory>& checked() const { return checked_; }
  // Why this machine would answer otherwise than the plant, in every database.
  const std::optional<Error>& objection() const { return objection_; }
  std::vector<RestartCause> RestartCauses() const;
  // Whether the plant has changed in a way that needs a restart. Until its turn, the standby then answers as
  // the plant did before. An audit mirror's restart may be hours away, so it refuses what it cannot answer
  // instead.
  bool holds_replay() const;
  // Fills in what concerns single databases, once Check() has succeeded.
  void Describe(LoginProbe::Orders& orders) const;

 private:
  Result<std::set<std::string>> InstalledLocales(const Inventory& inventory);
  Result<> CheckLibraries(const Inventory& inventory, Connection& session);

  const int major_version_;
  const bool audit_;
  const CLibrary libc_;
  std::string libc_version_;
  std::optional<std::filesystem::file_time_type> getconf_time_;  // When the version was last compared.
  bool libc_replaced_ = false;
  bool lacks_locale_ = false;
  Libraries preloaded_;
  Adopter& adopter_;
  std::set<std::string> absent_;   // Unloadable libraries that no start has tried.
  std::set<std::string> awaited_;  // Libraries that are installed, for the next start to try.
  std::set<std::string> dormant_;  // Extensions that the plant has been seen to have without their library.
  std::shared_ptr<const Inventory> checked_;
  uint64_t inventories_ = 0;
  std::optional<Error> objection_;
  std::map<int64_t, Error> unfit_;  // Databases, by OID.
  Instant next_check_;
};

}  // namespace pgdiode
