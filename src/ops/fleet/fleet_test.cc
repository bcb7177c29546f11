#include <gmock/gmock.h>

#include "ops/fleet/monitor.h"
#include "ops/fleet/table.h"
#include "tests/fixtures/keys_fixture.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

Json Node(const char* role, const char* state, const Json& more = Json::object()) {
  Json node = {{"role", role},
               {"historian", "h1"},
               {"state", state},
               {"address", "a:1"},
               {"plant", {{"streaming", true}, {"heard_seconds_ago", 0.1}}}};
  node.merge_patch(more);
  return node;
}

Json Mirror(const char* name, const char* state, double lag, const Json& more = Json::object()) {
  Json mirror = Node("mirror", state, {{"name", name}, {"open", true}, {"lag_seconds", lag}});
  mirror.merge_patch(more);
  return mirror;
}

Json Dead(const char* role) { return ReportOf({"h1", role, {"b", 2}}, Fail("refused")); }

Json Sum(const std::vector<Json>& nodes) {
  std::vector<Report> reports(nodes.size());
  std::ranges::transform(nodes, reports.begin(),
                         [](const Json& node) { return std::make_shared<Json>(node); });
  return Summarize(reports);
}

TEST(SummaryTest, TheLagIsThatOfTheSlowestLiveMirrorAndAnAuditMirrorMayTrail) {
  const Json audit = {{"mirror_role", "audit"}, {"cause", "backlog"}};
  Json summary =
      Sum({Mirror("a", "live", 0.2), Mirror("b", "live", 0.9), Mirror("c", "catching_up", 900, audit)});
  EXPECT_EQ(summary["state"], "live");
  EXPECT_EQ(summary["lag_seconds"], 0.9);
  summary =
      Sum({Mirror("a", "stale", 70), Mirror("b", "stale", 60), Node("mirror", "starting"), Dead("mirror")});
  EXPECT_EQ(summary["state"], "stale");
  EXPECT_EQ(summary["lag_seconds"], 60);
}

TEST(SummaryTest, ASpareSenderIsNoProblemAndDoesNotSpeakForThePlant) {
  const Json spare =
      Node("sender", "spare", {{"plant", {{"run", "unheard"}, {"heard_seconds_ago", nullptr}}}});
  const Json summary = Sum({spare, Mirror("a", "live", 0.2, {{"plant", {{"run", "heard"}}}})});
  EXPECT_EQ(summary["state"], "live");
  EXPECT_EQ(summary["plant"]["run"], "heard");
  EXPECT_EQ(Sum({spare})["state"], "live");
}

TEST(SummaryTest, ALiveReceiverDoesNotVouchForMirrorsThatDoNotAnswer) {
  Json summary = Sum({Node("receiver", "live"), Dead("mirror")});
  EXPECT_EQ(summary["state"], "unreachable");
  EXPECT_EQ(summary["lag_seconds"], nullptr);
  EXPECT_EQ(Sum({Mirror("a", "splendid", 0)})["state"], "unreachable");
}

TEST(SummaryTest, EachKindOfProblemDegradesALiveHistorian) {
  const std::vector<std::pair<Json, std::string>> cases = {
      {Dead("receiver"), "unreachable: refused"},
      {Mirror("b", "halted", 99, {{"reason", "a gap"}}), "halted: a gap"},
      {Mirror("b", "halted", 99, {{"reason", "halted at 0/1: a gap"}}), "halted at 0/1: a gap"},
      {Mirror("b", "live", 0, {{"warnings", {"a collation"}}}), "a collation"},
      {Node("receiver", "live", {{"trouble", "disk full"}}), "disk full"},
      {Node("receiver", "live", {{"plant", {{"heard_seconds_ago", 0}, {"trouble", "slot"}}}}), "slot"},
      {Node("receiver", "live", {{"link", {{"recent", {{"over_budget", true}}}}}}),
       "the link loses more than its budget"},
      {Node("receiver", "live", {{"link", {{"has_fibre", true}}}}),
       "nothing comes over its fibre, and it follows its peers"},
  };
  for (const auto& [node, text] : cases) {
    Json summary = Sum({node, Mirror("a", "live", 0.2)});
    EXPECT_EQ(summary["state"], "degraded") << text;
    ASSERT_EQ(summary["problems"].size(), 1);
    EXPECT_EQ(summary["problems"][0]["text"], text);
  }
}

