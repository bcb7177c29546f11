#include "hub/node/hub_config.h"

#include <gmock/gmock.h>

#include "hub/node/declarations.h"
#include "hub/node/hub_files.h"
#include "hub/node/hub_settings.h"
#include "tests/fixtures/hub_sample.h"
#include "tests/fixtures/node_fixture.h"
#include "tests/testing/manual.h"

namespace pgdiode {
namespace {

using testing::HasSubstr;

class HubConfigTest : public testing::Test {
 protected:
  Result<HubConfig> Load(const std::string& from = "alice", const std::string& to = "alice") const {
    return LoadHubConfig(site_.Write("hub.toml", Replaced(kHubSample, from, to)));
  }

  const Site site_;
};

TEST_F(HubConfigTest, APastedBlankIsNoPartOfAName) {
  const HubConfig config =
      Load("[[historian]]",
           "[[family]]\nname = 'data\u2060'\ntables = ['a_*\u00a0', '\u3000old\u00a0.b']\n"
           "[[historian]]\nmay_lack = 'solar\u202f'\ndatabase = '\u00a0plant'")
          .value();
  EXPECT_EQ(config.families[0].name, "data");
  EXPECT_THAT(config.families[0].patterns, testing::ElementsAre("*.a_*", "old.b"));
  EXPECT_THAT(config.historians[0].may_lack, testing::ElementsAre("*.solar"));
  EXPECT_EQ(config.historians[0].database, "plant");
}

TEST_F(HubConfigTest, EachMistakeIsNamed) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"for =", "fro =", "\"mapping[0].fro\" is not a key"},
      {"for = ['crew']", "for = ['krew']", "lists \"krew\", which is no [[person]] or [[group]]"},
      {"groups = ['crew']", "groups = ['bob']", "lists \"bob\", which is no [[group]]"},
      {"historians = ['h1']", "historians = ['h2']", "lists \"h2\", which is no [[historian]]"},
      {"historians = ['h1']", "historians = []", "to which no [[mapping]] applies"},
      {"[[historian]]", "[[historian]]\nmay_lack = ['a..b']",
       "may_lack lists \"a..b\", which names no table"},
      {"[[historian]]", "[[historian]]\nmay_lack = 'a.b.c.d'", "which names no table or column"},
      {"[[historian]]", "[[family]]\nname = 'a_*'\ntables = 'a_*'\n[[historian]]", "is no table's name"},
      {"[[historian]]", "[[family]]\nname = 'a'\ntables = 'a_%'\n[[historian]]", "is no pattern of tables"},
      {"[[historian]]", "[[family]]\nname = 'a'\ntables = []\n[[historian]]", "family[0].tables"},
      {"[[historian]]",
       "[[family]]\nname = 'a'\ntables = 'b'\n[[family]]\nname = 'public.a'\ntables = 'c'\n[[historian]]",
       "family[1].name is that of an earlier family"},
      {"'bob'", "'crew'", "person[1].name is that of another person or group"},
      {"'bob'", "'pgdiode'", "\"pgdiode\" is a reserved name"},
      {"'bob'", "'pg_read_all_data'", "is a reserved name"},
      {"'bob'", "'" + std::string(64, 'b') + "'", "is not printable text of 1 to 63 bytes"},
      {"login = 'ldap'", "login = 'kerberos'", "needs the table [kerberos]"},
      {"login = 'ldap'", "login = 'certificate'", "needs the table [client_certificates]"},
      {"login = 'ldap'", "", "person[1].password must be a SCRAM verifier"},
      {"$4096:", "$4096:A", "person[0].password must be a SCRAM verifier"},
      {"'dc=example'", R"("dc=example\nhost all all all trust")", "ldap.base must hold one line"},
      {"base =", "bind_dn = 'cn=hub'\nbase =", "ldap.bind_password_file is missing"},
      {"base =", "bases = ''\nbase =", "\"ldap.bases\" is not a key"},
      {":636'", ":636', '127.0.0.1:389'", "must all have the same port"},
      {"[[group]]", "[[historian]]\nname = 'h1'\nmirrors = '127.0.0.1:1'\n[[group]]",
       "is that of an earlier historian"},
  };
  ASSERT_TRUE(Load());
  for (const auto& [from, to, words] : cases) {
    const Result<HubConfig> config = Load(from, to);
    EXPECT_THAT(config ? "accepted" : config.error().message, HasSubstr(words));
  }
}

