#include "base/crypto/key_ring.h"

namespace pgdiode {

KeyRing::KeyRing(const std::vector<Secret>& secrets) {
  shared_->keys.With([&](std::vector<Key>& keys) {
    for (const Secret& secret : secrets) keys.push_back({secret.Tag(), secret});
  });
}

std::vector<KeyId> KeyRing::tags() const {
  std::vector<KeyId> tags;
  for (const Key& key : keys()) tags.push_back(key.tag);
  return tags;
}

std::optional<Secret> KeyRing::Find(KeyId tag) const {
  return shared_->keys.With([&](const std::vector<Key>& keys) {
    const auto found = std::find_if(keys.begin(), keys.end(), [&](const Key& key) { return key.tag == tag; });
    return found == keys.end() ? std::nullopt : std::optional(found->secret);
  });
}

void KeyRing::Replace(const KeyRing& other) const {
  shared_->keys.Set(other.keys());
  ++shared_->version;
}

}  // namespace pgdiode
