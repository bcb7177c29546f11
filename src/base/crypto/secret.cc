#include "base/crypto/secret.h"

#include <openssl/crypto.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <sys/random.h>

#include <chrono>

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#endif

#include "base/result.h"

namespace pgdiode {
namespace {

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

// RFC 2104. These are OpenSSL's only calls for SHA-256 that do not allocate. libsodium's do not use the
// processor's instructions for it, and take five times as long.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
void Hmac(ByteView key, std::initializer_list<ByteView> parts, std::span<uint8_t, SHA256_DIGEST_LENGTH> mac) {
  std::array<uint8_t, SHA256_CBLOCK> pad{};
  std::array<uint8_t, SHA256_DIGEST_LENGTH> short_key{};
  if (key.size() > pad.size()) key = {SHA256(key.data(), key.size(), short_key.data()), short_key.size()};
  SHA256_CTX hash;
  const auto pass = [&](uint8_t mask, std::initializer_list<ByteView> input) {
    pad.fill(mask);
    for (size_t i = 0; i < key.size(); ++i) pad[i] ^= key[i];
    SHA256_Init(&hash);
    SHA256_Update(&hash, pad.data(), pad.size());
    for (const ByteView part : input) SHA256_Update(&hash, part.data(), part.size());
    SHA256_Final(mac.data(), &hash);
  };
  pass(0x36, parts);
  pass(0x5c, {mac});
  OPENSSL_cleanse(pad.data(), pad.size());
  OPENSSL_cleanse(&hash, sizeof hash);
}
#pragma GCC diagnostic pop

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
// long for each burst of packets. Even its HMAC calls malloc(), for which the link's thread must not wait.
Secret Secret::Derive(std::string_view purpose, ByteView salt) const {
  const auto hmac = [](ByteView key, std::initializer_list<ByteView> parts) {
    Secret mac;
    Hmac(key, parts, mac.bytes_);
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
