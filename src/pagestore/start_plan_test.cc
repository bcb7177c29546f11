#include "pagestore/start_plan.h"

#include <gmock/gmock.h>

#include <random>

namespace pgdiode {
namespace {

using testing::ElementsAre, testing::IsEmpty, testing::Key;
constexpr Lsn kSegment = 100;

// A standby that has crashed, long after its restartpoint.
StartFacts Crashed() {
  return {.control = {.system_id = 7, .redo = 1000, .reach = 1900, .in_recovery = true},
          .segment_bytes = kSegment,
          .wal_given = 2000,
          .system_id = 7,
          .traced_to = 1500,
          .undo_from = 1500,
          .settled = 1000};
}

StartFacts Stopped() {
  StartFacts facts = Crashed();
  facts.stand_in.emplace().position = 1900;
  facts.stand_in->last_record = 1890;
  return facts;
}

StartPlan::Kind KindOf(StartFacts facts, const std::function<void(StartFacts&)>& change) {
  change(facts);
  return PlanStart(facts).value().kind;
}

TEST(StartPlanTest, AStandInIsUsedIfItsTagsAreKnownAndItSavesASegment) {
  EXPECT_EQ(PlanStart(Stopped()).value().stand_in, 1900);
  EXPECT_EQ(KindOf(Stopped(), [](auto& f) { f.undo_from = 1900; }), StartPlan::kAtStandIn);
  EXPECT_EQ(KindOf(Stopped(), [](auto& f) { f.undo_from = 1901; }), StartPlan::kCheckBesideReplay);
  EXPECT_EQ(KindOf(Stopped(), [](auto& f) { f.stand_in->last_record = 1100; }), StartPlan::kAtStandIn);
  EXPECT_EQ(KindOf(Stopped(), [](auto& f) { f.stand_in->last_record = 1099; }),
            StartPlan::kCheckBesideReplay);
}

StartFacts AfterAWaypoint() {
  StartFacts facts = Crashed();
  facts.waypoint = {.last_record = 1590, .position = 1600, .logged_to = 1700};
  facts.images_to = 1800;
  return facts;
}

TEST(StartPlanTest, AWaypointIsUsedOnlyIfNothingSpeaksAgainstIt) {
  const auto is_used = [](auto change) { return KindOf(AfterAWaypoint(), change) == StartPlan::kAtWaypoint; };
  EXPECT_TRUE(is_used([](auto& f) { f.undo_from = f.traced_to = 1800; }));
  EXPECT_FALSE(is_used([](auto& f) { f.undo_from = f.traced_to = 1801; }));
  EXPECT_TRUE(is_used([](auto& f) { f.control.reach = 1700; }));
  EXPECT_FALSE(is_used([](auto& f) { f.control.reach = 1699; }));
  EXPECT_FALSE(is_used([](auto& f) { f.waypoint->least_redo = 1001; }));
  EXPECT_FALSE(is_used([](auto& f) { f.control.redo = 1500; }));
  EXPECT_FALSE(is_used([](auto& f) { f.wal_given = 1850; }));
  EXPECT_FALSE(is_used([](auto& f) { f.control.within_copy = true; }));
  EXPECT_FALSE(is_used([](auto& f) { f.doubts_files = true; }));
  EXPECT_FALSE(is_used([](auto& f) { f.stand_in = Stopped().stand_in; }));
}

TEST(StartPlanTest, AnUnsyncedStandInCountsUntilTheMachineRestartsAndKeepsTheWaypoint) {
  StartFacts facts = AfterAWaypoint();
  facts.stand_in = Stopped().stand_in;
  facts.stand_in->version = StandInHeader::kUnsyncedVersion;
  EXPECT_EQ(PlanStart(facts).value().kind, StartPlan::kAtWaypoint);
  facts.same_boot = true;
  EXPECT_EQ(PlanStart(facts).value().kind, StartPlan::kAtStandIn);
  EXPECT_EQ(PlanStart(facts).value().keeps_waypoint_from, 0);
  facts.images_to = facts.stand_in->position;
  EXPECT_EQ(PlanStart(facts).value().keeps_waypoint_from, facts.stand_in->position);
}

TEST(StartPlanTest, PagesAreRestoredAsFarAsBothTheJournalsAndTheWalReach) {
  StartFacts facts = AfterAWaypoint();
  facts.control.reach = 1700;
  EXPECT_EQ(PlanStart(facts).value().restore_to, 1800);
  facts.wal_given = 1750;
  EXPECT_EQ(PlanStart(facts).value().restore_to, 1750);
}

TEST(StartPlanTest, TheCheckIsDeferredOnlyForEightSegmentsOfWal) {
  EXPECT_EQ(KindOf(Crashed(), [](auto& f) { f.wal_given = 1800; }), StartPlan::kCheckBesideReplay);
  EXPECT_EQ(KindOf(Crashed(), [](auto& f) { f.wal_given = 1799; }), StartPlan::kCheckFirst);
}

TEST(StartPlanTest, AControlFileThatIsNotThisStandbysIsDamage) {
  const auto damage = [](auto change) {
    StartFacts facts = Stopped();
    change(facts.control);
    const Error error = PlanStart(facts).error();
    EXPECT_EQ(error.code, kDamaged);
    return error.message;
  };
  EXPECT_EQ(damage([](auto& c) { c.system_id = 8; }), "global/pg_control is another cluster's");
  EXPECT_EQ(damage([](auto& c) { c.in_recovery = false; }), "global/pg_control is not a standby's");
  EXPECT_EQ(damage([](auto& c) { c.redo = 999; }), "global/pg_control is older than the other files");
}

TEST(StartPlanTest, AnUnseenRestartpointHasTheFilesCheckedThatItShouldHaveWritten) {
  Manifest manifest;
  manifest.Edit("base/1/1").written_at = 900;
  manifest.Edit("base/1/2").written_at = 1100;
  const FileStamps files{{"base/1/1", {1}}, {"base/1/1_vm", {2}}, {"base/1/2", {3}}};
  const CheckNotes notes{.stamps = files, .settled = 1000};
  EXPECT_THAT(ChooseFilesToCheck({}, files, notes, manifest, {}).void_stamps, IsEmpty());
  const FilesToCheck chosen = ChooseFilesToCheck({.redo_moved = true}, files, notes, manifest, {});
  EXPECT_THAT(chosen.now, ElementsAre(Key("base/1/2")));
  EXPECT_THAT(chosen.void_stamps, ElementsAre("base/1/1_vm", "base/1/2"));
}

class SeededStartTest : public testing::Test {
 protected:
  bool OneIn(unsigned odds) { return random_() % odds == 0; }
  Lsn Near(Lsn lsn) { return lsn + random_() % 12 * kSegment; }