TEST_F(HubConfigTest, APlainPasswordIsRefusedAndNeverQuoted) {
  EXPECT_THAT(Load("login = 'ldap'", "password = 'hunter2'").error().Text(),
              testing::Not(HasSubstr("hunter2")));
  EXPECT_TRUE(Load("login = 'ldap'", "password = '" + ScramVerifier("hunter2").value() + "'"));
}

TEST_F(HubConfigTest, AKeyUnderAnotherHistoriansNameIsRefused) {
  HubConfig config = Load().value();
  config.people.ldap.reset();
  Path& file = config.historians[0].key_file;
  ASSERT_TRUE(KeyFile::Read(site_.path() / "h1.mirror.key").value().For(Holder::kHub).Write(file));
  EXPECT_TRUE(HubFiles::Render(config));
  ASSERT_TRUE(RealDisk().Rename(file, site_.path() / "h2.hub.key"));
  file = site_.path() / "h2.hub.key";
  EXPECT_THAT(HubFiles::Render(config).error().message, HasSubstr("is the key of historian \"h1\""));
}

TEST_F(HubConfigTest, AHistorianWhoseMirrorsHaveNoAddressIsStillDeclared) {
  const Declarations declared = Declare(Load().value(), {}, {{"127.0.0.1:5433", {}}}, {{"h1", "key"}});
  EXPECT_EQ(TextAt(declared.servers.at("h1"), "mirrors"), "{}");
}

TEST_F(HubConfigTest, APersonOverridesTheDirectorysEntryUnderAnyOfItsNames) {
  HubConfig config = Load("login = 'ldap'", "login = 'none'").value();
  config.people.groups[0].ldap_filter = "(ou=grid)";
  config.people.listed.push_back({"émile", LoginMethod::kNone});
  const std::set<DirectoryEntry> entries = {{"Bob", "robert"}, {"Émile"}, {"Cora"}};
  const Declarations declared = Declare(config, {{"(ou=grid)", entries}}, {}, {{"h1", "key"}});
  std::vector<std::string> admitted;
  for (const Json& role : declared.roles) {
    if (role.contains("login")) admitted.push_back(TextAt(role, "name"));
  }
  EXPECT_THAT(admitted, testing::UnorderedElementsAre("alice", "Cora"));
}

TEST_F(HubConfigTest, APastedNameCountsAsItLooks) {
  for (const char* pasted : {"'bob '", "' bob'", "'bob\u00a0'", "'\uFEFFbob\u3000 '", "'b\u00adob'"}) {
    HubConfig config = Load("'bob'", pasted).value();
    EXPECT_EQ(config.people.listed[1].name, "bob");
    config.people.listed[1].login = LoginMethod::kNone;
    config.people.groups[0].ldap_filter = "(ou=grid)";
    EXPECT_EQ(Declare(config, {{"(ou=grid)", {{"bob"}, {"Bob\u00a0"}}}}, {}, {{"h1", "key"}}).people, 1);
  }
  EXPECT_EQ(Load("'bob'", "'bob\u00a0 lee'").value().people.listed[1].name, "bob lee");
  EXPECT_TRUE(Load("for = ['crew']", "for = ['crew ']"));
}

