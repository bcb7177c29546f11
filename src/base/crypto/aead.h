#pragma once

#include <openssl/evp.h>

#include "base/crypto/secret.h"
#include "base/owned.h"

namespace pgdiode {

// AES-256-GCM under one key, with a counter for a nonce. Never seal twice with one key and counter.
class Aead {
 public:
  static constexpr size_t kTagSize = 16;

  explicit Aead(const Secret& key);

  // `sealed` is kTagSize longer than `plain`. `bound` is authenticated, but not encrypted or copied.
  void Seal(uint64_t counter, ByteView bound, ByteView plain, MutableBytes sealed);
  // On failure `plain` holds garbage.
  [[nodiscard]] bool Open(uint64_t counter, ByteView bound, ByteView sealed, MutableBytes plain);

 private:
  void Transform(uint64_t counter, bool encrypt, ByteView bound, ByteView in, uint8_t* out);

  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

}  // namespace pgdiode