TEST(SummaryTest, SilenceIsOneProblemAndShowsNeitherLossNorHoles) {
  const Json silent = {{"reason", "cut"},
                       {"plant", {{"silent", true}}},
                       {"holes", {{"count", 0}, {"bytes", 0}}},
                       {"link", {{"recent", {{"loss_ratio", 0}}}}}};
  Json summary = Sum({Node("receiver", "stale", silent), Mirror("a", "stale", 9, silent)});
  EXPECT_EQ(summary["problems"],
            Json::parse(R"([{"text": "stale: cut", "nodes": ["a", "receiver a:1"], "state": "stale"}])"));
  EXPECT_EQ(summary["plant"]["state"], "silent");
  EXPECT_TRUE(summary["link"].is_null() && summary["holes"].is_null());
}

TEST(SummaryTest, ABaseCopyHasGotAsFarAsItHasArrived) {
  const Json copying = {
      {"plant", {{"base_copy", {{"owed", true}, {"bytes", 500}, {"estimated_bytes", 1000}}}}},
      {"spool", {{"copy_bytes", 250}}}};
  EXPECT_THAT(NodeTable(Node("receiver", "live", copying)),
              HasSubstr("sending a base copy: 250 B of about 1.0 kB (25%)\n"));
}

TEST(SummaryTest, AReceiverHasOneNameThoughItsPeersKnowAnotherPort) {
  Json summary = Sum({Node("receiver", "live", {{"listen", "a:22"}}),
                      Mirror("m", "live", 0, {{"trouble", "receiver a:22: reset; receiver a:222: reset"}})});
  EXPECT_EQ(summary["problems"][0]["text"], "receiver a:1: reset; receiver a:222: reset");
}

TEST(SummaryTest, ReadersAreRefusedUnlessSomeBalancerLeadsToAMirror) {
  const Json mirror = Mirror("a", "live", 0.2, {{"listen", "a:2"}});
  Json summary = Sum({Dead("receiver"), Mirror("b", "halted", 9), mirror, Dead("balancer")});
  EXPECT_EQ(summary["readers"]["refused"], true);
  EXPECT_EQ(summary["problems"][0]["nodes"], Json::array({"balancer b:2"}));
  EXPECT_EQ(summary["problems"][1]["nodes"][0], "b");
  EXPECT_EQ(Sum({mirror, Node("balancer", "live", {{"open", false}})})["readers"]["refused"], true);
  summary = Sum({mirror, Dead("balancer"), Node("balancer", "live", {{"open", true}})});
  EXPECT_EQ(summary["readers"], Json::parse(R"({"mirrors": 1, "serving": 1, "addresses": ["a:1"],
                                                "refused_at": ["b:2"], "refused": false})"));
}

TEST(OnsetsTest, AProblemDatesFromTheNodeThatHasHadItLongest) {
  const auto dead = [](const char* name, const char* since, const char* reason = "refused") {
    return Node("receiver", "unreachable",
                {{"name", name}, {"unreachable_since", since}, {"reason", reason}});
  };
  const auto warning = [](const char* text) { return Mirror("m", "live", 0, {{"warnings", {text}}}); };
  Onsets onsets;
  const auto problems_of = [&](const std::vector<Json>& nodes) {
    Json summary = Sum(nodes);
    onsets.Date(summary);
    return summary["problems"];
  };
  EXPECT_EQ(problems_of({warning("9 s late")})[0]["since"]["or_earlier"], true);
  Json problems = problems_of({dead("b", "2026-02"), dead("a", "2026-03"), warning("10 s late")});
  EXPECT_EQ(problems[0]["since"], Json::parse(R"({"time": "2026-02", "or_earlier": false})"));
  EXPECT_EQ(problems[1]["since"]["or_earlier"], true);
  problems = problems_of({dead("a", "", "silent"), warning("its disk is full")});
  EXPECT_EQ(problems[0]["since"]["time"], "2026-03");
  EXPECT_EQ(problems[1]["since"]["or_earlier"], false);
}

TEST(SummaryTest, AHubNamesMirrorsAndKeepsAllItsProblems) {
  const Json hub =
      Node("hub", "live", {{"historian", ""}, {"warnings", {"a", "b", "c", "mirror a:2: refused"}}});
  const std::array reports = {std::make_shared<const Json>(Mirror("m", "live", 0, {{"listen", "a:2"}})),
                              std::make_shared<const Json>(hub)};
  Json summary = FleetSnapshot(reports).ToJson()["hubs"][0];
  EXPECT_EQ(summary["more_problems"], 1);
  EXPECT_EQ(summary["further_problems"][0]["text"], "mirror m of h1: refused");
}

TEST(ReportTest, ANodeThatListensEverywhereIsFoundWhereItsStatusIs) {
  const std::string answer = Dump(Node("mirror", "live", {{"listen", "0.0.0.0:5433"}}));
  EXPECT_EQ(ReportOf({"h1", "mirror", {"corp-a", 6190}}, answer)["listen"], "corp-a:5433");
}