TEST_F(HubConfigTest, NobodyGainsARoleThatAnUnansweredGroupMightDeny) {
  HubConfig config = Load().value();
  config.people.groups = {{"contractors", "c"}, {"engineers", "e"}, {"managers", "m"}};
  config.people.mappings = {{"chief", {{"managers"}}}, {"guest", {{"contractors"}}}, {"reader"}};
  const DirectoryMembers before = {{"c", {}}, {"e", {{"lars"}}}};
  DirectoryMembers now = {{"c", {}}, {"e", {{"lars"}, {"nina"}, {"mia"}}}, {"m", {{"mia"}}}};
  LeaveOutDoubtful(config, before, {}, now);
  EXPECT_EQ(now.at("e").size(), 3);
  LeaveOutDoubtful(config, before, {"c"}, now);
  EXPECT_THAT(now.at("e"), testing::ElementsAre(DirectoryEntry{"lars"}, DirectoryEntry{"mia"}));
}

TEST_F(HubConfigTest, AMappingThatEarlierOnesHideIsWarnedOf) {
  using Names = std::vector<std::string>;
  HubConfig config =
      Load("[[group]]",
           "[[historian]]\nname = 'h2'\nmirrors = '127.0.0.1:1'\n[[mapping]]\nrole = 'r'\n[[group]]")
          .value();
  const auto warnings = [&](const std::vector<RoleMapping>& mappings) {
    config.people.mappings = mappings;
    return Declare(config, {}, {}, {{"h1", "key"}, {"h2", "key"}}).warnings;
  };
  const RoleMapping all{"all"};
  const RoleMapping crew{"crew", Names{"crew"}};
  const RoleMapping alice{"own", Names{"alice"}};
  const RoleMapping first{"first", std::nullopt, Names{"h1"}};
  const RoleMapping second{"second", std::nullopt, Names{"h2"}};
  EXPECT_THAT(warnings({all, crew}), testing::ElementsAre(HasSubstr("mapping[1], to the role \"crew\"")));
  EXPECT_THAT(warnings({crew, alice}), testing::ElementsAre(HasSubstr("mapping[1]")));
  EXPECT_THAT(warnings({first, second, all}), testing::ElementsAre(HasSubstr("mapping[2]")));
  EXPECT_THAT(warnings({alice, first, crew, all}), testing::IsEmpty());
  EXPECT_THAT(warnings({crew, {"both", Names{"alice", "bob"}}}), testing::IsEmpty());
  EXPECT_THAT(warnings({all, {"for the catalogs", Names{}}}), testing::IsEmpty());
}

TEST_F(HubConfigTest, FilesMayBeSavedOnWindows) {
  create_directory(site_.path() / "sql");
  site_.Write("sql/VIEWS.SQL", "\uFEFFSELECT 1;\r\n");
  site_.Write("password", "\uFEFFsecret\r\n");
  const HubConfig config =
      Load("[ldap]", "sql_dir = 'sql'\n[ldap]\nbind_dn = 'cn=hub'\nbind_password_file = 'password'").value();
  EXPECT_EQ(config.people.ldap.value_or(LdapConfig{}).bind_password, "secret");
  ASSERT_EQ(config.sql_files.size(), 1);
  EXPECT_EQ(config.sql_files[0].text, "SELECT 1;\r\n");
}

TEST(HubSettingsTest, TheManualHasEachTableAsItIsDeclared) {
  for (const auto& [heading, settings] :
       std::map<std::string, SettingList>{{"Hub", HubSettingList()},
                                          {"`[[historian]]`", HubHistorianSettingList()},
                                          {"`[[family]]`", HubFamilySettingList()},
                                          {"`[[person]]`", PersonSettingList()},
                                          {"`[[group]]`", GroupSettingList()},
                                          {"`[[mapping]]`", MappingSettingList()},
                                          {"`[ldap]`", LdapSettingList()},
                                          {"`[kerberos]`", KerberosSettingList()},
                                          {"`[client_certificates]`", ClientCertificateSettingList()}}) {
    const std::string fault = ManualFault("configuration.md", heading, settings);
    EXPECT_TRUE(fault.empty()) << fault;
  }
}

}  // namespace
}  // namespace pgdiode
