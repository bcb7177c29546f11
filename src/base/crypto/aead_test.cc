#include "base/crypto/aead.h"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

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
