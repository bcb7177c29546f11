#pragma once

#include <memory>

#include "base/crypto/secret.h"

namespace pgdiode {

// AES-256-GCM under one key, with a counter for a nonce. Never seal twice with one key and counter.
class Aead {
 public:
  static constexpr size_t kTagSize = 16;

  // All give the same bytes. The fastest is ipsec-mb on an x86-64 processor with AVX2, and otherwise OpenSSL.
  enum class Library { kFastest, kOpenSsl };
  explicit Aead(const Secret& key, Library library = Library::kFastest);

  // Spares the allocation of another.
  void Rekey(const Secret& key) { cipher_->SetKey(key); }

  // `sealed` is kTagSize longer than `plain`. `bound` is authenticated, but not encrypted or copied.
  void Seal(uint64_t counter, ByteView bound, ByteView plain, MutableBytes sealed);
  // On failure `plain` holds garbage.
  [[nodiscard]] bool Open(uint64_t counter, ByteView bound, ByteView sealed, MutableBytes plain);

  // One library's cipher, with its key.
  class Cipher {
   public:
    using Nonce = std::array<uint8_t, 12>;
    using Tag = std::array<uint8_t, kTagSize>;

    virtual ~Cipher() = default;
    virtual void SetKey(const Secret& key) = 0;
    virtual Tag Encrypt(const Nonce& nonce, ByteView bound, ByteView in, uint8_t* out) = 0;
    virtual bool Decrypt(const Nonce& nonce, ByteView bound, ByteView in, uint8_t* out, Tag tag) = 0;
  };

 private:
  std::unique_ptr<Cipher> cipher_;
};

}  // namespace pgdiode
