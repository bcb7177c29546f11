#include "site/site_plan.h"

#include <gmock/gmock.h>

#include "past/history/config.h"
#include "site/machine_plan.h"
#include "tests/fixtures/node_fixture.h"
#include "tests/fixtures/site_sample.h"
#include "tests/testing/manual.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::StartsWith;

// The sample with more at its end, from line 20 on.
Result<SitePlan> Parse(const std::string& more) { return SitePlan::Parse(kSiteSample + more, "/etc/s.toml"); }

const ConfigValues& ValuesOf(const SitePlan& plan, const ServiceKind& kind, size_t index) {
  return plan.historians.at(0).Of(kind).at(index)->values;
}

TEST(SitePlanTest, PortsPeersAndSiblingsFollowFromTheFile) {
  const SitePlan plan = Parse("").value();
  EXPECT_EQ(ValuesOf(plan, Kinds().mirror, 1).Toml(), R"(channel.listen = "0.0.0.0:24007"
channel.receivers = ["10.1.0.1:29007", "b.example.com:29007"]
channel.siblings = ["10.1.0.1:24007", "[fd00::3]:27007"]
data_dir = "/var/lib/pgdiode/h1.mirror"
key_file = "/etc/pgdiode/keys/h1.mirror.key"
name = "h1-b"
postgres.listen = "0.0.0.0:23007"
role = "live"
status_listen = "0.0.0.0:25007"
)");
  EXPECT_THAT(ValuesOf(plan, Kinds().receiver, 0).Words("channel.peers"), ElementsAre("b.example.com:29007"));
  const Fleet fleet = plan.ToFleet();
  EXPECT_EQ(fleet.members.size(), 5);
  EXPECT_EQ(fleet.members.back().address.Text(), "[fd00::3]:28007");
  EXPECT_EQ(fleet.balancers.at("h1").at(0).Text(), "10.1.0.1:20007");
  EXPECT_THAT(KeyFilesOf(plan, "c"), ElementsAre("h1.mirror.key"));
}

TEST(SitePlanTest, AMachineMayFollowOnlySomeReceivers) {
  const auto parse = [](const std::string& follows) {
    return SitePlan::Parse(Replaced(kSiteSample, "[machine.c]", "[machine.c]\nfollows = " + follows),
                           "/etc/s.toml");
  };
  const SitePlan plan = parse("['b']").value();
  EXPECT_THAT(ValuesOf(plan, Kinds().audit_mirror, 0).Words("channel.receivers"),
              ElementsAre("b.example.com:29007"));
  EXPECT_EQ(ValuesOf(plan, Kinds().mirror, 0).Words("channel.receivers").size(), 2);
  for (const char* wrong : {"['c']", "['b', 'nowhere']"})
    EXPECT_THAT(parse(wrong).error().Text(),
                HasSubstr("machine.c.follows must name machines that have a receiver"));
}

TEST(SitePlanTest, AnotherHistorianChangesNoFileOfTheFirstWhereverItStands) {
  const SitePrograms alone = ProgramsOf(Parse("").value(), "a", "/state");
  const std::string other = "[historian.a0]\nnumber = 1\n";
  for (const std::string& text : {other + kSiteSample, kSiteSample + other}) {
    const SitePrograms both = ProgramsOf(SitePlan::Parse(text, "/etc/s.toml").value(), "a", "/state");
    for (const char* name : {"mirror h1", "balancer h1"})
      EXPECT_TRUE(both.at(name) == alone.at(name)) << name;
    EXPECT_THAT(both.at("receivers").files, testing::IsSupersetOf(alone.at("receivers").files));
    for (const auto& [name, program] : alone) EXPECT_EQ(both.at(name).command, program.command);
  }
}

