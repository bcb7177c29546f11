// `pgdiode site run`: the one service of a corporate machine.
#pragma once

#include "site/site_plan.h"

namespace pgdiode {

// Where a machine keeps its part of the site, and which machine it is.
inline constexpr const char* kLastGood = "site.toml";  // In SiteOptions::state_dir.

struct SiteOptions {
  Path file = "/etc/pgdiode/site.toml";
  Path state_dir =
      "/var/lib/pgdiode/site";  // The programs' files, the last good site file and the control socket.
  std::string machine;          // As for FindThisMachine().
  bool force = false;           // Take the site file even if it undoes an earlier change.
};

// Runs this machine's programs until SIGINT or SIGTERM, and reads the site file again on SIGHUP or
// ReloadSite(). If the file has a mistake, the last good one stays in force, also across a restart.
Result<> RunSite(const SiteOptions& options);
// Makes the service's directory, if the service has not run yet.
Result<> MakeStateDir(const SiteOptions& options);
// What the service falls back on: its last good file, with the hubs' people of any later one that it has run.
Result<SitePlan> LastGoodPlan(const SiteOptions& options);
// These tell the service what its next start may run: `text` has been applied, or a machine
// has refused it.
Result<> NoteApplied(const SiteOptions& options, const std::string& text);
Result<> NoteRefused(const SiteOptions& options, const std::string& text);
// Whether the refused file `text` shuts anybody out of the hubs who is in the last good one. True if this
// machine has none.
bool RemovesSomebody(const SiteOptions& options, const std::string& text);
// Shuts them out on this machine, and takes nothing else from that file. It does nothing if the file has an
// old serial, or a slip may be why it lacks them.
Result<> TakeRemovals(const SiteOptions& options, const std::string& text);
// Has the running service read the file again. Succeeds once each of its programs has confirmed that.
Result<> ReloadSite(const SiteOptions& options);
// Has the running service do TryServices(), since only it knows what its sandbox allows and which machine it
// is.
Result<> TryInService(const SiteOptions& options, const SitePlan& plan, const std::string& machine);
// Has the running service and its programs go on with the pgdiode that is now installed. Mirrors restart in
// their turn, and balancers keep running.
Result<> RestartSite(const SiteOptions& options);

}  // namespace pgdiode
