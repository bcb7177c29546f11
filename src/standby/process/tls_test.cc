#include "standby/process/tls.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace pgdiode {
namespace {

TEST(OwnIdentityTest, RotUnderARunningMirrorChangesNothing) {
  const Path directory = Path(testing::TempDir()) / ("kept-identity-" + std::to_string(getpid()));
  ASSERT_TRUE(RealDisk().MakeDirectories(directory));
  const TlsFiles files = KeepOwnIdentity(directory, "mirror").value();
  const std::string fingerprint = Fingerprint(files).value();
  ASSERT_TRUE(RealDisk().ReplaceFile(files.key, "rotten"));
  EXPECT_EQ(Fingerprint(files).value_or("none"), fingerprint);
  std::filesystem::remove_all(directory);
}

// Chaos seed 7107 flipped a bit of the secret. The mirror was live, and no reader could connect.
TEST(OwnIdentityTest, OneThatHasRottedIsMadeAnew) {
  const Path directory = Path(testing::TempDir()) / ("identity-" + std::to_string(getpid()));
  ASSERT_TRUE(RealDisk().MakeDirectories(directory));
  const Path file = KeepOwnIdentity(directory, "mirror").value().key;
  const std::string sound = RealDisk().ReadFile(file).value();
  const auto is_kept = [&](const std::string& identity) {
    CHECK(RealDisk().ReplaceFile(file, identity) && KeepOwnIdentity(directory, "mirror"));
    return RealDisk().ReadFile(file).value() == identity;
  };
  EXPECT_TRUE(is_kept(sound));
  const size_t in_secret = sound.find('\n') + 60;
  const size_t in_signature = sound.rfind("\n-----END") - 12;
  for (size_t at : {in_secret, in_signature}) {
    std::string rotten = sound;
    at -= rotten[at] == '\n' ? 1 : 0;
    rotten[at] = rotten[at] == 'A' ? 'B' : 'A';
    EXPECT_FALSE(is_kept(rotten)) << at;
  }
  EXPECT_TRUE(RealDisk().Remove(directory));
}

}  // namespace
}  // namespace pgdiode
