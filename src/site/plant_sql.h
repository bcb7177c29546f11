// The SQL that readies a plant's server for a sender and for readers.
#pragma once

#include <optional>
#include <vector>

#include "primary/connection.h"

namespace pgdiode {

inline constexpr const char* kSenderRole = "pgdiode";

struct PlantGrants {
  std::string password;                // For the sender's role, if that is new.
  std::vector<std::string> databases;  // Readers may read these schemas in each of these.
  std::vector<std::string> schemas;
  std::vector<std::string> hub_roles;  // Readers whose passwords nobody knows, for a hub to read as.
  std::optional<int> slot_limit_gb;    // Unset: 50 GB, if there is no limit and no slot that it could harm.
};

std::string RandomPassword();

// As a script for psql. It holds the password's hash, and not the password.
Result<std::string> PlantScript(const PlantGrants& grants);
// Runs the same, as the superuser that `conninfo` names. A second run widens no right.
// Prints what stays closed to readers, and a hub's family for any tables of Ignition's.
Result<> ApplyPlantSql(const PlantGrants& grants, const std::string& conninfo);
// Fails unless a mirror would let a hub read as each of them.
Result<> CheckHubRoles(Connection& sql, const std::vector<std::string>& roles);

// The superuser's connection string, with the sender's role and password file in place of its credentials.
Result<std::string> SenderConninfo(const std::string& conninfo, const std::string& passfile);

}  // namespace pgdiode
