#include "hub/node/removals.h"

#include <gmock/gmock.h>

#include "hub/node/hub_config.h"
#include "tests/fixtures/hub_sample.h"
#include "tests/fixtures/node_fixture.h"

namespace pgdiode {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kBob = "[[person]]\nname = 'bob'\nlogin = 'ldap'\n";

class RemovalsTest : public testing::Test {
 protected:
  // Those who may still log in, or why the file tells nothing.
  std::string Admitted(const std::string& refused, const std::string& in_force = std::string(kHubSample)) {
    const HubConfig running = LoadHubConfig(site_.Write("hub.toml", in_force)).value();
    const Path path = site_.Write("hub.toml", refused);
    EXPECT_FALSE(LoadHubConfig(path)) << refused;
    const Result<People> people = PeopleOfRefusedFile(running, path);
    if (!people) return people.error().message;
    people_ = *people;
    std::string names;
    for (const Person& person : people->listed)
      names += person.login == LoginMethod::kNone ? "" : person.name;
    return names;
  }

  const Site site_;
  People people_;
};

TEST_F(RemovalsTest, ARemovalCountsBesideAnyOtherMistake) {
  const std::string without_bob = Replaced(kHubSample, kBob, "");
  for (const auto& [from, to] : std::vector<std::pair<std::string, std::string>>{
           {"['crew']\nhistorians", "['crew', 'bob']\nhistorians"},
           {"['crew']\nhistorians", "['crw']\nhistorians"},
           {"data_dir", "sql_dirr = 'x'\ndata_dir"},
           {"5440", "port"},
           {"base =", "bsae ="},
           {"password = 'SCRAM", "password = 'SCRUM"},
           {"role = 'reader'", "role = 'reader'\ndirect = 'yes'"}}) {
    EXPECT_EQ(Admitted(Replaced(without_bob, from, to)), "alice") << to;
    EXPECT_EQ(people_.RoleOf(people_.listed[0], "h1").role, "reader") << to;
    EXPECT_THAT(people_.listed[0].verifier, testing::StartsWith("SCRAM"));
  }
}

TEST_F(RemovalsTest, SoDoAMembershipAndAMapping) {
  const std::string wrong = Replaced(kHubSample, "5440", "port");
  EXPECT_EQ(Admitted(Replaced(wrong, "groups = ['crew']", "")), "alicebob");
  EXPECT_THAT(people_.listed[0].groups, ElementsAre());
  EXPECT_EQ(Admitted(Replaced(wrong, "for = ['crew']", "for = ['bob']")), "alicebob");
  EXPECT_EQ(people_.RoleOf(people_.listed[0], "h1").role, "");
}

TEST_F(RemovalsTest, WhoLosesAGroupInASiteFileDoesNotGetTheNextMapping) {
  const std::string in_force =
      "[[hub.group]]\nname = 'crew'\n[[hub.person]]\nname = 'carol'\ngroups = ['crew']\n";
  for (const std::string& refused :
       {Replaced(in_force, "['crew']", "['crw']"), Replaced(in_force, "= 'crew'", "= 'staff'")})
    EXPECT_THAT(WithRemovals(in_force, refused, PeoplesFile::kOfSite).value(), HasSubstr("login = 'none'"))
        << refused;
}

TEST_F(RemovalsTest, ATablesNameIsNoStrayPerson) {
  const std::string file = std::string("[[family]]\nname = 'public.personnel'\n") + kBob;
  EXPECT_TRUE(CheckTellsOfRemovals(file, file, PeoplesFile::kOfHub));
}

TEST_F(RemovalsTest, TheLastPersonOfAFileCanBeRemoved) {
  const std::string head =
      Replaced(Replaced(kHubSample, kBob, ""), "for = ['crew']", "for = ['crew', 'bob']");
  EXPECT_EQ(Admitted(head, head + kBob), "alice");
}

TEST_F(RemovalsTest, AFileThatIsCutShortShutsNobodyOut) {
  const std::string sample(kHubSample);
  for (size_t end = 0; end < sample.rfind("role"); end = sample.find('\n', end) + 1)
    EXPECT_THAT(Admitted(sample.substr(0, end)), HasSubstr("cut short")) << end;
}

TEST_F(RemovalsTest, NorDoesAnUnknownKeyWherePeopleCouldStand) {
  for (const auto& [from, to] : std::vector<std::pair<std::string, std::string>>{
           {"[[person]]\nname = 'bob'", "[[persons]]\nname = 'bob'"},
           {"[[person]]\nname = 'bob'", "[[Person]]\nname = 'bob'"},
           {"[[person]]\nname = 'bob'", "[[ldap.person]]\nname = 'bob'"},
           {"name = 'bob'", "nmae = 'bob'"},
           {"groups =", "group ="}})
    EXPECT_THAT(Admitted(Replaced(kHubSample, from, to)), HasSubstr("unknown key")) << to;
}

}  // namespace
}  // namespace pgdiode
