#include "base/crypto/secret.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <sys/random.h>

#include <chrono>

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#endif

#include "base/owned.h"
#include "base/result.h"

namespace pgdiode {
namespace {

const EVP_MAC_CTX* UnkeyedHmac() {
  static const EVP_MAC_CTX* const hmac = [] {
    const Owned<EVP_MAC, EVP_MAC_free> mac(EVP_MAC_fetch(nullptr, "HMAC", nullptr));
    EVP_MAC_CTX* context = EVP_MAC_CTX_new(mac.get());
    std::string digest = "SHA256";
    const std::array parameters = {OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
                                   OSSL_PARAM_construct_end()};
    CHECK(context && EVP_MAC_CTX_set_params(context, parameters.data()) == 1);
    return context;
  }();
  return hmac;
}

#ifdef __x86_64__
__attribute__((target("rdrnd"))) uint64_t ProcessorsNumber() {
  static const bool has_one = [] {
    unsigned eax = 0;
    unsigned ebx = 0;
    unsigned ecx = 0;
    unsigned edx = 0;
    return __get_cpuid(1, &eax, &ebx, &ecx, &edx) && (ecx & bit_RDRND);
  }();
  unsigned long long number = 0;  // NOLINT(google-runtime-int): the intrinsic's type
  return has_one && _rdrand64_step(&number) ? number : 0;
}
#else
uint64_t ProcessorsNumber() { return 0; }
#endif

}  // namespace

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

// RFC 5869 for one block. OpenSSL's own HKDF looks its parts up by name, and takes 12 us for it, which is too
// long for each burst of packets.
Secret Secret::Derive(std::string_view purpose, ByteView salt) const {
  const Owned<EVP_MAC_CTX, EVP_MAC_CTX_free> context(EVP_MAC_CTX_dup(UnkeyedHmac()));
  const auto hmac = [&](ByteView key, std::initializer_list<ByteView> parts) {
    CHECK(EVP_MAC_init(context.get(), key.data(), key.size(), nullptr) == 1);
    for (const ByteView part : parts) CHECK(EVP_MAC_update(context.get(), part.data(), part.size()) == 1);
    Secret mac;
    CHECK(EVP_MAC_final(context.get(), mac.bytes_.data(), nullptr, kSize) == 1);
    return mac;
  };
  const Secret extracted = hmac(salt.empty() ? Secret().bytes() : salt, {bytes()});
  return hmac(extracted.bytes(), {AsBytes(purpose), AsBytes("\x01")});
}

KeyId Secret::Tag() const { return ByteReader(Derive("pgdiode key tag", AsBytes("tag")).bytes()).U32(); }

void FillRandom(MutableBytes out) { CHECK(RAND_bytes(out.data(), static_cast<int>(out.size())) == 1); }

uint64_t RandomNumber() {
  std::array<uint8_t, 8> bytes{};
  FillRandom(bytes);
  return ByteReader(bytes).U64();
}

// A snapshot of the machine holds the kernel's generator too, which is seeded again only if the hypervisor
// tells it. No snapshot holds the processor's, or the nanosecond at which this is called.
uint64_t FreshNumber() {
  uint64_t number = 0;
  CHECK(getrandom(&number, sizeof number, 0) == sizeof number);
  return number ^ ProcessorsNumber() ^ std::chrono::system_clock::now().time_since_epoch().count();
}

}  // namespace pgdiode
