#include "ops/keys/key_file.h"
#include "tests/formats/fixture_set.h"

namespace pgdiode {
namespace {

TEST(ForkedKeyTest, AKeyThatWasRevokedAfterAForkVouchesFurtherOnlyForThePast) {
  const KeyFile file = KeyFile::Read(PrivateCopy("v6") / "forked.auditor.key").value();
  const auto reach = [&](const Verifier& verifier) {
    return verifier.Find(file.plant[0].id()).value_or(Verifier::Key{}).revoked_at;
  };
  EXPECT_EQ(reach(file.verifier()), (Extent{7001, 0x1234}));
  EXPECT_EQ(reach(file.verifier().OfThePast()), (Extent{7001, 0x5678}));
}

}  // namespace
}  // namespace pgdiode
