#include "base/crypto/secret.h"

#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/rand.h>

#include "base/owned.h"
#include "base/result.h"

namespace pgdiode {

Secret::Secret(ByteView bytes) {
  CHECK(bytes.size() == kSize);
  std::copy(bytes.begin(), bytes.end(), bytes_.begin());
}

Secret Secret::Random() {
  Secret secret;
  FillRandom(secret.bytes_);
  return secret;
}

Secret::~Secret() { OPENSSL_cleanse(bytes_.data(), bytes_.size()); }

Secret Secret::Derive(std::string_view purpose, ByteView salt) const {
  const Owned<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr));
  EVP_PKEY_CTX* hkdf = context.get();
  Secret derived;
  size_t size = kSize;
  CHECK(EVP_PKEY_derive_init(hkdf) == 1 && EVP_PKEY_CTX_set_hkdf_md(hkdf, EVP_sha256()) == 1 &&
        EVP_PKEY_CTX_set1_hkdf_key(hkdf, bytes_.data(), kSize) == 1 &&
        EVP_PKEY_CTX_set1_hkdf_salt(hkdf, salt.data(), static_cast<int>(salt.size())) == 1 &&
        EVP_PKEY_CTX_add1_hkdf_info(hkdf, AsBytes(purpose).data(), static_cast<int>(purpose.size())) == 1 &&
        EVP_PKEY_derive(hkdf, derived.bytes_.data(), &size) == 1);
  return derived;
}

KeyId Secret::Tag() const { return ByteReader(Derive("pgdiode key tag", AsBytes("tag")).bytes()).U32(); }

void FillRandom(MutableBytes out) { CHECK(RAND_bytes(out.data(), static_cast<int>(out.size())) == 1); }

uint64_t RandomNumber() {
  std::array<uint8_t, 8> bytes{};
  FillRandom(bytes);
  return ByteReader(bytes).U64();
}

}  // namespace pgdiode
