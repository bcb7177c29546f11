#include "past/moments/target.h"

#include <gmock/gmock.h>

#include "base/disk.h"
#include "primary/inventory/zone_rules.h"

namespace pgdiode {
namespace {

using testing::AllOf;
using testing::HasSubstr;

// The time in UTC, the position, or the refusal. It is now 2027-01-05 20:03:00 UTC.
std::string Read(std::string_view text) {
  const auto target = ParseRestoreTarget(text, [] { return WallTime(1'799'179'380s); });
  if (!target) return target.error().Text();
  const WallTime* const time = std::get_if<WallTime>(&*target);
  return time != nullptr ? FormatExactTime(*time) : FormatLsn(std::get<Lsn>(*target));
}

TEST(RestoreTarget, ReadsATimeAsPeopleAndProgramsWriteIt) {
  for (const char* text : {"2027-01-05 14:03:00-05",
                           "2027-01-05 14:03-05:00",
                           "2027-01-05 14:03:00 -0500",
                           "2027-01-05T19:03:00Z",
                           "2027-01-05t19:03:00.000z",
                           "2027-1-5 19:03 utc",
                           "2027/01/05 19:03:00 GMT",
                           "2027-01-06 00:33+05:30",
                           "2027-01-05 14:03:00 EST",
                           "2027-01-05 2:03 PM EST",
                           "2027-01-06 12:03am +5",
                           " '2027-01-05 20:03 CET'\n",
                           "2027-01-05 14:03 America/New_York",
                           "2027-01-05 16:03 America/Argentina/Buenos_Aires",
                           "Tue Jan  5 19:03:00 UTC 2027",
                           "Tue Jan  5 04:03:00 PM -03 2027",
                           "Tue, 05 Jan 2027 14:03:00 -0500",
                           "5 January 2027 19:03 UTC",
                           "January 5, 2027, 2:03 pm EST",
                           "05-Jan-2027 19:03:00 UTC",
                           "@1799175780",
                           "2027-01-05 14:03 america/new_york",
                           "20270105T190300Z",
                           "Jan 5, 2027, 2:03:00\u202fPM EST",
                           "2027-01-05\u00a014:03\u221205",
                           "2027-01-05 2:03 p.m. EST",
                           "Jan. 5th, 2027 at 2:03 pm EST",
                           "5th January 2027 19:03 UTC",
                           "an hour ago",
                           "1 hour ago",
                           "60min ago",
                           "3600 seconds ago"}) {
    EXPECT_EQ(Read(text), "2027-01-05 19:03:00+00") << text;
  }
  EXPECT_EQ(Read("2027-01-05 19:03:10.12345+00"), "2027-01-05 19:03:10.12345+00");
  EXPECT_EQ(Read("2027-01-05 19:03:00,123456789+00:00"), "2027-01-05 19:03:00.123456+00");
  EXPECT_EQ(Read("2027-07-05 14:03 America/New_York"), "2027-07-05 18:03:00+00");
  EXPECT_EQ(Read("2027-01-05 Europe/Berlin"), "2027-01-04 23:00:00+00");
  EXPECT_EQ(Read("2027-07-05 14:03 MET"), "2027-07-05 13:03:00+00");  // As PostgreSQL reads it.
  EXPECT_EQ(Read("2a/7F000000"), "2A/7F000000");
  EXPECT_EQ(Read("2027-01-05 2pm EST"), "2027-01-05 19:00:00+00");
  EXPECT_EQ(Read("2 weeks ago"), "2026-12-22 20:03:00+00");
}

TEST(RestoreTarget, APeriodMayFollowTheMomentOfARoute) {
  for (const char* text :
       {"2027-01-05 19:03:00+00", "2027-01-05 19:03:00.5+00 period 2", "2A/7F000000 period 12"})
    EXPECT_EQ(FormatMoment(ParseNamedMoment(text, {}).value()), text);
  EXPECT_FALSE(ParseNamedMoment("2A/7F000000 period 0", {}));
}

TEST(RestoreTarget, RefusesWhatCouldMeanTwoMoments) {
  EXPECT_THAT(Read("2027-01-05 14:03"),
              AllOf(HasSubstr("no time zone"), HasSubstr("2027-01-05 14:03:00+00:00")));
  EXPECT_THAT(Read("2026-11-01 01:30 America/New_York"),
              AllOf(HasSubstr("occurred twice"), HasSubstr("01:30:00-04:00"), HasSubstr("01:30:00-05:00")));
  EXPECT_THAT(Read("2027-01-05T14:03 01:00"), AllOf(HasSubstr("has no sign"), HasSubstr("%2B")));
  EXPECT_THAT(Read("01/05/2027 14:03 UTC"), HasSubstr("the day or the month first"));
  for (const char* text : {"2027-01-05-14:03", "2027-01-05+14:03", "2027-01-05-1403", "2027-01-05 -05"})
    EXPECT_THAT(Read(text), HasSubstr("a time of day or an offset"));
  for (const char* zone :
       {"CST", "CDT", "PST", "IST", "UTC+2", "Mars/Olympus", "../../../etc/localtime", "localtime", "+25"})
    EXPECT_THAT(Read(std::string("2027-01-05 14:03 ") + zone), HasSubstr("is not a time zone, or has more"));
}

TEST(RestoreTarget, TakesAnAbbreviationOnlyAsEveryZoneMeansIt) {
  std::set<std::pair<std::string, int32_t>> meanings;
  for (const auto& file : std::filesystem::recursive_directory_iterator("/usr/share/zoneinfo")) {
    if (!file.is_regular_file()) continue;
    const ZoneRules rules = ParseZoneFile(RealDisk().ReadFile(file).value_or("")).value_or(ZoneRules());
    for (size_t at = 0; at < rules.size(); ++at) {
      if (at + 1 == rules.size() || rules[at + 1].from > 1'750'000'000)  // No vault is older.
        meanings.emplace(rules[at].abbreviation, rules[at].offset);
    }
  }
  ASSERT_THAT(meanings, testing::Contains(testing::Pair("PST", 8 * 3600)));
  for (const auto& [abbreviation, offset] : meanings) {
    EXPECT_THAT(Read("2027-01-05 20:03 " + abbreviation),
                testing::AnyOf(FormatExactTime(WallTime(1'799'179'380s - offset * 1s)),
                               HasSubstr("more than one meaning")))
        << abbreviation;
  }
}

TEST(RestoreTarget, RefusesWhatMeansNoMoment) {
  EXPECT_THAT(Read("2027-03-14 02:30 America/New_York"),
              AllOf(HasSubstr("skipped"), HasSubstr("01:59:59-05:00"), HasSubstr("03:00:00-04:00")));
  EXPECT_THAT(Read("2027-02-29 10:00Z"), HasSubstr("no such date"));
  EXPECT_THAT(Read("9999-01-01 10:00Z"), HasSubstr("no such date"));
  EXPECT_THAT(Read("2027-01-05 24:10Z"), HasSubstr("no such time"));
  EXPECT_THAT(Read("2027-01-05 13:10 pm UTC"), HasSubstr("no such time"));
  for (const char* text : {"", "yesterday", "14:03 UTC", "2A/"})
    EXPECT_THAT(Read(text), HasSubstr("give one like"));
}

}  // namespace
}  // namespace pgdiode
