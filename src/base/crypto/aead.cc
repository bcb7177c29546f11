#include "base/crypto/aead.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <boost/endian/conversion.hpp>

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#endif

#include "base/owned.h"
#include "base/result.h"

namespace pgdiode {
namespace {

class OpenSslCipher final : public Aead::Cipher {
 public:
  OpenSslCipher() {
    CHECK(EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, nullptr, nullptr, 1) == 1);
  }

  void SetKey(const Secret& key) override {
    CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, key.bytes().data(), nullptr, 1) == 1);
  }

  Tag Encrypt(const Nonce& nonce, ByteView bound, ByteView in, uint8_t* out) override {
    Transform(nonce, true, bound, in, out);
    Tag tag{};
    int size = 0;
    CHECK(EVP_CipherFinal_ex(context_.get(), tag.data(), &size) == 1);
    CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, tag.size(), tag.data()) == 1);
    return tag;
  }

  bool Decrypt(const Nonce& nonce, ByteView bound, ByteView in, uint8_t* out, Tag tag) override {
    Transform(nonce, false, bound, in, out);
    int size = 0;
    CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, tag.size(), tag.data()) == 1);
    return EVP_CipherFinal_ex(context_.get(), tag.data(), &size) == 1;
  }

 private:
  void Transform(const Nonce& nonce, bool encrypt, ByteView bound, ByteView in, uint8_t* out) {
    int size = 0;
    CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), encrypt) == 1);
    CHECK(EVP_CipherUpdate(context_.get(), nullptr, &size, bound.data(), static_cast<int>(bound.size())) ==
          1);
    if (in.empty()) return;
    CHECK(EVP_CipherUpdate(context_.get(), out, &size, in.data(), static_cast<int>(in.size())) == 1);
  }

  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

#ifdef __x86_64__
// OpenSSL 3.0 does not use VAES, and spends as long on setting up for a packet as this does on all of it.
class IpsecMbCipher final : public Aead::Cipher {
 public:
  // The library's functions for this processor. Null if it lacks AVX2, or they fail their own test.
  static const IMB_MGR* Functions() {
    static const IMB_MGR* const functions = []() -> IMB_MGR* {
      constexpr uint64_t kNeeded = IMB_CPUFLAGS_AVX2;
      __builtin_cpu_init();
      if (!__builtin_cpu_supports("avx2")) return nullptr;
      IMB_MGR* manager = alloc_mb_mgr(0);
      if (manager && (manager->features & kNeeded) == kNeeded) {
        init_mb_mgr_auto(manager, nullptr);
        if (manager->features & IMB_FEATURE_SELF_TEST_PASS) return manager;
      }
      free_mb_mgr(manager);
      return nullptr;
    }();
    return functions;
  }

  IpsecMbCipher() = default;
  IpsecMbCipher(const IpsecMbCipher&) = delete;
  IpsecMbCipher& operator=(const IpsecMbCipher&) = delete;
  ~IpsecMbCipher() override {
    OPENSSL_cleanse(&key_, sizeof key_);
    OPENSSL_cleanse(&state_, sizeof state_);
  }

  void SetKey(const Secret& key) override { IMB_AES256_GCM_PRE(Functions(), key.bytes().data(), &key_); }

  Tag Encrypt(const Nonce& nonce, ByteView bound, ByteView in, uint8_t* out) override {
    return Transform(Functions()->gcm256_enc, nonce, bound, in, out);
  }

  bool Decrypt(const Nonce& nonce, ByteView bound, ByteView in, uint8_t* out, Tag tag) override {
    const Tag right = Transform(Functions()->gcm256_dec, nonce, bound, in, out);
    return CRYPTO_memcmp(right.data(), tag.data(), tag.size()) == 0;
  }

 private:
  Tag Transform(aes_gcm_enc_dec_t run, const Nonce& nonce, ByteView bound, ByteView in, uint8_t* out) {
    Tag tag{};
    run(&key_, &state_, out, in.data(), in.size(), nonce.data(), bound.data(), bound.size(), tag.data(),
        tag.size());
    CHECK(tag != Tag{});  // It refuses bad arguments by doing nothing.
    return tag;
  }

  alignas(64) gcm_key_data key_{};
  gcm_context_data state_{};
};
#endif

std::unique_ptr<Aead::Cipher> MakeCipher([[maybe_unused]] Aead::Library library) {
#ifdef __x86_64__
  if (library == Aead::Library::kFastest && IpsecMbCipher::Functions())
    return std::make_unique<IpsecMbCipher>();
#endif
  return std::make_unique<OpenSslCipher>();
}

Aead::Cipher::Nonce NonceOf(uint64_t counter) {
  Aead::Cipher::Nonce nonce{};
  boost::endian::store_big_u64(&nonce[4], counter);
  return nonce;
}

}  // namespace

Aead::Aead(const Secret& key, Library library) : cipher_(MakeCipher(library)) { Rekey(key); }

void Aead::Seal(uint64_t counter, ByteView bound, ByteView plain, MutableBytes sealed) {
  CHECK(sealed.size() == plain.size() + kTagSize);
  std::ranges::copy(cipher_->Encrypt(NonceOf(counter), bound, plain, sealed.data()),
                    sealed.last(kTagSize).begin());
}

bool Aead::Open(uint64_t counter, ByteView bound, ByteView sealed, MutableBytes plain) {
  CHECK(sealed.size() == plain.size() + kTagSize);
  Cipher::Tag tag{};
  ByteReader(sealed.last(kTagSize)).Into(tag);
  return cipher_->Decrypt(NonceOf(counter), bound, sealed.first(plain.size()), plain.data(), tag);
}

}  // namespace pgdiode
