#include "primary/inventory/zone_rules.h"

#include <gtest/gtest.h>

#include "primary/inventory/zone_survey.h"
#include "primary/plant_checks.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

const Path kZones = "/usr/share/zoneinfo";

TEST(ZoneRules, SqlFindsWhatTheFileSaysAndAMadeFileSaysTheSame) {
  const PostgresServer server;
  Connection sql = Connection::Open(server.Conninfo(), PlantSession()).value();
  // A server may have been built with zones of its own.
  const Path zones = server.Sql(
      "SELECT coalesce(substring(o.setting FROM '--with-system-tzdata=([^'']+)'), s.setting || '/timezone') "
      "FROM pg_config o, pg_config s WHERE o.name = 'CONFIGURE' AND s.name = 'SHAREDIR'");
  for (const char* name : {"UTC", "CET", "Africa/Casablanca", "America/Nuuk", "Asia/Jerusalem",
                           "Australia/Lord_Howe", "Europe/Dublin", "Pacific/Chatham"}) {
    const std::string file = RealDisk().ReadFile(zones / name).value();
    const ZoneRules asked = AskZone(sql, name).value();
    EXPECT_EQ(EncodeZone(AsFound(ParseZoneFile(file).value(), kGridForRules)), EncodeZone(asked)) << name;
    EXPECT_EQ(ParseZone(EncodeZone(asked)), asked) << name;
    EXPECT_EQ(AsFound(ParseZoneFile(MakeZoneFile(asked, {Footer(file)})).value(), kGridForRules), asked)
        << name;
  }
}

TEST(ZoneRules, AMadeFileGoesOnByTheFooterThatFitsItsRules) {
  const auto file = [](const char* name) { return RealDisk().ReadFile(kZones / name).value(); };
  const ZoneRules berlin = AsFound(ParseZoneFile(file("Europe/Berlin")).value(), kGridForRules);
  std::set<std::string> footers = {Footer(file("Australia/Sydney")), Footer(file("Europe/London")), "UTC0"};
  EXPECT_EQ(Footer(MakeZoneFile(berlin, footers)), "");
  footers.insert(Footer(file("Europe/Paris")));
  EXPECT_EQ(Footer(MakeZoneFile(berlin, footers)), "CET-1CEST,M3.5.0,M10.5.0/3");
}

TEST(ZoneRules, MalformedInputIsRejected) {
  const std::string file = RealDisk().ReadFile(kZones / "Europe/Berlin").value();
  EXPECT_FALSE(ParseZoneFile(file.substr(0, file.size() / 2)));
  EXPECT_FALSE(ParseZoneFile(file + "A1B,M13.1.1,M1.1.1\n"));
  for (const char* text : {"", "x", "0 3600", "0 0 UTC,0 1 A", "0 0 UTC,9223372036854775807 1 A"})
    EXPECT_FALSE(ParseZone(text)) << text;
}

}  // namespace
}  // namespace pgdiode
