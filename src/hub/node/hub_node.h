#pragma once

#include "base/text/json.h"
#include "hub/node/hub_config.h"

namespace pgdiode {

inline constexpr const char* kHubOwner = "a hub";             // For ClaimDataDir().
inline constexpr const char* kCheckSqlCommand = "check-sql";  // For HubNode::CheckNothingLeftOut().

// A running hub. Its destructor stops it. Thread-safe.
class HubNode {
 public:
  virtual ~HubNode() = default;
  virtual Json Status() = 0;
  // Returns once the change is in force, and the sessions that it revokes have been told to end. If it fails,
  // it has only taken access away. The status shows a failure, also one to read the file, until a reload
  // succeeds.
  virtual Result<> Reload(const Path& config_file) = 0;
  // Fails if an SQL file or a person's setting is left out. A start only warns of that.
  virtual Result<> CheckNothingLeftOut() = 0;
  // Set if it cannot go on.
  virtual std::optional<Error> Fatal() = 0;
};

// Claims the data directory and serves the status. The database is made in the background.
Result<std::unique_ptr<HubNode>> StartHub(const HubConfig& config);

}  // namespace pgdiode
