#include "ops/node/config.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "ops/node/node_settings.h"
#include "tests/fixtures/node_fixture.h"
#include "tests/testing/manual.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

class ConfigTest : public ::testing::Test {
 protected:
  // The error from a sample with one change, without the directory.
  template <typename Load>
  std::string ErrorOf(Load load, std::string_view sample, std::string_view from, std::string_view to) const {
    const auto config = load(site.Write("c.toml", Replaced(sample, from, to)));
    return config ? "" : boost::replace_all_copy(config.error().Text(), site.path().string() + "/", "");
  }
  std::string SenderError(std::string_view from, std::string_view to) const {
    return ErrorOf(LoadSenderConfig, kSenderSample, from, to);
  }
  std::string MirrorError(std::string_view from, std::string_view to) const {
    return ErrorOf(LoadMirrorConfig, kMirrorSample, from, to);
  }

  Site site;
};

TEST_F(ConfigTest, ASendersDestinationsShareTheRateAndTheRestHasDefaults) {
  const SenderConfig config = LoadSenderConfig(site.Write("c.toml", kSenderSample)).value();
  const LinkBudget& budget = config.settings.budget;
  EXPECT_EQ(std::tie(budget.bytes_per_second, budget.loss, budget.burst, budget.max_payload),
            std::tuple(50e6, 0.02, 300ms, 1472));
  EXPECT_EQ(config.settings.quota, 64 << 20);
  EXPECT_EQ(config.data_dir, site.path() / "sender");
}

TEST_F(ConfigTest, TwoFibresAreUsedAsTheWorseOfThemAllows) {
  const std::string second =
      "\n[link2]\nto = '127.0.0.1:9'\nrate_mbit = 80\nloss_percent = 1\nburst_ms = 500\n";
  const SenderConfig config =
      LoadSenderConfig(site.Write("c.toml", std::string(kSenderSample) + second)).value();
  const LinkBudget& budget = config.settings.budget;
  EXPECT_EQ(std::tie(budget.bytes_per_second, budget.loss, budget.burst), std::tuple(10e6, 0.02, 500ms));
  EXPECT_EQ(config.to.size(), 3);
}

TEST_F(ConfigTest, APartnerNeedsASlotOfItsOwn) {
  EXPECT_EQ(SenderError("[primary]", "[primary]\npartner_slot = 'other'"), "");
  EXPECT_TRUE(
      SenderError("[primary]", "[primary]\npartner_slot = 'pgdiode'")
          .ends_with("is this sender's own slot. Hint: give each sender a slot, and name the other's here"));
}

TEST_F(ConfigTest, WindowsLineEndsAByteOrderMarkBlanksAndCaseChangeNothing) {
  const std::string text =
      "\xEF\xBB\xBF\n" + Replaced(kMirrorSample, "role = \"audit\"", "\trole=\"Audit\"  ");
  const MirrorConfig config =
      LoadMirrorConfig(site.Write("c.toml", boost::replace_all_copy(text, "\n", " \r\n"))).value();
  EXPECT_EQ(config.name, "north-1");
  EXPECT_EQ(config.standby.role, StandbyConfig::kAudit);
  EXPECT_EQ(config.receivers.at(0).Text(), "127.0.0.1:6182");
}

TEST_F(ConfigTest, AWrongValueIsNamedWithItsLineAndRule) {
  for (const std::string value : {"0", "nan", "true", "'800'"}) {
    EXPECT_EQ(SenderError("800", value),
              "c.toml, line 7: link.rate_mbit must be a number from 1 to 100000, not " + value +
                  (value == "'800'" ? ". Hint: write it with no quotes and no unit" : ""));
  }
  EXPECT_EQ(MirrorError("50", "1.5"),
            "c.toml, line 9: postgres.max_connections must be a whole number, not 1.5");
  EXPECT_EQ(MirrorError("audit", "standby"),
            R"(c.toml, line 4: role must be "live" or "audit", not 'standby')");
  EXPECT_EQ(MirrorError("north-1", ""), "c.toml, line 3: name must not be empty");
  EXPECT_EQ(MirrorError("north-1", "a\\u0000"), "c.toml, line 3: name must not hold a zero byte");
  EXPECT_EQ(SenderError("[::1]", "127.0.0.1"), "c.toml, line 6: link.to lists 127.0.0.1:6181 twice");
  EXPECT_THAT(SenderError("[::1]:6181", "far"),
              StartsWith("c.toml, line 6: link.to is wrong: \"far\" is not a host and a port"));
}

