#include "site/applied_record.h"

#include <gmock/gmock.h>

#include "site/serial.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

constexpr const char* kSite = R"(machine.a.address = '127.0.0.1'
receiver = {machines = 'a', spool.quota_mb = 256}
mirror.machines = 'a'
historian.north.number = 1
historian.south.number = 2
hub.group = [{name = 'staff', ldap_filter = '(ou=staff)'}]
)";

// Why the last of these additions to the site is refused after the others, or "" if it is not.
std::string Refusal(std::initializer_list<const char*> additions) {
  AppliedRecord record;
  Result<> checked;
  for (const char* addition : additions) {
    EXPECT_TRUE(checked) << checked.error().message;
    const SitePlan plan = SitePlan::Parse(std::string(kSite) + addition, "site.toml").value();
    checked = record.Check(plan);
    record.Note(plan);
  }
  return checked ? "" : checked.error().message;
}

TEST(AppliedRecordTest, AnAddressForReadersGoesToNoOtherHistorian) {
  const char* north = "historian.north.mirror.postgres.listen = '0.0.0.0:5432'";
  EXPECT_EQ(Refusal({north, "", "historian.north.retired = true", north}), "");
  EXPECT_THAT(Refusal({north, "", "historian.south.mirror.postgres.listen = '127.0.0.1:5432'"}),
              HasSubstr(R"(127.0.0.1:5432 on a, where readers expect "north")"));
}

TEST(AppliedRecordTest, AccessThatWasTakenAwayDoesNotComeBack) {
  const char* member = "hub.person = [{name = 'bob', login = 'ldap', groups = 'staff'}]";
  const char* alone = "hub.person = [{name = 'bob', login = 'ldap'}]";
  const char* barred = "hub.person = [{name = 'bob', login = 'none'}]";
  EXPECT_EQ(Refusal({"", alone, member, alone, "", barred}), "");
  EXPECT_THAT(Refusal({member, alone, member}), HasSubstr(R"("bob" as a member of "staff")"));
  EXPECT_THAT(Refusal({alone, barred, alone}), HasSubstr(R"(the login of "bob")"));
  EXPECT_THAT(Refusal({"", barred, ""}), HasSubstr(R"(let the directory admit "bob")"));
}

TEST(AppliedRecordTest, AnOldCopyIsRefusedButAnEditMayTakeAChangeBack) {
  AppliedRecord record;
  std::string file = kSite;
  const auto apply = [&](const std::string& text, bool forced = false) {
    const SitePlan plan = SitePlan::Parse(record.Numbered(text, forced), "site.toml").value();
    if (const Result<> checked = record.Check(plan); !checked && !forced) return checked.error().message;
    record.Note(plan);
    file = plan.text;
    return std::to_string(SerialOf(file));
  };
  EXPECT_EQ(apply(file + "# A tool wrote this."), "1");
  EXPECT_EQ(apply(kSite), "1");
  const std::string old = file;
  const std::string change = "mirror.max_clock_skew_s = 9\n";
  EXPECT_EQ(apply(file + change), "2");
  EXPECT_THAT(apply(old + "# An edit."), HasSubstr("undo the changes up to serial 2, since it has serial 1"));
  EXPECT_THAT(apply(kSite), HasSubstr("since it has no serial"));
  EXPECT_EQ(apply(file.substr(0, file.size() - change.size())), "3");
  EXPECT_EQ(apply(file), "3");
  EXPECT_EQ(apply(old + change, /*forced=*/true), "4");
  EXPECT_EQ(apply(kSite, /*forced=*/true), "1");
}

TEST(AppliedRecordTest, AFileFromBeforeSerialsGetsOneThoughItIsUnchanged) {
  AppliedRecord record;
  const SitePlan old = SitePlan::Parse(kSite, "site.toml").value();
  record.Note(old);
  std::string file = kSite;
  for (const char* edit : {"", "mirror.max_clock_skew_s = 9\n"}) {
    file = record.Numbered(file.append(edit), /*forced=*/false);
    const SitePlan plan = SitePlan::Parse(file, "site.toml").value();
    ASSERT_TRUE(record.Check(plan));
    record.Note(plan);
  }
  EXPECT_FALSE(record.Check(old));
}

TEST(AppliedRecordTest, ASerialOutlastsAnEditorOnWindows) {
  EXPECT_EQ(SerialOf("\uFEFF# Serial 12 of this site file.\r\n"), 12);
  EXPECT_THAT(WithSerial("a = 1\r\nb = 2", 3),
              testing::MatchesRegex("a = 1\r\nb = 2\r\n# Serial 3 [^\n]*\r\n"));
}

}  // namespace
}  // namespace pgdiode
