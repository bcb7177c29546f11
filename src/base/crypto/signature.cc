#include "base/crypto/signature.h"

#include <sodium.h>

#include "base/result.h"

namespace pgdiode {
namespace {

// Ed25519 would run SHA-512 over a message, twice to sign it. SHA-256 has its own instructions.
Sha256::Value Prehash(std::string_view purpose, std::string_view historian, ByteView message) {
  Bytes context;
  ByteWriter writer(context);
  writer.Text(purpose);
  writer.Text(historian);
  Sha256 hash;
  hash.Add(context);
  hash.Add(message);
  return hash.value();
}

constexpr size_t kEd25519Size = kSignatureSize - sizeof(KeyId);

static_assert(kEd25519Size == crypto_sign_ed25519_BYTES);

// libsodium takes half as long as OpenSSL 3.0, both to sign and to verify.
void StartSodium() {
  static const int started = sodium_init();
  CHECK(started >= 0);
}

// A secret key as libsodium wants it: the seed, and then the public key.
struct KeyPair {
  std::array<uint8_t, crypto_sign_ed25519_SECRETKEYBYTES> bytes{};

  KeyPair() = default;
  KeyPair(const KeyPair&) = delete;
  KeyPair& operator=(const KeyPair&) = delete;
  ~KeyPair() { sodium_memzero(bytes.data(), bytes.size()); }
};

std::vector<Verifier::Key> With(std::vector<Verifier::Key> keys, const PublicKey& key) {
  keys.push_back({key});
  return keys;
}

}  // namespace

KeyId IdOf(const PublicKey& key) {
  Sha256 hash;
  hash.Add(key);
  return ByteReader(hash.value()).U32();
}

Verifier::Verifier(std::string historian, const std::vector<Key>& keys) : historian_(std::move(historian)) {
  StartSodium();
  std::vector<Loaded> all;
  all.reserve(keys.size());
  for (const Key& key : keys) all.push_back({key, IdOf(key.key)});
  shared_->keys.Set(std::move(all));
}

KeyId Verifier::ClaimedKey(ByteView signed_bytes) {
  return signed_bytes.size() < kSignatureSize ? 0 : ByteReader(signed_bytes.last(kSignatureSize)).U32();
}

std::optional<Verifier::Loaded> Verifier::FindLoaded(KeyId id) const {
  std::optional<Loaded> key = shared_->keys.With([&](const std::vector<Loaded>& keys) {
    const auto found =
        std::find_if(keys.begin(), keys.end(), [&](const Loaded& each) { return each.id == id; });
    return found == keys.end() ? std::nullopt : std::optional(*found);
  });
  if (!key || !key->revoked_at || key->revoked_at->lsn == 0) return key;
  if (subject_ == Subject::kPast) key->revoked_at = std::max(key->revoked_at, key->abandoned_at);
  if (subject_ == Subject::kTaken) key->revoked_at = Extent{UINT64_MAX, UINT64_MAX};
  return key;
}

Verifier Verifier::OfThePast() const {
  Verifier view = *this;
  view.subject_ = Subject::kPast;
  return view;
}

Verifier Verifier::OfWhatWasTaken() const {
  Verifier view = *this;
  view.subject_ = Subject::kTaken;
  return view;
}

std::optional<Verifier::Key> Verifier::Find(KeyId id) const { return FindLoaded(id); }

std::optional<KeyId> Verifier::TakeStranger() const {
  return shared_->stranger.With([](std::optional<KeyId>& id) { return std::exchange(id, std::nullopt); });
}

void Verifier::Replace(const Verifier& other) const { shared_->keys.Set(other.shared_->keys.Get()); }

Verifier::Verdict Verifier::Judge(std::string_view purpose, ByteView signed_bytes,
                                  std::optional<Extent> extent) const {
  if (signed_bytes.size() < kSignatureSize) return Verdict::kForged;
  const auto key = FindLoaded(ClaimedKey(signed_bytes));
  if (!key) {
    shared_->stranger.Set(ClaimedKey(signed_bytes));
    return Verdict::kUnknownKey;
  }
  const auto hash = Prehash(purpose, historian_, signed_bytes.first(signed_bytes.size() - kSignatureSize));
  if (crypto_sign_ed25519_verify_detached(signed_bytes.last(kEd25519Size).data(), hash.data(), hash.size(),
                                          key->key.data()) != 0) {
    return Verdict::kForged;
  }
  if (!key->revoked_at || (extent && *extent <= *key->revoked_at)) return Verdict::kGood;
  if (extent) shared_->stranger.Set(key->id);
  return Verdict::kRevoked;
}

Signer::Key Signer::Load(const Secret& secret, const std::vector<Verifier::Key>& others) {
  StartSodium();
  Key key{secret};
  KeyPair pair;
  CHECK(crypto_sign_ed25519_seed_keypair(key.public_key.data(), pair.bytes.data(), secret.bytes().data()) ==
        0);
  for (const Verifier::Key& other : others) {
    if (other.key == key.public_key) break;
    key.ids.push_back(IdOf(other.key));
  }
  key.ids.push_back(IdOf(key.public_key));
  return key;
}

Signer::Signer(const std::string& historian, const Secret& key, const std::vector<Verifier::Key>& others)
    : key_(std::make_shared<Guarded<Key>>(Load(key, others))),
      verifier_(historian, With(others, public_key())) {}

void Signer::Sign(std::string_view purpose, Bytes& message) const {
  const Key key = key_->Get();
  const auto hash = Prehash(purpose, verifier_.historian(), message);
  std::array<uint8_t, kEd25519Size> signature{};
  KeyPair pair;
  std::ranges::copy(key.public_key, std::ranges::copy(key.secret.bytes(), pair.bytes.begin()).out);
  CHECK(crypto_sign_ed25519_detached(signature.data(), nullptr, hash.data(), hash.size(),
                                     pair.bytes.data()) == 0);
  ByteWriter(message).U32(key.ids.back());
  ByteWriter(message).Raw(signature);
}

void Signer::Replace(const Signer& other) const {
  verifier_.Replace(other.verifier_);  // First, so that nothing is signed that it cannot check.
  key_->Set(other.key_->Get());
}

}  // namespace pgdiode
