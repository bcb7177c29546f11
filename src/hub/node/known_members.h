// Keeps a directory's last answers in a hub's data directory, for a start at which it is down.
#pragma once

#include "hub/node/directory.h"
#include "hub/node/hub_config.h"

namespace pgdiode {

// Empty if the file is missing or damaged, or was written for another ldap.base or ldap.attribute.
DirectoryMembers RecallMembers(const HubConfig& config);
// If it cannot write the file, it removes the old one, which would let leavers in again.
Result<> KeepMembers(const HubConfig& config, const DirectoryMembers& members);

}  // namespace pgdiode
