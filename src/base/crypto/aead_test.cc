#include "base/crypto/aead.h"

#include <gtest/gtest.h>
#include <openssl/hmac.h>

#include <boost/algorithm/hex.hpp>
#include <numeric>

namespace pgdiode {
namespace {

// Test cases 13 and 14 of McGrew and Viega's GCM specification: a key, a nonce and a text of zeros.
TEST(AeadTest, MatchesThePublishedVectors) {
  Aead aead{Secret(Bytes(Secret::kSize))};
  const auto seal = [&](size_t size) {
    Bytes sealed(size + Aead::kTagSize);
    aead.Seal(0, {}, Bytes(size), sealed);
    return boost::algorithm::hex_lower(std::string(AsText(sealed)));
  };
  EXPECT_EQ(seal(0), "530f8afbc74536b9a963b4f1c4cb738b");
  EXPECT_EQ(seal(16), "cea7403d4d606b6e074ec5d3baf39d18d0d1c8a799996bf0265b98b5d48ab919");
}

TEST(AeadTest, OpensOnlyWithTheSameKeyCounterAndBoundBytes) {
  const Secret key = Secret::Random();
  const Bytes plain{1, 2, 3};
  Bytes sealed(plain.size() + Aead::kTagSize);
  Aead aead(key);
  aead.Seal(7, AsBytes("here"), plain, sealed);

  Bytes opened(plain.size());
  EXPECT_FALSE(Aead(Secret::Random()).Open(7, AsBytes("here"), sealed, opened));
  EXPECT_FALSE(aead.Open(7 + (uint64_t{1} << 40), AsBytes("here"), sealed, opened));
  EXPECT_FALSE(aead.Open(7, AsBytes("there"), sealed, opened));
  EXPECT_TRUE(aead.Open(7, AsBytes("here"), sealed, opened));
  EXPECT_EQ(opened, plain);
}

TEST(AeadTest, ANewKeyLeavesNothingOfTheOld) {
  for (const auto library : {Aead::Library::kFastest, Aead::Library::kOpenSsl}) {
    const Secret key = Secret::Random();
    Bytes plain(100, 1);
    Bytes sealed(plain.size() + Aead::kTagSize);
    Aead aead(Secret::Random(), library);
    aead.Seal(7, {}, plain, sealed);
    aead.Rekey(key);
    aead.Seal(7, {}, plain, sealed);
    EXPECT_TRUE(Aead(key).Open(7, {}, sealed, plain));
  }
}

TEST(AeadTest, BothLibrariesSealAlikeAndRefuseAnyChangedByte) {
  const Secret key = Secret::Random();
  Aead fastest(key);
  Aead openssl(key, Aead::Library::kOpenSsl);
  for (size_t size = 0; size <= 1500; ++size) {
    Bytes plain(size);
    std::iota(plain.begin(), plain.end(), size);
    const Bytes bound(size % 67, 5);
    const uint64_t counter = size << 29;
    Bytes sealed(size + Aead::kTagSize);
    Bytes same = sealed;
    fastest.Seal(counter, bound, plain, sealed);
    openssl.Seal(counter, bound, plain, same);
    ASSERT_EQ(sealed, same) << size;
    for (Aead* aead : {&fastest, &openssl}) {
      Bytes opened(size);
      ASSERT_TRUE(aead->Open(counter, bound, sealed, opened));
      ASSERT_EQ(opened, plain);
      for (const size_t at : {size / 2, size + size % Aead::kTagSize}) {
        Bytes changed = sealed;
        changed[at] ^= 1;
        ASSERT_FALSE(aead->Open(counter, bound, changed, opened));
      }
    }
  }
}

TEST(SecretTest, DerivesAsHkdfWithSha256) {
  const Secret derived = Secret(Bytes(Secret::kSize)).Derive("purpose", AsBytes("salt"));
  EXPECT_EQ(boost::algorithm::hex_lower(std::string(AsText(derived.bytes()))),
            "a25558e63f4c0ab7f1f0f70e00b738b110a62ffe83608643fd15fd372c73265b");
}

TEST(SecretTest, DerivesAsOpenSslDoesWithASaltOfAnyLength) {
  const auto hmac = [](ByteView key, ByteView message) {
    Bytes mac(Secret::kSize);
    HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), message.data(), message.size(), mac.data(),
         nullptr);
    return mac;
  };
  const Secret key = Secret::Random();
  for (Bytes salt{1}; salt.size() < 200; salt.push_back(static_cast<uint8_t>(salt.size()))) {
    const Secret derived = key.Derive("purpose", salt);
    EXPECT_EQ(AsText(derived.bytes()), AsText(hmac(hmac(salt, key.bytes()), AsBytes("purpose\x01"))));
  }
}

TEST(SecretTest, EachPurposeAndSaltDerivesItsOwnKey) {
  const Secret key = Secret::Random();
  const auto derive = [&](std::string_view purpose, std::string_view salt) {
    return std::string(AsText(key.Derive(purpose, AsBytes(salt)).bytes()));
  };
  EXPECT_EQ(derive("a", "bc"), derive("a", "bc"));
  EXPECT_EQ((std::set{derive("a", "bc"), derive("ab", "c"), derive("a", "c"), derive("ab", "bc")}).size(), 4);
}

}  // namespace
}  // namespace pgdiode
