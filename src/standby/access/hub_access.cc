#include "standby/access/hub_access.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/crypto/scram.h"

namespace pgdiode {
namespace {

// The password is the key in hexadecimal. Iterations slow down the guessing of a password. Nobody can guess
// 256 random bits, so there is only one.
std::string ScramSecretOf(const Secret& key) {
  return ScramSecret(fmt::format("{:02x}", fmt::join(key.bytes(), "")), AsBytes("pgdiode hub"), 1);
}

}  // namespace

Result<> CheckHubRoles(const std::vector<std::string>& roles) {
  if (roles.size() > HubAccess::kMostRoles)
    return Fail(fmt::format("it lists over {} roles", HubAccess::kMostRoles), "let people share a few roles");
  for (const std::string& role : roles) {
    if (role.empty() || role.size() > 63 || role.find('\0') != std::string::npos)
      return Fail(fmt::format("\"{}\" cannot be a role's name", role), "a name has 1 to 63 bytes");
  }
  return {};
}

HubAccess ChooseHubAccess(const KeyRing& channel_keys, const std::vector<std::string>& roles) {
  CHECK(CheckHubRoles(roles));
  HubAccess access{};
  if (roles.empty()) return access;
  for (size_t i = 0; i < roles.size(); ++i) std::ranges::copy(roles[i], access.roles[i].begin());
  const std::vector<KeyRing::Key> keys = channel_keys.keys();  // The newest first.
  for (size_t i = 0; i < std::min(keys.size(), access.keys.size()); ++i) {
    access.keys[i].id = keys[i].tag;
    std::ranges::copy(ScramSecretOf(HubKeyOf(keys[i].secret)), access.keys[i].scram_secret.begin());
  }
  return access;
}

}  // namespace pgdiode
