#include "primary/inventory/abbreviations.h"

#include <gtest/gtest.h>

#include "primary/inventory/zone_survey.h"
#include "primary/plant_checks.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

TEST(Abbreviations, SqlFindsWhatTheFilesSay) {
  const PostgresServer server({.settings = {{"timezone", "Asia/Kolkata"}}});
  Connection sql = Connection::Open(server.Conninfo(), PlantSession()).value();
  const Path share = server.Sql("SELECT setting FROM pg_config WHERE name = 'SHAREDIR'");
  const std::string system = server.Sql(
      "SELECT substring(setting FROM '--with-system-tzdata=([^'']+)') FROM pg_config WHERE name = "
      "'CONFIGURE'");
  const Path zones = system.empty() ? share / "timezone" : Path(system);
  for (const char* name : {"Australia", "India", kDefaultSet}) {
    Abbreviations asked = AskAbbreviations(sql, name).value();
    const Abbreviations own = ParseAbbreviationFile(name, [&](const std::string& file) {
      return RealDisk().ReadFile(share / "timezonesets" / file).value();
    });
    EXPECT_GT(own.size(), 150);
    EXPECT_EQ(asked.size(), own.size());
    for (const auto& [abbreviation, meaning] : own) {
      const std::string& found = asked[abbreviation];
      if (meaning.find('/') == std::string::npos) {
        EXPECT_EQ(found, meaning) << abbreviation;
        continue;
      }
      const ZoneRules rules = ParseZoneFile(RealDisk().ReadFile(zones / meaning).value()).value();
      EXPECT_EQ(found.substr(0, found.find(' ')), MeaningAsFound(abbreviation, rules)) << abbreviation;
    }
  }
  EXPECT_EQ(sql.QueryValue("SHOW timezone").value(), "Asia/Kolkata");
  EXPECT_EQ(AskAbbreviations(sql, "Absent").error().code, "22023");
}

TEST(Abbreviations, ASetCrossesAsItsDifferenceFromAnother) {
  const Abbreviations base = {{"IST", "7200"}, {"MSK", "#123"}, {"Z", "0"}};
  const Abbreviations set = {{"IST", "3600 D"}, {"WAT", "-3600"}, {"Z", "0"}};
  EXPECT_EQ(EncodeAbbreviations(set, base), "IST 3600 D,WAT -3600,MSK,");
  EXPECT_EQ(ParseAbbreviations(EncodeAbbreviations(set, base), base), set);
  EXPECT_EQ(ParseAbbreviations(EncodeAbbreviations(base, {}), {}), base);
}

TEST(Abbreviations, WhatWouldSpoilAFileIsLeftOut) {
  EXPECT_EQ(ParseAbbreviations("@INCLUDE 1,A 99999,B x,C 1\nD 2,TOOLONGANAME 1,E 60,", {}),
            (Abbreviations{{"E", "60"}}));
}

TEST(Abbreviations, AFileThatIncludesItselfEnds) {
  const auto read = [](const std::string&) { return "@include Loop\n@OVERRIDE\nist +3600 d # Ireland\n"; };
  EXPECT_EQ(ParseAbbreviationFile("Loop", read), (Abbreviations{{"IST", "3600 D"}}));
}

}  // namespace
}  // namespace pgdiode
