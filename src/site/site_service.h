// `pgdiode site run`: the one service of a corporate machine.
#pragma once

#include "base/disk.h"

namespace pgdiode {

// Where a machine keeps its part of the site, and which machine it is.
struct SiteOptions {
  Path file = "/etc/pgdiode/site.toml";
  Path state_dir =
      "/var/lib/pgdiode/site";  // The programs' files, the last good site file and the control socket.
  std::string machine;          // As for FindThisMachine().
};

// Runs this machine's programs until SIGINT or SIGTERM, and reads the site file again on SIGHUP or
// ReloadSite(). If the file has a mistake, the last good one stays in force, also across a restart.
Result<> RunSite(const SiteOptions& options);
// Has the running service read the file again, and returns the outcome.
Result<> ReloadSite(const SiteOptions& options);

}  // namespace pgdiode
