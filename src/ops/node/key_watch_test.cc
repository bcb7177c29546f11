#include "ops/node/key_watch.h"

#include <gmock/gmock.h>

#include "tests/fixtures/keys_fixture.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

// A node as far as its keys go.
struct Watched {
  Watched(const Site& site, const std::string& role)
      : config{LoadKeys(site.path() / ("h1." + role + ".key")).value(), site.path() / role} {
    CHECK(RealDisk().MakeDirectories(config.data_dir));
    watch = KeyWatch::Start(config).value();
  }

  // Returns its trouble.
  std::string Poll() {
    watch->Poll(now += 1min);
    Json status = Json::object();
    watch->Describe(status);
    return status.value("trouble", "");
  }
  Result<> Restart() {
    config.keys = TRY(LoadKeys(config.keys.file));
    watch = TRY(KeyWatch::Start(config));
    return {};
  }
  std::vector<std::string> Logged() const {
    std::vector<std::string> texts;
    for (const auto& entry :
         Logbook::Parse(*RealDisk().ReadFile(config.data_dir / Logbook::kFileName)).entries)
      texts.push_back(entry.text);
    return texts;
  }

  NodeConfig config;
  std::unique_ptr<KeyWatch> watch;
  Instant now = kStart;
};

class KeyChangesTest : public ::testing::Test {
 protected:
  KeyId Rotate() const { return RotatePlantKey(senders)->keys.plant.back().id(); }
  Result<KeyChange> EnrolIt() const { return Enrol(site.path() / "h1.enrolment", site.path()); }
  static Frame SignedAt(Lsn lsn, const Signer& signer) {
    return TestRun{.position = lsn, .signer = signer}.Next(1);
  }

  Site site;
  const Path senders = site.path() / "h1.sender.key";
  const Path receivers = site.path() / "h1.receiver.key";
  const Keys stolen = LoadKeys(senders).value();
  const KeyId first = IdOf(stolen.signer->public_key());
  Watched sender{site, "sender"};
  Watched receiver{site, "receiver"};
  Watched mirror{site, "mirror"};
};

TEST_F(KeyChangesTest, ANodeKeepsASecretThatItsNewFileLacks) {
  ASSERT_TRUE(Rotate() != first && EnrolIt());
  ASSERT_EQ(mirror.Poll(), "");
  const KeyFile whole = KeyFile::Read(mirror.config.keys.file).value();
  KeyFile lacking = whole;
  lacking.plant.back().exports.reset();
  ASSERT_TRUE(lacking.Write(mirror.config.keys.file));
  EXPECT_THAT(mirror.Poll(), HasSubstr("lacks the secret of a plant key"));
  EXPECT_EQ(mirror.config.keys.exports.tags().size(), 2);
  ASSERT_TRUE(whole.Write(mirror.config.keys.file));
  EXPECT_EQ(mirror.Poll(), "");
}

TEST_F(KeyChangesTest, EveryStepOfARotationKeepsTheLogFlowingAndTheLastShutsOutTheOldKey) {
  PacketSealer sealer(*sender.config.keys.link, {1});
  PacketOpener opener(*receiver.config.keys.link);
  std::vector<Frame> frames;
  const auto flows = [&] {
    EXPECT_EQ(sender.Poll() + receiver.Poll() + mirror.Poll(), "");
    frames.push_back(SignedAt(1000 * frames.size(), *sender.config.keys.signer));
    const auto accepted = [&](const Frame& frame) {
      return frame.SignedBy(sender.config.keys.signer->verifier()) &&
             frame.SignedBy(receiver.config.keys.verifier) && frame.SignedBy(mirror.config.keys.verifier);
    };
    return opener.Open(Sealed(sealer, {})) && std::ranges::all_of(frames, accepted);
  };
  ASSERT_TRUE(flows());
  const KeyId second = Rotate();
  ASSERT_TRUE(flows() && EnrolIt() && flows());
  EXPECT_EQ(frames.back().key(), first);
  ASSERT_TRUE(ActivatePlantKey(senders) && flows());
  EXPECT_EQ(frames.back().key(), second);
  ASSERT_TRUE(RevokeKey(receivers, first, {kSystem, 0x1000}) && flows());

  PacketSealer thief(*stolen.link, {2});
  EXPECT_EQ(opener.Open(Sealed(thief, {})).error(), Rejection::kOtherKey);
  for (const Watched* node : {&receiver, &mirror}) {
    EXPECT_FALSE(SignedAt(0x1000, *stolen.signer).SignedBy(node->config.keys.verifier));
    EXPECT_FALSE(Beacon::Parse(TestBeacon(1, 1).Sign(*stolen.signer), node->config.keys.verifier));
  }
  const auto is = [](KeyId id, const char* state) {
    return fmt::format("plant key {:08x} is {}", id, state);
  };
  EXPECT_THAT(sender.Logged(), ElementsAre(is(first, "signing"), is(second, "next"), is(first, "former"),
                                           is(second, "signing")));
  EXPECT_THAT(mirror.Logged(),
              ElementsAre(is(first, "accepted"), HasSubstr("channel key"), is(second, "accepted"),
                          is(first, "revoked, and vouches for no WAL after 0/1000")));
}

TEST_F(KeyChangesTest, SecretsThatAreDoneWithLeaveTheFiles) {
  const PlantKey old = KeyFile::Read(senders)->plant[0];
  Rotate();
  EXPECT_FALSE(KeyFile::Read(site.path() / "h1.enrolment")->plant[0].link);
  ASSERT_TRUE(EnrolIt() && ActivatePlantKey(senders) && RevokeKey(receivers, first, {}));
  for (const Path& path : {senders, receivers}) {
    const PlantKey now = KeyFile::Read(path)->plant[0];
    EXPECT_EQ(now.key, old.key);
    EXPECT_FALSE(now.signing || now.link);
  }
}

