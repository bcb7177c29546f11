#pragma once

#include <functional>
#include <set>
#include <string>

#include "standby/access/catalog.h"

namespace pgdiode {

// Roles and privileges that come from elsewhere than replay, for one postmaster whose replay has stopped for
// good. All the usual checks of roles apply to what it writes into the catalogs.
class RightsOverride {
 public:
  using Logins = std::set<std::pair<std::string, std::string>>;  // Each is a role and a database.
  // Ends the sessions of all others, and keeps them out.
  using AdmitOnly = std::function<Result<>(const Logins&)>;

  virtual ~RightsOverride() = default;

  // Call often. Returns whether the catalogs or logins() have changed.
  virtual Result<bool> Update(Connection& session, const Connect& connect, const AdmitOnly& admit_only) = 0;
  // Nobody else may log in.
  virtual const Logins& logins() const = 0;
};

// What makes a standby a server of the past: see docs/internals/restore.md.
struct PastInstance {
  std::string time;    // For SHOW pgdiode.past_time.
  WallTime clock;      // The same, for now().
  std::string ticket;  // If it has one, it admits hubs and nobody else: see pgext/shared/hub_login.h.
  // Readies the data directory for a start, in place of the checks of a mirror's files. Returns the
  // descriptor of that start's SnapshotOverlay.
  std::function<Result<int>()> lay_out_files;
  // Told of each limit that the WAL has demanded, since the next start's new pg_control will not say.
  std::function<void(const std::string& name, int64_t value)> note_limit;
  std::function<std::unique_ptr<RightsOverride>()> rights;  // For each start. Unset if it has no readers.
};

}  // namespace pgdiode
