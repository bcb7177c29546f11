#include "base/crypto/aead.h"

#include <boost/endian/conversion.hpp>

#include "base/result.h"

namespace pgdiode {

Aead::Aead(const Secret& key) {
  CHECK(EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, key.bytes().data(), nullptr, 1) == 1);
}

void Aead::Transform(uint64_t counter, bool encrypt, ByteView bound, ByteView in, uint8_t* out) {
  std::array<uint8_t, 12> nonce{};
  boost::endian::store_big_u64(&nonce[4], counter);
  int size = 0;
  CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), encrypt) == 1);
  CHECK(EVP_CipherUpdate(context_.get(), nullptr, &size, bound.data(), static_cast<int>(bound.size())) == 1);
  if (in.empty()) return;
  CHECK(EVP_CipherUpdate(context_.get(), out, &size, in.data(), static_cast<int>(in.size())) == 1);
}

void Aead::Seal(uint64_t counter, ByteView bound, ByteView plain, MutableBytes sealed) {
  CHECK(sealed.size() == plain.size() + kTagSize);
  Transform(counter, true, bound, plain, sealed.data());
  uint8_t* tag = sealed.last(kTagSize).data();
  int size = 0;
  CHECK(EVP_CipherFinal_ex(context_.get(), tag, &size) == 1);
  CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, kTagSize, tag) == 1);
}

bool Aead::Open(uint64_t counter, ByteView bound, ByteView sealed, MutableBytes plain) {
  CHECK(sealed.size() == plain.size() + kTagSize);
  Transform(counter, false, bound, sealed.first(plain.size()), plain.data());
  std::array<uint8_t, kTagSize> tag{};
  ByteReader(sealed.last(kTagSize)).Into(tag);
  int size = 0;
  CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, kTagSize, tag.data()) == 1);
  return EVP_CipherFinal_ex(context_.get(), tag.data(), &size) == 1;
}

}  // namespace pgdiode