TEST_F(KeyChangesTest, StepsMayBeRepeatedButNotTakenOutOfTurn) {
  EXPECT_THAT(ActivatePlantKey(senders).error().message, HasSubstr("no key waits its turn"));
  EXPECT_THAT(ActivatePlantKey(receivers).error().Text(), HasSubstr("give it h1.sender.key"));
  const KeyId replaced = Rotate();
  const KeyId second = Rotate();
  const KeyFile keys = KeyFile::Read(senders).value();
  ASSERT_EQ(keys.plant.size(), 3);
  EXPECT_EQ(keys.Signing(), keys.plant.data());
  EXPECT_TRUE(keys.plant[1].id() == replaced && !keys.plant[1].signing && !keys.plant[1].link);
  ASSERT_TRUE(EnrolIt());
  const std::string once = site.Read("h1.receiver.key");
  ASSERT_TRUE(EnrolIt());
  EXPECT_EQ(site.Read("h1.receiver.key"), once);
  ASSERT_TRUE(RevokeKey(receivers, second, {}));
  EXPECT_THAT(EnrolIt().error().message, HasSubstr("has been revoked, and cannot be enrolled again"));
  EXPECT_THAT(RevokeKey(receivers, ~second, {}).error().message, HasSubstr("has no key"));
}

TEST_F(KeyChangesTest, AMirrorsFileAloneIsNotGivenANewChannelKey) {
  remove(receivers);
  EXPECT_THAT(EnrolIt().error().message, HasSubstr("h1.mirror.key is here without h1.receiver.key"));
}

TEST_F(KeyChangesTest, AChannelKeyIsRevokedOnlyOnceThereIsAnother) {
  const KeyId old = mirror.config.keys.channel->tags().at(0);
  EXPECT_THAT(RevokeKey(receivers, old, {}).error().message, HasSubstr("is the only one in force"));
  const KeyId next = RotateChannelKey(receivers)->keys.channel.back().id;
  mirror.Poll();
  EXPECT_THAT(mirror.config.keys.channel->tags(), ElementsAre(next, old));
  ASSERT_TRUE(RevokeKey(receivers, old, {}));
  mirror.Poll();
  EXPECT_THAT(mirror.config.keys.channel->tags(), ElementsAre(next));
}

TEST_F(KeyChangesTest, AnOldCopyOfAFileUndoesNothingEvenAcrossARestart) {
  Rotate();
  ASSERT_TRUE(EnrolIt());
  const std::string old_senders = site.Read("h1.sender.key");
  const std::string old_mirrors = site.Read("h1.mirror.key");
  ASSERT_TRUE(ActivatePlantKey(senders) && RevokeKey(receivers, first, {}));
  ASSERT_TRUE(mirror.Restart());  // It was down during the change.
  EXPECT_THAT(mirror.Logged(), ::testing::Contains(HasSubstr("is revoked")));
  sender.Poll();

  site.Write("h1.sender.key", old_senders);
  site.Write("h1.mirror.key", old_mirrors);
  EXPECT_THAT(sender.Poll(), HasSubstr("h1.sender.key is older"));
  EXPECT_NE(IdOf(sender.config.keys.signer->public_key()), first);
  EXPECT_THAT(mirror.Poll(), HasSubstr("which has been revoked"));
  EXPECT_FALSE(SignedAt(0, *stolen.signer).SignedBy(mirror.config.keys.verifier));
  EXPECT_THAT(sender.Restart().error().message, HasSubstr("h1.sender.key is older"));
  EXPECT_THAT(mirror.Restart().error().message, HasSubstr("which has been revoked"));
}

TEST_F(KeyChangesTest, AFileThatIsHalfCopiedOrAnothersLeavesTheKeysInUse) {
  const std::string text = site.Read("h1.receiver.key");
  const Site other;
  for (const std::string& wrong : {text.substr(0, text.find("[channel")), std::string(),
                                   site.Read("h1.mirror.key"), other.Read("h1.receiver.key")}) {
    site.Write("h1.receiver.key", wrong);
    EXPECT_THAT(receiver.Poll(), HasSubstr("key file: the keys in use stay"));
    EXPECT_EQ(receiver.config.keys.link->tags(), stolen.link->tags());
  }
  site.Write("h1.receiver.key", text);
  EXPECT_EQ(receiver.Poll(), "");
}

TEST_F(KeyChangesTest, ANodeThatMissedAnEnrolmentNamesTheKeyThatItLacks) {
  const KeyId second = Rotate();
  ASSERT_TRUE(ActivatePlantKey(senders));
  EXPECT_FALSE(SignedAt(0, *LoadKeys(senders)->signer).SignedBy(mirror.config.keys.verifier));
  EXPECT_THAT(mirror.Poll(), HasSubstr("signed by key " + FormatKeyId(second)));
  ASSERT_TRUE(EnrolIt());
  EXPECT_THAT(mirror.Poll(), Not(HasSubstr("signed by")));
}

TEST_F(KeyChangesTest, AChangedFileKeepsItsModeAndItsLink) {
  permissions(receivers, std::filesystem::perms(0640));
  create_symlink(receivers, site.path() / "link.key");
  ASSERT_TRUE(RotateChannelKey(site.path() / "link.key"));
  EXPECT_EQ(status(receivers).permissions(), std::filesystem::perms(0640));
  EXPECT_EQ(KeyFile::Read(receivers)->channel.size(), 2);
}

}  // namespace
}  // namespace pgdiode
