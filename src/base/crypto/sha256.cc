#include "base/crypto/sha256.h"

#include "base/result.h"

namespace pgdiode {

Sha256::Sha256() {
  // With EVP_sha256(), OpenSSL would look the algorithm up by name each time.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  CHECK(EVP_DigestInit_ex(context_.get(), algorithm, nullptr) == 1);
}

Sha256::Sha256(const Sha256& other) { CHECK(EVP_MD_CTX_copy_ex(context_.get(), other.context_.get()) == 1); }

void Sha256::Add(ByteView bytes) { CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1); }

Sha256::Value Sha256::value() const {
  const Sha256 copy(*this);
  Value value{};
  CHECK(EVP_DigestFinal_ex(copy.context_.get(), value.data(), nullptr) == 1);
  return value;
}

}  // namespace pgdiode
