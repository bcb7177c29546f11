#include "site/applied_record.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace pgdiode
