#include "site/delivery.h"

#include <gmock/gmock.h>

#include "tests/fixtures/keys_fixture.h"
#include "tests/fixtures/site_sample.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

constexpr const char* kKey = "h1.mirror.key";

class DeliveryTest : public ::testing::Test {
 protected:
  // The error's message, or "" if machine c accepts it.
  std::string Deliver(const std::string& site_file, const std::string& key, bool trial = false,
                      const char* name = kKey) const {
    const Delivery delivery =
        Delivery::Decode(Delivery{"c", site_file, {{name, key}}, trial}.Encode()).value();
    const Result<> accepted = AcceptDelivery(delivery, options);
    return accepted ? "" : accepted.error().message;
  }
  std::string HeldKey() const { return RealDisk().ReadFile(machine.path() / kKey).value_or(""); }

  const Site home;
  const ScratchDirectory machine;
  const SiteOptions options{machine.path() / "site.toml", machine.path() / "state"};
  const std::string text = SampleOnThisMachine(machine.path());
  const std::string first_key = home.Read(kKey);
};

TEST_F(DeliveryTest, AMachineTakesOnlyTheKeyFilesThatItNeeds) {
  for (const char* name : {"../h1.mirror.key", "h1.receiver.key"})
    EXPECT_THAT(Deliver(text, "x", false, name), HasSubstr("this machine needs no key file"));
  EXPECT_FALSE(RealDisk().Exists(options.file));
}

TEST_F(DeliveryTest, ATrialLeavesNoKeyAndChangesNone) {
  EXPECT_EQ(Deliver(text, first_key, true), "");
  EXPECT_EQ(HeldKey(), "");
  EXPECT_NE(Deliver(text + "mirror.tls = {certificate = 'no', key = 'no'}", first_key, true), "");
  EXPECT_EQ(HeldKey(), "");
  EXPECT_EQ(Deliver(text, first_key), "");
  ASSERT_TRUE(RotateChannelKey(home.path() / "h1.receiver.key"));
  EXPECT_EQ(Deliver(text, home.Read(kKey), true), "");
  EXPECT_EQ(HeldKey(), first_key);
}

TEST_F(DeliveryTest, NoKeyIsLostAndNoRevocationUndone) {
  const Path receivers = home.path() / "h1.receiver.key";
  const KeyId old_id = RotateChannelKey(receivers).value().keys.channel.front().id;
  const std::string both_keys = home.Read(kKey);
  ASSERT_TRUE(RevokeKey(receivers, old_id, {}));
  ASSERT_TRUE(RealDisk().ReplaceFile(machine.path() / kKey, "damaged"));
  for (const std::string& key : {first_key, both_keys, home.Read(kKey)}) EXPECT_EQ(Deliver(text, key), "");
  for (const std::string& key : {first_key, both_keys, Site().Read(kKey)})
    EXPECT_THAT(Deliver(text, key), HasSubstr("is an old copy, or of another installation"));
  EXPECT_EQ(HeldKey(), home.Read(kKey));
}

TEST_F(DeliveryTest, AKeyMachineFromABackupDestroysNoSecret) {
  const Path senders = home.path() / "h1.sender.key";
  const ScratchDirectory restored;
  const auto rotate_and_enrol = [&](const Path& directory) {
    return RotatePlantKey(senders) && Enrol(home.path() / "h1.enrolment", directory) &&
           ActivatePlantKey(senders);
  };
  ASSERT_TRUE(RealDisk().ReplaceFile(restored.path() / "h1.receiver.key", home.Read("h1.receiver.key")));
  ASSERT_TRUE(rotate_and_enrol(home.path()));
  ASSERT_EQ(Deliver(text, home.Read(kKey)), "");
  ASSERT_TRUE(rotate_and_enrol(restored.path()));
  EXPECT_THAT(Deliver(text, RealDisk().ReadFile(restored.path() / kKey).value()),
              HasSubstr("lacks the secret"));
  EXPECT_EQ(HeldKey(), home.Read(kKey));
  // The hint's way out.
  ASSERT_TRUE(Enrol(home.path() / "h1.enrolment", home.path()));
  EXPECT_EQ(Deliver(text, home.Read(kKey)), "");
}

TEST_F(DeliveryTest, ARevocationMovesEitherWayButNeverBack) {
  const Path receivers = home.path() / "h1.receiver.key";
  const KeyId id = KeyFile::Read(receivers).value().plant.front().id();
  std::vector<std::string> earlier = {first_key};
  for (const uint64_t lsn : {200, 300, 100, 0}) {
    ASSERT_TRUE(RevokeKey(receivers, id, {.lsn = lsn}));
    EXPECT_EQ(Deliver(text, home.Read(kKey)), "");
    for (const std::string& key : earlier) EXPECT_THAT(Deliver(text, key), HasSubstr("is an old copy"));
    earlier.push_back(HeldKey());
  }
}

TEST_F(DeliveryTest, AnOldReceiversFileIsNotReissuedOverNewerFiles) {
  const std::string old = home.Read("h1.receiver.key");
  ASSERT_TRUE(RotateChannelKey(home.path() / "h1.receiver.key"));
  const std::string rotated = home.Read(kKey);
  EXPECT_FALSE(Reissue(home.Write("h1.receiver.key", old)));
  EXPECT_EQ(home.Read(kKey), rotated);
}

TEST_F(DeliveryTest, AKeyFileUnderAnothersNameIsSentNowhere) {
  const Path sent = machine.path() / "sent";
  std::string recorded = SampleOnThisMachine(home.path());
  for (const std::string heading : {"[machine.a]", "[machine.b]"}) {
    recorded = Replaced(recorded, heading,
                        fmt::format("{}\nremote_shell = ['sh', '-c', 'cat >{}']", heading, sent.string()));
  }
  const Path file = home.Write("site.toml", recorded);
  home.Write(kKey, home.Read("h1.receiver.key"));
  EXPECT_FALSE(ApplySite(SitePlan::Load(file).value(), {file, options.state_dir, "c"}));
  EXPECT_FALSE(RealDisk().Exists(sent));
}

TEST_F(DeliveryTest, AnAddressOrDirectoryThatTheMachineCannotUseIsRefused) {
  // Binding sends nothing, and this range is set aside for documentation.
  EXPECT_THAT(Deliver(text + "audit_mirror.postgres.listen = '203.0.113.77:5'", first_key),
              HasSubstr("line 22: for the audit_mirror of \"h1\" on c, cannot listen on 203.0.113.77:5"));
  EXPECT_THAT(Deliver(text + "audit_mirror.data_dir = '/usr/no/where'", first_key),
              HasSubstr("line 22: for the audit_mirror of \"h1\" on c, cannot write in /usr"));
  EXPECT_THAT(Deliver(text + "receiver = {machines = 'c', link.listen = '203.0.113.77:5'}", first_key),
              HasSubstr("cannot listen on 203.0.113.77:5"));
  EXPECT_FALSE(RealDisk().Exists(options.file));
}

}  // namespace
}  // namespace pgdiode
