#pragma once

#include <openssl/evp.h>

#include <array>

#include "base/bytes.h"
#include "base/owned.h"

namespace pgdiode {

// A running hash that can be copied, and read without ending it.
class Sha256 {
 public:
  using Value = std::array<uint8_t, 32>;

  Sha256();
  Sha256(const Sha256& other);
  Sha256(Sha256&&) = default;
  Sha256& operator=(Sha256&&) = default;

  void Add(ByteView bytes);
  Value value() const;

 private:
  Owned<EVP_MD_CTX, EVP_MD_CTX_free> context_{EVP_MD_CTX_new()};
};

}  // namespace pgdiode