TEST(SitePlanTest, TheNarrowerTableWinsAndAnAuditMirrorStartsFromALiveOne) {
  const SitePlan plan =
      SitePlan::Parse(Replaced(kSiteSample, "[mirror]",
                               "[mirror]\npostgres = {max_connections = 1, reader_group = 'few'}") +
                          R"(
      mirror.max_clock_skew_s = 3
      mirror.postgres.listen = "0.0.0.0:5433"
      mirror.on.b.max_clock_skew_s = 4
      [machine.a.mirror]
      max_clock_skew_s = 9
      postgres.max_connections = 2
      postgres.bin_dir = "bin")",
                      "/etc/s.toml")
          .value();
  const auto settings = [&](const ServiceKind& kind, size_t index) {
    const ConfigValues& values = ValuesOf(plan, kind, index);
    return fmt::format("{} {} {} {} {}", values.Number("postgres.max_connections"),
                       values.Number("max_clock_skew_s"), values.Text("postgres.reader_group"),
                       values.Address("postgres.listen").port, values.Text("postgres.bin_dir"));
  };
  EXPECT_EQ(settings(Kinds().mirror, 0), "2 3 few 5433 /etc/bin");
  EXPECT_EQ(settings(Kinds().mirror, 1), "1 4 few 5433 ");
  EXPECT_EQ(settings(Kinds().audit_mirror, 0), "1 3 few 26007 ");
}

TEST(SitePlanTest, ADirectoryForAllHistoriansHoldsOneForEach) {
  const SitePlan plan =
      Parse("mirror.on.b.data_dir = '/own'\n[machine.a.mirror]\ndata_dir = '/fast'\npast.directory = '/big'")
          .value();
  EXPECT_EQ(ValuesOf(plan, Kinds().mirror, 0).Text("data_dir"), "/fast/h1.mirror");
  EXPECT_EQ(ValuesOf(plan, Kinds().mirror, 0).Text("past.directory"), "/big/h1.mirror");
  EXPECT_EQ(ValuesOf(plan, Kinds().mirror, 1).Text("data_dir"), "/own");
}

TEST(SitePlanTest, HistoryIsKeptByTheMirrorWithTheVault) {
  const std::string kept =
      "[machine.a.mirror]\npast.keep_days = 9\nhistory.directory = '/years'\nhistory.database = 'd'\n"
      "[historian.h1.mirror.on.a]\nhistory.tables.readings = {time = 'ts', plant_keeps_days = ";
  const SitePlan plan = Parse(kept + "30}").value();
  const auto config =
      history::ReadConfig(ValuesOf(plan, Kinds().mirror, 0), {}).value().value_or(history::Config());
  EXPECT_EQ(config.directory, "/years/h1.mirror");
  EXPECT_EQ(config.series.at(0).plant_keeps, 30 * history::kDay);
  EXPECT_FALSE(history::ReadConfig(ValuesOf(plan, Kinds().mirror, 1), {}).value());
  EXPECT_THAT(Parse(kept + "2}").error().message, HasSubstr("plant_keeps_days must be a number from 5"));
}

