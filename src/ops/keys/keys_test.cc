#include "ops/keys/keys.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string.hpp>

#include "tests/fixtures/keys_fixture.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

class KeysTest : public ::testing::Test {
 protected:
  Keys Load(const std::string& role) const { return LoadKeys(site.path() / ("h1." + role + ".key")).value(); }
  std::string ErrorOf(std::string_view from, std::string_view to) const {
    const auto keys = LoadKeys(site.Write("k", Replaced(text, from, to)));
    return keys ? "" : boost::replace_all_copy(keys.error().Text(), site.path().string() + "/", "");
  }

  Site site;
  const std::string text = site.Read("h1.receiver.key");
  const std::string link_key = text.substr(text.find("link_key = \"") + 12, 64);
};

TEST_F(KeysTest, EachRoleHasWhatItNeedsAndNoMore) {
  const Keys sender = Load("sender");
  const Keys receiver = Load("receiver");
  const Keys mirror = Load("mirror");
  EXPECT_FALSE(sender.channel || receiver.signer || mirror.signer || mirror.link);
  EXPECT_EQ(sender.link->tags(), receiver.link->tags());
  EXPECT_EQ(mirror.channel->tags(), receiver.channel->tags());
  Bytes message;
  sender.signer->Sign("test", message);
  EXPECT_TRUE(receiver.verifier.Verify("test", message) && mirror.verifier.Verify("test", message));

  const std::string secret = site.Read("h1.sender.key");
  const std::string enrolment = site.Read("h1.enrolment");
  const std::string mirrors = site.Read("h1.mirror.key");
  const std::string auditors = site.Read("h1.auditor.key");
  EXPECT_THAT(text + enrolment + mirrors + auditors,
              Not(HasSubstr(secret.substr(secret.find("signing_key = \"") + 15, 64))));
  EXPECT_THAT(mirrors + auditors, Not(HasSubstr(link_key)));
  EXPECT_THAT(secret + enrolment + auditors,
              Not(HasSubstr(text.substr(text.find("channel_key = \"") + 15, 64))));
}

TEST_F(KeysTest, AHubHasOnlyAKeyOfItsOwn) {
  const KeyFile hub = KeyFile::Read(site.path() / "h1.hub.key").value();
  const std::string line = hub.ForWrapper();
  EXPECT_EQ(line.substr(0, 9), FormatKeyId(Load("mirror").channel->tags().at(0)) + " ");
  EXPECT_THAT(site.Read("h1.hub.key"), HasSubstr("hub_key = \"" + line.substr(9, 64) + '"'));
  EXPECT_THAT(text, Not(HasSubstr(line.substr(9, 64))));
  EXPECT_TRUE(hub.export_keys().keys().empty());
  EXPECT_THAT(LoadKeys(site.path() / "h1.hub.key").error().message, HasSubstr("is a hub's file"));
}

TEST_F(KeysTest, NoFileIsEverReplacedAndANameIsNoPath) {
  EXPECT_THAT(GenerateKeys("h1", site.path()).error().message,
              HasSubstr("h1.sender.key exists already, and nothing was written"));
  EXPECT_EQ(site.Read("h1.receiver.key"), text);
  EXPECT_EQ(GenerateKeys("a/b", site.path()).error().message, "\"a/b\" cannot be a historian's name");
}

TEST_F(KeysTest, AFileThatOthersCanReadIsRefused) {
  const Path path = site.Write("k", text);
  permissions(path, std::filesystem::perms(0644));
  EXPECT_EQ(LoadKeys(path).error().Text(),
            "key file " + path.string() + " is open to all users. Hint: run chmod 600 on it");
}

TEST_F(KeysTest, WindowsLineEndsAByteOrderMarkBlanksAndCaseChangeNothing) {
  const std::string retyped = Replaced(text, link_key, " " + boost::to_upper_copy(link_key) + " ");
  const Keys keys =
      LoadKeys(site.Write("k", "\xEF\xBB\xBF" + boost::replace_all_copy(retyped, "\n", "\r\n\r\n"))).value();
  EXPECT_EQ(keys.link->tags(), Load("sender").link->tags());
}

TEST_F(KeysTest, AMistypedKeyOrNameIsCaught) {
  const std::string cure =
      ". Hint: copy the file again from where `pgdiode keygen` or `pgdiode enrol` wrote it";
  const std::string mismatch =
      "k, line 5: checksum does not match, so a key or the historian's name has been changed" + cure;
  EXPECT_EQ(ErrorOf(link_key, std::string(64, '0')), mismatch);
  EXPECT_EQ(ErrorOf("\"h1\"", "\"h2\""), mismatch);
  EXPECT_EQ(ErrorOf(link_key, link_key.substr(1)),
            "k, line 9: plant.1.link_key must be 64 hexadecimal digits" + cure);
}

TEST_F(KeysTest, ALaterFormatIsNamed) {
  EXPECT_EQ(
      ErrorOf("format = 1", "format = 2\nnew_key = 'x'"),
      "k has format 2, and this release reads format 1. Hint: run the release that wrote it, or a later one");
}

TEST_F(KeysTest, AMisspeltRoleIsNamed) {
  EXPECT_EQ(
      ErrorOf("\"receiver\"", "\"reciever\""),
      R"(k, line 4: role must be "sender" or "receiver" or "mirror" or "enrolment" or "auditor" or "hub")");
}

TEST_F(KeysTest, AMisspeltKeyIsNamedWithItsLine) {
  EXPECT_THAT(ErrorOf("link_key", "lnik_key"), HasSubstr(R"(k, line 9: "plant.1.lnik_key" is not a key)"));
  EXPECT_THAT(ErrorOf("public_key", "pubic_key"),
              HasSubstr(R"(k, line 8: "plant.1.pubic_key" is not a key)"));
  EXPECT_THAT(ErrorOf("historian", "histrian"), HasSubstr(R"(k, line 3: "histrian" is not a key)"));
  EXPECT_THAT(ErrorOf("role", "roll"), HasSubstr(R"(k, line 4: "roll" is not a key)"));
  EXPECT_THAT(ErrorOf("format", "fromat"), HasSubstr(R"(k, line 2: "fromat" is not a key)"));
}

TEST_F(KeysTest, NoNodeRunsOnAnEnrolment) {
  EXPECT_THAT(LoadKeys(site.path() / "h1.enrolment").error().Text(), HasSubstr("`pgdiode enrol` makes"));
}

TEST_F(KeysTest, NoErrorShowsAKey) {
  const std::string quoted = '"' + link_key + '"';
  for (const std::string& wrong :
       {link_key, '"' + link_key, "[" + quoted + "]", "\"\n" + quoted, "''\n" + link_key + " = 1"}) {
    const std::string error = ErrorOf(quoted, wrong);
    EXPECT_THAT(error, HasSubstr("k, line "));
    EXPECT_THAT(error, Not(HasSubstr(link_key.substr(0, 8))));
  }
}

}  // namespace
}  // namespace pgdiode