  StartFacts DrawFacts() {
    StartFacts facts = Crashed();
    ControlFile& control = facts.control;
    control.redo = OneIn(2) ? facts.settled : Near(facts.settled);
    control.reach = Near(control.redo);
    control.within_copy = OneIn(4);
    control.unstarted_copy = control.within_copy && OneIn(2);
    control.keeps_commit_times = OneIn(3);
    facts.wal_given = Near(control.redo);
    facts.undo_from = Near(facts.settled);
    facts.traced_to = OneIn(2) ? facts.undo_from : Near(facts.undo_from);
    if (!control.within_copy && OneIn(2)) {  // As ParseStandIn() allows.
      facts.stand_in.emplace().position = control.reach;
      facts.stand_in->last_record = control.reach - 8;
    }
    if (OneIn(2)) {
      const Lsn position = Near(facts.settled);
      facts.waypoint = {.last_record = position - 8, .position = position, .logged_to = Near(position)};
      facts.images_to = Near(facts.waypoint->logged_to);  // As Waypoint::Read() allows.
    }
    facts.doubts_files = OneIn(5);
    if (OneIn(4)) facts.last_damage_at = Near(facts.settled);
    facts.was_on_trial = OneIn(4);
    return facts;
  }

  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(SeededStartTest, NoShortcutIsTakenThatTheFactsDoNotAllow) {
  std::map<StartPlan::Kind, int> seen;
  for (int round = 0; round < 20'000; ++round) {
    SCOPED_TRACE(round);
    const StartFacts facts = DrawFacts();
    const ControlFile& control = facts.control;
    const StartPlan plan = PlanStart(facts).value();
    ++seen[plan.kind];
    const bool resumes = plan.kind == StartPlan::kAtStandIn;
    const bool defers = plan.kind == StartPlan::kCheckBesideReplay;
    const bool restores = plan.kind == StartPlan::kAtWaypoint;
    ASSERT_FALSE((resumes || defers || restores) &&
                 (facts.doubts_files || facts.last_damage_at || control.within_copy));
    ASSERT_EQ(plan.stand_in, resumes ? control.reach : restores ? facts.waypoint->position : 0);
    // The tags must be known as of a position up to which each changed page is restored or given whole.
    ASSERT_TRUE(!restores || (plan.restore_to >= std::max(facts.undo_from, facts.waypoint->logged_to) &&
                              plan.restore_to <= facts.images_to && plan.stand_in > control.redo));
    ASSERT_TRUE(!restores || plan.trace_to.value_or(facts.traced_to) >= plan.stand_in);
    // The tags as of the stand-in must be known, and the trace must stop there.
    ASSERT_TRUE(!resumes || (plan.stand_in >= facts.undo_from && plan.trace_to == plan.stand_in));
    // pg_twophase and the setting of commit times are written before replay begins.
    ASSERT_TRUE(!defers || facts.traced_to >= (control.keeps_commit_times ? control.reach : control.redo));
    // Only the WAL says which files a restartpoint should have written.
    ASSERT_TRUE(control.redo == facts.settled || plan.trace_to || defers || restores);
    ASSERT_FALSE(plan.checks_last_damage && control.within_copy);
  }
  EXPECT_EQ(seen.size(), 5);
}

TEST_F(SeededStartTest, NoReaderComesBeforeEachChangedFileAndTheLastDamageAreChecked) {
  const Manifest manifest;
  for (int round = 0; round < 5'000; ++round) {
    SCOPED_TRACE(round);
    const StartFacts facts = DrawFacts();
    FileStamps files;
    CheckNotes notes{.settled = facts.settled};
    std::set<std::string> doubted;
    FileStamps changed;
    for (const char* path : {"base/1/1", "base/1/2", "pg_xact/0000"}) {
      files[path] = notes.stamps[path] = {1, 1, 1};
      if (OneIn(8)) changed[path] = files[path] = OneIn(2) ? FileStamp{1, 2, 1} : kAbsentFile;
      if (OneIn(8)) changed[path] = files[path], notes.stamps.erase(path);
      if (OneIn(8)) changed[path] = files[path], doubted.insert(path);
    }
    const StartPlan plan = PlanStart(facts).value();
    const FilesToCheck chosen = ChooseFilesToCheck(plan, files, notes, manifest, doubted);
    ASSERT_EQ(chosen.beside_replay.value_or(chosen.now), changed);
    ASSERT_EQ(chosen.void_stamps.size(), changed.size());

    const bool owes = plan.too_early && !chosen.now.empty();
    const Opening opening = PlanOpening(plan, 1200, facts.traced_to, !chosen.now.empty(), owes);
    ASSERT_GE(opening.open_from, 1200);
    ASSERT_TRUE((chosen.now.empty() && plan.stand_in == 0) || opening.open_from >= facts.traced_to);
    ASSERT_EQ(opening.restart_first.has_value(), owes || (facts.last_damage_at && !plan.checks_last_damage));
  }
}

TEST_F(SeededStartTest, ATrialIsNotRepeatedOnceTheCopyIsConsistent) {
  for (int round = 0; round < 1'000; ++round) {
    StartFacts facts = DrawFacts();
    facts.last_damage_at = Near(facts.settled);
    facts.control.within_copy = facts.control.unstarted_copy = false;
    const StartPlan first = PlanStart(facts).value();
    if (first.checks_last_damage) continue;
    facts.was_on_trial = PlanOpening(first, 0, 0, OneIn(2), /*owes_checks=*/false).on_trial;
    ASSERT_TRUE(PlanStart(facts).value().checks_last_damage) << round;
  }
}

}  // namespace
}  // namespace pgdiode
