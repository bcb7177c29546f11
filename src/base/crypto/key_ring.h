#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/crypto/secret.h"
#include "base/thread.h"

namespace pgdiode {

// The shared keys of one purpose that are in force. Copies are views of one ring, so a change of the key file
// reaches all that hold one. Thread-safe.
class KeyRing {
 public:
  struct Key {
    KeyId tag;
    Secret secret;
  };

  KeyRing(const Secret& only) : KeyRing(std::vector{only}) {}  // NOLINT(google-explicit-constructor)
  // The preferred one first. There may be none.
  explicit KeyRing(const std::vector<Secret>& secrets);

  std::vector<Key> keys() const { return shared_->keys.Get(); }
  std::vector<KeyId> tags() const;
  std::optional<Secret> Find(KeyId tag) const;
  // Grows with each Replace(). It is cheap enough to ask for every packet.
  uint64_t version() const { return shared_->version; }

  void Replace(const KeyRing& other) const;

 private:
  struct Shared {
    Guarded<std::vector<Key>> keys;
    std::atomic<uint64_t> version = 1;
  };

  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace pgdiode