TEST_F(ConfigTest, ASettingThatCouldChangeAnAnswerIsRefusedByName) {
  EXPECT_THAT(MirrorError("max_connections = 50", "settings = {work_mem = '1GB', timezone = 'UTC'}"),
              StartsWith("c.toml, line 9: postgres.settings.timezone is not among the settings"));
}

TEST_F(ConfigTest, AMisspeltKeyIsReportedRatherThanTheOneThatIsMissing) {
  EXPECT_EQ(SenderError("rate_mbit = 800", ""), "c.toml: link.rate_mbit is missing");
  const std::string error = SenderError("rate_mbit", "Rate_Mbit");
  EXPECT_THAT(
      error, StartsWith("c.toml, line 7: \"link.Rate_Mbit\" is not a key of this file. Hint: its keys are "));
  EXPECT_THAT(error, HasSubstr("link.rate_mbit"));
}

TEST_F(ConfigTest, AMisspeltKeyOfTheSecondFibreIsReported) {
  EXPECT_THAT(SenderError("[spool]", "[link2]\nto = '127.0.0.1:9'\nrate_mbit = 80\nburst = 900\n[spool]"),
              HasSubstr("\"link2.burst\" is not a key of this file"));
}

TEST(NodeSettingsTest, TheManualHasEachTableAsItIsDeclared) {
  for (const auto& [heading, settings] :
       std::map<std::string, SettingList>{{"Every node", CommonSettingList()},
                                          {"Sender", SenderSettingList()},
                                          {"The sender's link", FibreSettingList()},
                                          {"Receiver", ReceiverSettingList()},
                                          {"Mirror", MirrorSettingList()}}) {
    const std::string fault = ManualFault("configuration.md", heading, settings);
    EXPECT_TRUE(fault.empty()) << fault;
  }
}

TEST_F(ConfigTest, BadSyntaxIsNamedWithItsLine) {
  const std::string error = MirrorError("\"north-1\"", "north-1");
  EXPECT_THAT(error, StartsWith("c.toml, line 3: "));
  EXPECT_THAT(error, HasSubstr("Hint: the file must be TOML in UTF-8, with text in double quotes"));
}

TEST_F(ConfigTest, AReceiverNeedsAFibreOrAPeer) {
  EXPECT_EQ(
      ErrorOf(LoadReceiverConfig, kReceiverSample, "listen = \"127.0.0.1:6181\"", ""),
      "c.toml: link.listen is missing. Hint: only a receiver with channel.peers can do without a fibre");
}

TEST_F(ConfigTest, AnotherRolesKeysAreRefused) {
  EXPECT_THAT(MirrorError("h1.mirror", "h1.sender"),
              StartsWith("h1.sender.key holds a sender's keys, and this command needs a mirror's"));
}

TEST_F(ConfigTest, APasswordIsNeverShown) {
  for (const char* value :
       {"['password=hunter2']", "{password = 'hunter2'}", "password=hunter2", "\"password=hunter2"}) {
    const std::string error = SenderError("\"host=/nowhere password=hunter2\"", value);
    EXPECT_THAT(error, StartsWith("c.toml, line 4: "));
    EXPECT_THAT(error, Not(HasSubstr("hunter")));
  }
}

}  // namespace
}  // namespace pgdiode
