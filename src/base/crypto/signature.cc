#include "base/crypto/signature.h"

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

using OwnedKey = Owned<EVP_PKEY, EVP_PKEY_free>;
using Context = Owned<EVP_MD_CTX, EVP_MD_CTX_free>;

// Setting a context up makes OpenSSL search for the algorithm, which adds half to the cost of a signature. So
// each key has one ready, and each use takes a copy.
Context Prepare(const OwnedKey& key, decltype(EVP_DigestSignInit) set_up) {
  Context context(EVP_MD_CTX_new());
  CHECK(key && set_up(context.get(), nullptr, nullptr, nullptr, key.get()) == 1);
  return context;
}

Context CopyOf(const EVP_MD_CTX& prepared) {
  Context context(EVP_MD_CTX_new());
  CHECK(EVP_MD_CTX_copy_ex(context.get(), &prepared) == 1);
  return context;
}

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
  std::vector<Loaded> all;
  for (const Key& key : keys) {
    const OwnedKey loaded(
        EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, key.key.data(), key.key.size()));
    all.push_back({key, IdOf(key.key), Prepare(loaded, EVP_DigestVerifyInit)});
  }
  shared_->keys.Set(std::move(all));
}

KeyId Verifier::ClaimedKey(ByteView signed_bytes) {
  return signed_bytes.size() < kSignatureSize ? 0 : ByteReader(signed_bytes.last(kSignatureSize)).U32();
}

std::optional<Verifier::Loaded> Verifier::FindLoaded(KeyId id) const {
  return shared_->keys.With([&](const std::vector<Loaded>& keys) {
    const auto found =
        std::find_if(keys.begin(), keys.end(), [&](const Loaded& key) { return key.id == id; });
    return found == keys.end() ? std::nullopt : std::optional(*found);
  });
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
  const Context context = CopyOf(*key->prepared);
  if (EVP_DigestVerify(context.get(), signed_bytes.last(kEd25519Size).data(), kEd25519Size, hash.data(),
                       hash.size()) != 1) {
    return Verdict::kForged;
  }
  return key->revoked_at && (!extent || *extent > *key->revoked_at) ? Verdict::kRevoked : Verdict::kGood;
}

Signer::Key Signer::Load(const Secret& secret) {
  const OwnedKey loaded(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, secret.bytes().data(), Secret::kSize));
  Key key{Prepare(loaded, EVP_DigestSignInit)};
  size_t size = key.public_key.size();
  CHECK(EVP_PKEY_get_raw_public_key(loaded.get(), key.public_key.data(), &size) == 1);
  key.id = IdOf(key.public_key);
  return key;
}

Signer::Signer(const std::string& historian, const Secret& key, const std::vector<Verifier::Key>& others)
    : key_(std::make_shared<Guarded<Key>>(Load(key))), verifier_(historian, With(others, public_key())) {}

void Signer::Sign(std::string_view purpose, Bytes& message) const {
  const Key key = key_->Get();
  const auto hash = Prehash(purpose, verifier_.historian(), message);
  std::array<uint8_t, kEd25519Size> signature{};
  size_t size = signature.size();
  const Context context = CopyOf(*key.prepared);
  CHECK(EVP_DigestSign(context.get(), signature.data(), &size, hash.data(), hash.size()) == 1);
  ByteWriter(message).U32(key.id);
  ByteWriter(message).Raw(signature);
}

void Signer::Replace(const Signer& other) const {
  verifier_.Replace(other.verifier_);  // First, so that nothing is signed that it cannot check.
  key_->Set(other.key_->Get());
}

}  // namespace pgdiode
