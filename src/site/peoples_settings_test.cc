#include "site/peoples_settings.h"

#include <gmock/gmock.h>

namespace pgdiode {
namespace {

using ::testing::EndsWith;

std::string Refusal(const char* settings) {
  const std::string text = fmt::format(R"(machine.a.address = '127.0.0.1'
receiver = {{machines = 'a', spool.quota_mb = 256}}
mirror.machines = 'a'
hub.group = [{{name = 'staff', settings = {{{}}}}}])",
                                       settings);
  const Result<> checked = CheckPeoplesSettings(SitePlan::Parse(text, "site.toml").value());
  return checked ? "" : checked.error().message;
}

TEST(PeoplesSettingsTest, WhatAHubTakesIsSound) {
  EXPECT_EQ(
      Refusal("pgdiode.allow_stale = true, 'pgdiode.allow_partial' = 'off', TimeZone = 'Europe/Oslo', "
              "statement_timeout = '30s', search_path = 'a, \"B\"', default_text_search_config = 'own'"),
      "");
}

TEST(PeoplesSettingsTest, AWrongNameOrValueIsRefusedWithItsLine) {
  EXPECT_EQ(
      Refusal("timezone = 'Nowhere'"),
      R"(site.toml, line 4: the settings of "staff" are wrong: invalid value for parameter "TimeZone": )"
      R"("Nowhere")");
  EXPECT_THAT(Refusal("statment_timeout = 1"), EndsWith(R"(parameter "statment_timeout")"));
  EXPECT_THAT(Refusal("pgdiode.allow_stale = 'maybe'"), EndsWith("must be true or false"));
  for (const char* setting : {"pgdiode.allow_stail = true", "pgdiode.max_pull = '1GB'", "app.tenant = 'a'",
                              "log_statement = 'none'", "'work-mem' = '1MB'"})
    EXPECT_THAT(Refusal(setting), EndsWith("is not a setting that a reader may SET"));
}

}  // namespace
}  // namespace pgdiode
