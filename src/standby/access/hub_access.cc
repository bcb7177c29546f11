#include "standby/access/hub_access.h"

#include <fmt/ranges.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "base/crypto/sha256.h"

namespace pgdiode {
namespace {

Sha256::Value Hmac(ByteView key, std::string_view message) {
  Sha256::Value mac{};
  CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), AsBytes(message).data(), message.size(),
             mac.data(), nullptr) != nullptr);
  return mac;
}

std::string Base64(ByteView bytes) {
  Bytes text(2 * bytes.size() + 4);
  text.resize(EVP_EncodeBlock(text.data(), bytes.data(), static_cast<int>(bytes.size())));
  return std::string(AsText(text));
}

// RFC 5802, where the password is the key in hexadecimal. Iterations slow down the guessing of a password.
// Nobody can guess 256 random bits, so there is only one.
std::string ScramSecret(const Secret& key) {
  using std::string_literals::operator""s;
  const std::string salt = "pgdiode hub";
  const std::string password = fmt::format("{:02x}", fmt::join(key.bytes(), ""));
  const Sha256::Value salted = Hmac(AsBytes(password), salt + "\0\0\0\1"s);
  Sha256 stored_key;
  stored_key.Add(Hmac(salted, "Client Key"));
  return fmt::format("SCRAM-SHA-256$1:{}${}:{}", Base64(AsBytes(salt)), Base64(stored_key.value()),
                     Base64(Hmac(salted, "Server Key")));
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
    std::ranges::copy(ScramSecret(HubKeyOf(keys[i].secret)), access.keys[i].scram_secret.begin());
  }
  return access;
}

}  // namespace pgdiode
