#include "base/crypto/signature.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

class SignatureTest : public ::testing::Test {
 protected:
  SignatureTest() { signer.Sign("frame", message); }

  const Signer signer{"h1", Secret::Random()};
  Bytes message{1, 2, 3};
};

TEST_F(SignatureTest, BindsTheKeyThePurposeAndTheHistorian) {
  EXPECT_TRUE(signer.verifier().Verify("frame", message));
  EXPECT_FALSE(Signer("h1", Secret::Random()).verifier().Verify("frame", message));
  EXPECT_FALSE(signer.verifier().Verify("beacon", message));
  EXPECT_FALSE(Verifier("h2", signer.public_key()).Verify("frame", message));
  EXPECT_FALSE(Verifier("1", signer.public_key()).Verify("frameh", message));
}

TEST_F(SignatureTest, AnyChangeOrCutIsRefused) {
  for (size_t at = 0; at < message.size(); ++at) {
    Bytes changed = message;
    changed[at] ^= 1;
    EXPECT_FALSE(signer.verifier().Verify("frame", changed)) << at;
    EXPECT_FALSE(signer.verifier().Verify("frame", ByteView(message).first(at))) << at;
  }
}

TEST_F(SignatureTest, ARevokedKeyVouchesOnlyForThePast) {
  using enum Verifier::Verdict;
  const Verifier verifier("h1", {{signer.public_key(), Extent{7, 100}}});
  EXPECT_EQ(verifier.Judge("frame", message, Extent{7, 100}), kGood);
  EXPECT_EQ(verifier.Judge("frame", message, Extent{6, 900}), kGood);
  EXPECT_EQ(verifier.Judge("frame", message, Extent{7, 101}), kRevoked);
  EXPECT_EQ(verifier.Judge("frame", message, Extent{8, 1}), kRevoked);
  EXPECT_EQ(verifier.Judge("frame", message), kRevoked);
  EXPECT_EQ(verifier.Judge("beacon", message, Extent{7, 100}), kForged);
}

TEST_F(SignatureTest, CopiesFollowAChangeOfKey) {
  const std::vector copies{signer};
  const Verifier own = signer.verifier();
  const Verifier far("h1", signer.public_key());
  signer.Replace(Signer("h1", Secret::Random(), {{signer.public_key()}}));
  Bytes later;
  copies[0].Sign("frame", later);
  EXPECT_EQ(Verifier::ClaimedKey(later), IdOf(signer.public_key()));
  EXPECT_TRUE(own.Verify("frame", message) && own.Verify("frame", later));
  EXPECT_EQ(far.Judge("frame", later), Verifier::Verdict::kUnknownKey);
}

TEST(Sha256Test, CanBeReadAndCopiedHalfWay) {
  Sha256 hash;
  hash.Add(AsBytes("a"));
  const Sha256 copy(hash);
  const Sha256::Value half = hash.value();
  hash.Add(AsBytes("bc"));
  EXPECT_EQ(ByteReader(hash.value()).U64(), 0xba7816bf8f01cfea);  // From FIPS 180.
  EXPECT_EQ(copy.value(), half);
}

}  // namespace
}  // namespace pgdiode
