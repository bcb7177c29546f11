// The key by which a hub and a mirror know each other. No I/O.
#pragma once

#include <string>
#include <vector>

#include "base/crypto/key_ring.h"
#include "base/result.h"
#include "pgext/shared/hub_login.h"

namespace pgdiode {

// A hub cannot work out the channel key from it, and so cannot fetch the database from a receiver.
inline Secret HubKeyOf(const Secret& channel_key) {
  return channel_key.Derive("pgdiode hub", AsBytes("key"));
}

Result<> CheckHubRoles(const std::vector<std::string>& roles);

// `roles` must have passed CheckHubRoles(). With no role, no key is accepted either.
HubAccess ChooseHubAccess(const KeyRing& channel_keys, const std::vector<std::string>& roles);

}  // namespace pgdiode