TEST(SitePlanTest, AHubHasTheHistoriansThatRunAndEachMirrorAdmitsOnlyItsOwnRoles) {
  const SitePlan plan = Parse(R"(database = "plant"
      [historian.h2]
      number = 8
      retired = true
      [hub]
      machines = "c"
      mapping = [{role = "secret", historians = ["h2"]}, {role = "all", direct = true}]
      group = [{name = "panels", settings = {pgdiode.allow_stale = true}}])")
                            .value();
  EXPECT_THAT(ValuesOf(plan, Kinds().audit_mirror, 0).Words("hub.roles"), ElementsAre("all"));
  EXPECT_THAT(KeyFilesOf(plan, "c"), ElementsAre("h1.hub.key", "h1.mirror.key"));
  EXPECT_THAT(ProgramsOf(plan, "c", "/state").at("hub").files.at("hub/hub.toml"), testing::EndsWith(R"(
[[historian]]
audit_mirrors = ["[fd00::3]:26007"]
database = "plant"
mirrors = ["10.1.0.1:23007", "b.example.com:23007"]
name = "h1"
[[mapping]]
direct = true
role = "all"
[[group]]
name = "panels"
settings = {"pgdiode.allow_stale" = "true"}
)"));
}

TEST(SitePlanTest, AHubLearnsOfRetiredHistoriansAndWhatPlantsMayLackWithoutARestart) {
  const auto hub_with = [](const std::string& first, const std::string& last) {
    const SitePlan plan =
        Parse(first + "\n[hub]\nmachines = 'c'\nmapping = [{role = 'all'}]\n" + last).value();
    return ProgramsOf(plan, "c", "/state").at("hub");
  };
  const SiteProgram hub =
      hub_with("may_lack = ['solar']", "may_lack = ['sqlt_*']\n[historian.h2]\nnumber = 8\nretired = true");
  for (const char* line :
       {R"(may_lack = ["solar"])", R"(may_lack = ["sqlt_*"])", R"(retired_historians = ["h2"])"})
    EXPECT_THAT(hub.files.at("hub/hub.toml"), testing::HasSubstr(line));
  EXPECT_EQ(hub.fixed, hub_with("", "").fixed);

  const SiteProgram with_family = hub_with("", "[[hub.family]]\nname = 'sqlt_data'\ntables = 'sqlt_data_*'");
  EXPECT_THAT(with_family.files.at("hub/hub.toml"), testing::HasSubstr("[[family]]\nname = \"sqlt_data\""));
  EXPECT_EQ(with_family.fixed, hub.fixed);
}

TEST(SitePlanTest, AHistorianWithoutAMirrorStaysOnTheHub) {
  const SitePlan plan = Parse(
                            "\n[hub]\nmachines = 'c'\nmapping = [{role = 'all'}]\n[historian.h2]\nnumber = "
                            "8\nmirror.machines = []")
                            .value();
  EXPECT_THAT(ProgramsOf(plan, "c", "/state").at("hub").files.at("hub/hub.toml"),
              testing::HasSubstr("mirrors = []\nname = \"h2\""));
}

TEST(SitePlanTest, AMistakeIsNamedWithItsLine) {
  for (
      const auto& [more, problem] : std::map<std::string, std::string>{
          {"numbr = 8",
           "20: \"historian.h1.numbr\" is not a key of this file. Hint: [historian.h1] takes audit_mirror, "},
          {"mirror.postgres.buffers = 8", "20: \"historian.h1.mirror.postgres.buffers\" is not a key"},
          {"[miror]\nmachines = []",
           "21: \"miror.machines\" is not a key of this file. Hint: at its top it takes"},
          {"[machine.a.mirror]\nmachines = []", "21: \"machine.a.mirror.machines\" is not a key"},
          {"[[hub.mapping]]", "20: [hub.mapping[0]] needs role"},
          {"[[hub.person]]\nname = 'a'\nlogn = 'ldap'", "22: \"hub.person[0].logn\" is not a key"},
          {"[[hub.mapping]]\nrole = 'r'\nhistorians = ['h9']", "22: hub.mapping[0].historians lists \"h9\""},
          {"database = ''", "20: historian.h1.database is empty"},
          {"[historian.h2]", "20: [historian.h2] needs number"},
          {"[historian.h2]\nnumber = 7", "21: historian.h2.number is that of \"h1\" too"},
          {"[historian.'../x']\nnumber = 8", "20: \"../x\" cannot be a name in [historian]"},
          {"[[historian.h2]]\nnumber = 8", "20: historian.h2 must be a table"},
          {"mirror.machines = ['d']", "20: historian.h1.mirror.machines lists \"d\", which is not a machine"},
          {"mirror.machines = ['a', 'a']", "20: historian.h1.mirror.machines lists \"a\" twice"},
          {"mirror.on.c.name = 'x'", "20: [historian.h1.mirror.on.c] is for a machine that runs no mirror"},
          {"receiver.machines = []", "18: [historian.h1] has no receiver"},
          {"mirror.role = 'audit'", "20: historian.h1.mirror.role cannot be set here"},
          {"mirror.max_clock_skew_s = 0",
           "20: historian.h1.mirror.max_clock_skew_s must be a number from 1 to 60"},
          {"receiver.link.listen = '10.0.0.2:6181'\n[historian.h2]\nnumber = 2",
           "20: the receivers on a cannot listen on both 10.0.0.2:6181 and 0.0.0.0:6181"},
          {"mirror.name = 'x'",
           R"(20: the mirror of "h1" on a and the mirror of "h1" on b would both have the name "x")"},
          {"receiver.status_listen = '0.0.0.0:25007'",
           R"(20: the receiver of "h1" on a and the mirror of "h1" on a would both have port 25007)"},
          {"mirror.data_dir = '/var/lib/pgdiode/h1.receiver/'",
           "20: the receiver of \"h1\" on a and the mirror"},
          {R"(balancer.strict_listen = "a\nprogram:5")",
           R"(20: historian.h1.balancer.strict_listen has "a\x0aprogram")"},
          {"[machine.d]\naddress = '-oProxyCommand'",
           "21: machine.d.address has \"-oProxyCommand\", which is not"},
          {"[machine.d]\naddress = '10.1.0.4:22'", "21: machine.d.address has \"10.1.0.4:22\", which is not"},
          {"[machine.d]\naddress = '10.1.0.010'", "21: machine.d.address has \"10.1.0.010\", which is not"},
          {"[machine.d]\naddress = '10.1.0.1'", "21: machine.d.address is that of machine a too"}}) {
    const Result<SitePlan> plan = Parse(more);
    EXPECT_THAT(plan ? more : plan.error().Text(), StartsWith("/etc/s.toml, line " + problem));
  }
  EXPECT_EQ(SitePlan::Parse(Replaced(kSiteSample, "spool.quota_mb = 64", ""), "s").error().Text(),
            "s, line 18: the receiver of \"h1\" on a needs spool.quota_mb. Hint: set it under [receiver]");
}

TEST(SitePlanTest, AThousandHistoriansHavePortsOfTheirOwn) {
  std::string text = Replaced(kSiteSample, "[fleet]\nmachines = 'a'", "");
  for (int number = 1; number <= 1000; ++number) {
    if (number != 7) text += fmt::format("[historian.site{0}]\nnumber = {0}\n", number);
  }
  EXPECT_EQ(SitePlan::Parse(text, "s").value().Services().size(), 6000);
}

TEST(SitePlanTest, AMachineRefusesAnotherHistoriansKeysUnderThisOnesName) {
  const Site site;
  const std::string text = SampleOnThisMachine(site.path());
  EXPECT_TRUE(TryServices(SitePlan::Parse(text, "s").value(), "c", site.path()));
  ASSERT_TRUE(RealDisk().Rename(site.path() / "h1.mirror.key", site.path() / "h2.mirror.key"));
  const SitePlan renamed = SitePlan::Parse(Replaced(text, "historian.h1", "historian.h2"), "s").value();
  EXPECT_THAT(TryServices(renamed, "c", site.path()).error().message,
              HasSubstr("h2.mirror.key holds the keys of \"h1\""));
}

TEST(SitePlanTest, AMachineRefusesARootThatItsMirrorsCouldNotEnter) {
  const Site site;
  create_directories(site.path() / "bare/proc");
  for (const auto& [root, problem] : std::map<std::string, std::string>{
           {"missing", "is not a system's root directory"}, {"bare", "has no program /usr/bin/getconf"}}) {
    const std::string text =
        Replaced(SampleOnThisMachine(site.path()), "[mirror]",
                 fmt::format("[mirror]\npostgres.root = '{}'", (site.path() / root).string()));
    const Result<> tried = TryServices(SitePlan::Parse(text, "s").value(), "c", site.path());
    EXPECT_THAT(tried ? "" : tried.error().message, HasSubstr(problem));
  }
}

TEST(SitePlanTest, TheManualHasEachTableAsItIsDeclared) {
  for (const auto& [heading, settings] :
       std::map<std::string, SettingList>{{"At the top", SiteSettingList()},
                                          {"A machine", MachineSettingList()},
                                          {"A historian", HistorianSettingList()},
                                          {"A balancer", Kinds().balancer.settings},
                                          {"The fleet page", Kinds().fleet.settings}}) {
    const std::string fault = ManualFault("site-file.md", heading, settings);
    EXPECT_TRUE(fault.empty()) << fault;
  }
}

}  // namespace
}  // namespace pgdiode
