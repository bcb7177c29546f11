// Ed25519 over a SHA-256 of the purpose, the historian's name and the message. Both classes are thread-safe,
// and their copies are views of one set of keys, so a change of the key file reaches all that hold one.
#pragma once

#include <compare>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/crypto/secret.h"
#include "base/crypto/sha256.h"
#include "base/thread.h"

namespace pgdiode {

constexpr size_t kSignatureSize = sizeof(KeyId) + 64;  // It begins by naming its key.
using PublicKey = std::array<uint8_t, 32>;

KeyId IdOf(const PublicKey& key);

// How far into a plant's past something reaches. A cluster's identifier begins with the time of its making,
// so a later cluster comes after all the WAL of an earlier one.
struct Extent {
  uint64_t system_id = 0;
  uint64_t lsn = 0;

  auto operator<=>(const Extent&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
};

class Verifier {
 public:
  struct Key {
    PublicKey key{};
    std::optional<Extent> revoked_at;    // From then on, it vouches only for what reaches no further.
    std::optional<Extent> abandoned_at;  // A history that the plant had left by then went this much further.
  };
  enum class Verdict { kGood, kForged, kUnknownKey, kRevoked };

  Verifier(std::string historian, const std::vector<Key>& keys);
  Verifier(std::string historian, const PublicKey& key) : Verifier(std::move(historian), {Key{key}}) {}

  // Whether `signed_bytes` is a message followed by the plant's signature of it. A message with no `extent`
  // speaks of the present, which no revoked key may.
  Verdict Judge(std::string_view purpose, ByteView signed_bytes, std::optional<Extent> extent = {}) const;
  [[nodiscard]] bool Verify(std::string_view purpose, ByteView signed_bytes,
                            std::optional<Extent> extent = {}) const {
    return Judge(purpose, signed_bytes, extent) == Verdict::kGood;
  }
  // The key that `signed_bytes` names, which proves nothing until it is verified.
  static KeyId ClaimedKey(ByteView signed_bytes);

  // Views of the same keys for frames that were checked as they came. In the first, a revoked key also
  // vouches for an abandoned history. In the second, for all that it signed, unless it vouches for nothing.
  Verifier OfThePast() const;
  Verifier OfWhatWasTaken() const;

  const std::string& historian() const { return historian_; }
  std::optional<Key> Find(KeyId id) const;

  // The last key that it lacked, or whose frame came too late for its revocation, since the previous call.
  std::optional<KeyId> TakeStranger() const;

  void Replace(const Verifier& other) const;

 private:
  struct Loaded : Key {
    KeyId id;
  };

  struct Shared {
    Guarded<std::vector<Loaded>> keys;
    Guarded<std::optional<KeyId>> stranger;
  };

  std::optional<Loaded> FindLoaded(KeyId id) const;

  enum class Subject { kNew, kPast, kTaken };

  Subject subject_ = Subject::kNew;
  std::string historian_;
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

class Signer {
 public:
  // `others` are the plant's keys, the oldest first. Frames of earlier ones may still lie in its spool.
  Signer(const std::string& historian, const Secret& key, const std::vector<Verifier::Key>& others = {});

  // Appends the signature to `message`.
  void Sign(std::string_view purpose, Bytes& message) const;

  PublicKey public_key() const { return key_->Get().public_key; }
  Verifier verifier() const { return verifier_; }
  // Those of the keys that it has signed with, the oldest first. The last is the one in use.
  std::vector<KeyId> ids() const {
    return key_->With([](const Key& key) { return key.ids; });
  }

  void Replace(const Signer& other) const;

 private:
  struct Key {
    Secret secret;
    PublicKey public_key{};
    std::vector<KeyId> ids;
  };

  static Key Load(const Secret& secret, const std::vector<Verifier::Key>& others);

  std::shared_ptr<Guarded<Key>> key_;
  Verifier verifier_;
};

}  // namespace pgdiode