TEST(ReportTest, OnlyTheNodeThatWasMeantIsBelieved) {
  const auto reason = [](const std::string& answer) {
    return TextAt(ReportOf({"h1", "mirror"}, answer), "reason");
  };
  EXPECT_EQ(reason(Dump(Node("mirror", "live"))), "");
  EXPECT_EQ(reason(Dump(Node("mirror", "live", {{"historian", "h2"}}))),
            R"(a mirror of historian "h2" answers there)");
  EXPECT_EQ(reason(Dump(Node("receiver", "live"))), R"(a receiver of historian "h1" answers there)");
  const std::string deep = std::string(100'000, '[') + std::string(100'000, ']');
  for (const std::string& junk : {std::string("<html>"), std::string("7"), deep})
    EXPECT_EQ(reason(junk), "something answers that is not a pgdiode node");
  EXPECT_EQ(reason(R"({"role": "mirror", "state": "live", "x": )" + deep + "}"), reason(deep));
}

TEST(TableTest, NothingThatANodeSaysCanCommandTheTerminal) {
  const char* hostile = "\x1b[2J\r\n\u009b\u2028é";
  const Json node = Mirror(hostile, "live", 0.2, {{"trouble", hostile}, {"historian", hostile}});
  const std::string fleet =
      FleetTable(FleetSnapshot(std::array{std::make_shared<const Json>(node)}).ToJson());
  for (const std::string& table : {fleet, NodeTable(node)}) {
    EXPECT_THAT(table, HasSubstr(R"(\u001b[2J\u000d\u000a\u009b\u2028)"
                                 "é"));
    for (const char* raw : {"\x1b", "\r", "\u009b", "\u2028"}) EXPECT_THAT(table, Not(HasSubstr(raw)));
  }
}

class MonitorTest : public ::testing::Test {
 protected:
  void Hear(const char* state, double lag, Duration at) {
    monitor.Note(0, Mirror("a", "live", 0.2), start + at);
    monitor.Note(1, Mirror("b", state, lag, {{"historian", "h2"}}), start + at);
    monitor.Tick(start + at);
  }
  Json Get(const char* path, Duration at) { return Json::parse(monitor.Answer(path, start + at).body); }

  const Instant start{100h};
  Monitor monitor{{.members = {{"h1", "mirror", {"a", 1}}, {"h2", "mirror", {"b", 2}}}}};
};

TEST_F(MonitorTest, TheWorstComesFirstAndKeepsItsNumber) {
  Hear("stale", 9, 0s);
  Json view = Get("/view/2m", 0s);
  EXPECT_EQ(view["state"], "stale");
  EXPECT_EQ(view["historians"][0]["number"], 1);
  EXPECT_EQ(Get("/view/2m/1", 0s)["name"], "h2");
  EXPECT_EQ(monitor.Answer("/view/2m/2", start).status, 404);
}

TEST_F(MonitorTest, ALongSpanKeepsAShortOutageAndTimeUnwatchedIsAGap) {
  Hear("live", 0.2, 0s);
  Hear("stale", 9, 1s);
  Hear("live", 0.3, 4s);
  Json history = Get("/view/2m/1", 4s)["history"];
  EXPECT_EQ(history["states"], std::string(115, '-') + "72--7");
  EXPECT_THAT(Dump(history["lag_seconds"]), ::testing::EndsWith("null,0.2,9.0,null,null,0.3]\n"));
  history = Get("/view/24h/1", 4s)["history"];
  EXPECT_EQ(history["states"], std::string(119, '-') + "2");
  EXPECT_EQ(history["lag_seconds"].back(), 9);
  Hear("live", 0.2, 125s);
  EXPECT_EQ(Get("/view/2m/1", 125s)["history"]["states"], std::string(119, '-') + "7");
}

TEST_F(MonitorTest, AHistorianKeepsItsPastInAChangedFleet) {
  Hear("stale", 9, 0s);
  Monitor next({.members = {{"h2", "mirror", {"b", 2}}}}, &monitor);
  next.Note(0, Mirror("b", "live", 0.2, {{"historian", "h2"}}), start + 1s);
  next.Tick(start + 1s);
  EXPECT_EQ(Json::parse(next.Answer("/view/2m/0", start + 1s).body)["history"]["states"],
            std::string(118, '-') + "27");
}

TEST_F(MonitorTest, AReceiverAloneDoesNotMakeAHistorianLive) {
  Monitor partial({.members = {{"h1", "receiver", {"a", 1}}}});
  partial.Note(0, Node("receiver", "live"), start);
  partial.Tick(start);
  EXPECT_THAT(partial.Answer("/status", start).body, HasSubstr("no mirror is listed"));
  EXPECT_EQ(Json::parse(partial.Answer("/status", start).body)["state"], "degraded");
}

TEST_F(MonitorTest, AHubIsNoHistorianAndADeadOneDegradesTheFleet) {
  const Fleet::Member hub{"", "hub", {"b", 2}};
  Monitor both({.members = {{"h1", "mirror", {"a", 1}}, hub}});
  const auto status_after = [&](const Result<std::string>& answer) {
    both.Note(0, Mirror("a", "live", 0.2), start);
    both.Note(1, ReportOf(hub, answer), start);
    both.Tick(start);
    return Json::parse(both.Answer("/status", start).body);
  };
  Json status =
      status_after(R"({"role": "hub", "name": "front", "state": "live", "listen": "0.0.0.0:5440"})");
  EXPECT_EQ(status["state"], "live");
  EXPECT_EQ(status["historians"].size(), 1);
  status = status_after(Fail("refused"));
  EXPECT_EQ(status["state"], "degraded");
  EXPECT_THAT(FleetTable(status), HasSubstr("front  unreachable  b:5440\n"));
  EXPECT_EQ(status_after(Dump(Node("mirror", "live")))["hubs"][0]["state"], "unreachable");
  EXPECT_EQ(Json::parse(both.Answer("/targets", start).body)[1]["labels"]["role"], "hub");
}

TEST_F(MonitorTest, OldReportsAreNeverServedAsThePresent) {
  EXPECT_EQ(monitor.Answer("/status", start).status, 503);
  Hear("live", 0.2, 0s);
  EXPECT_EQ(monitor.Answer("/status", start).status, 200);
  EXPECT_EQ(monitor.Answer("/status", start + 3s).status, 503);  // The ticks have stopped.
  monitor.Tick(start + 4s);                                      // The polls have stopped.
  EXPECT_EQ(monitor.Answer("/status", start + 4s).status, 503);
  EXPECT_EQ(monitor.Answer("/", start + 4s).status, 200);
}

class FleetFileTest : public ::testing::Test {
 protected:
  Result<Fleet> Read(const std::string& text) const {
    TomlFile file = TRY(TomlFile::Load(site.Write("fleet.toml", text)));
    return ReadFleet(file);
  }
  std::string Complaint(const std::string& text) const { return Read(text).error().Text(); }

  Site site;
  const std::string first = "[[historian]]\nname = \"a\"\nmirrors = \"m:1\"\n";
};

TEST_F(FleetFileTest, AFileFromWindowsWorks) {
  const Fleet fleet =
      Read("\xEF\xBB\xBF[[historian]] \r\nname = \"a\"\r\n\r\nmirrors = [\"m:1\"]\r\nreceivers = [\"r:1\"]")
          .value();
  ASSERT_EQ(fleet.members.size(), 2);
  EXPECT_EQ(fleet.members[0].role + fleet.members[0].address.Text(), "receiverr:1");
}

TEST_F(FleetFileTest, EachMistakeIsNamedWithItsLine) {
  EXPECT_THAT(Complaint(""), HasSubstr("historian is missing"));
  EXPECT_THAT(Complaint("[historian]\nname = \"a\""),
              HasSubstr("line 1: historian must be written as [[historian]]"));
  EXPECT_THAT(Complaint(first + first),
              HasSubstr("line 5: historian[1].name is that of an earlier historian"));
  EXPECT_THAT(Complaint(first + Replaced(first, "\"a\"", "\"b\"")),
              HasSubstr("line 6: historian[1].mirrors lists m:1, which"));
  EXPECT_THAT(Complaint(first + "[[historian]]\nname = \"b\""),
              HasSubstr("line 4: historian[1] has no nodes"));
  EXPECT_THAT(Complaint(first + "recievers = []"),
              HasSubstr("line 4: \"historian[0].recievers\" is not a key"));
}

TEST(StatusUrlTest, TheSchemeAndThePathAreOptional) {
  for (const char* url : {"[::1]:80", "http://[::1]:80", "HTTP://[::1]:80/", "http://[::1]:80/status"})
    EXPECT_EQ(ParseStatusUrl(url)->Text(), "[::1]:80");
  for (const char* url : {"https://a:1", "a", "mirror.toml", "a:1/metrics"})
    EXPECT_FALSE(ParseStatusUrl(url));
}

}  // namespace
}  // namespace pgdiode
