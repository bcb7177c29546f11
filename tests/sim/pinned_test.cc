// Seeds that once failed. Each must still meet the faults that made it fail, or it would pass for nothing.
#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>

#include <sstream>

#include "tests/sim/simulation.h"

namespace pgdiode::sim {
namespace {

constexpr uint64_t kMostOtherLosses = 60;

// Expects the run to pass, and returns the first of `events` that it did not have in their order.
std::optional<std::string_view> FirstMissed(const Plan& plan,
                                            std::initializer_list<std::string_view> events) {
  std::ostringstream stream;
  const auto usual = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_st>(stream)));
  {
    Simulation simulation(plan);
    simulation.RunPlan();
    EXPECT_EQ(simulation.world.violation, "") << "with the link's seed " << plan.link.seed;
  }
  spdlog::set_default_logger(usual);

  const std::string log = stream.str();
  size_t at = 0;
  for (const std::string_view event : events) {
    if (at = log.find(event, at); at == std::string::npos) return event;
  }
  return std::nullopt;
}

// Any change to the order of the sender's packets makes the link lose others. So a run that lacks one of
// `events` is repeated with other losses until it has them all, and each run must pass. If none has them,
// find another seed.
void ExpectToPassUnchanged(Plan plan, std::initializer_list<std::string_view> events) {
  const auto missed = FirstMissed(plan, events);
  if (!missed) return;
  for (plan.link.seed = 1; plan.link.seed <= kMostOtherLosses; ++plan.link.seed) {
    if (!FirstMissed(plan, events)) return;
  }
  ADD_FAILURE() << "the seed no longer has: " << *missed;
}

void ExpectToPassThrough(Plan plan, std::initializer_list<std::string_view> events,
                         bool maintenance = false) {
  if (!maintenance) plan.maintenance = Plan::Maintenance::kNone;  // As when the seed failed.
  plan.machines = plan.quiet_upkeep = false;
  plan.mirror_free_bytes = 256 << 20;  // No WAL waits on a mirror, where rot would find other files.
  ExpectToPassUnchanged(plan, events);
}

void ExpectToPassThrough(uint64_t seed, std::initializer_list<std::string_view> events, bool pieces = false) {
  Plan plan = Plan::FromSeed(seed);
  plan.pieces = pieces;  // As when the seed failed.
  ExpectToPassThrough(plan, events);
}

// As when the seed failed. A backfill would now lead it another way.
Plan WithNoBackfillOfGaps(uint64_t seed) {
  Plan plan = Plan::FromSeed(seed);
  plan.backfills_gaps = false;
  return plan;
}

// The same faults, on a link that loses other packets. The seed's own no longer lead to its events.
Plan WithOtherLoss(uint64_t seed) {
  Plan plan = Plan::FromSeed(seed);
  plan.link.seed = 1;
  return plan;
}

// two_plants_test.cc has what made it fail as a script.
TEST(PinnedScenarioTest, ANewMirrorDoesNotBuildFromACloneThatAnotherRemembers) {
  ExpectToPassThrough(3009345,
                      {"live, open", "FAULT the plant is cloned", "FAULT mirror-1: empty disk (0.05 s)",
                       "FAULT sender: empty disk (0.26 s)", "FAULT receiver-1: empty disk (4.80 s)",
                       "FAULT receiver-2: empty disk (1.80 s)", "FAULT receiver-3: empty disk (0.04 s)",
                       "FAULT mirror-2: empty disk (1.38 s)", "FAULT packets take 4.5 s for 5.72 s",
                       "OPERATOR names the plant"});
}

TEST(PinnedScenarioTest, AMirrorOnAHistoryThatThePlantLeftMayHaltBesideTheNewOnesWal) {
  ExpectToPassThrough(Plan::FromSeed(41006088),
                      {"FAULT the plant is restored to 0/40078", "FAULT sender: empty disk (1.33 s)",
                       "FAULT sender: old disk (1.46 s)", "was found to have left the WAL held here"});
  // Here the mirror never learns of the fork.
  ExpectToPassThrough(Plan::FromSeed(41006028),
                      {"FAULT the plant is restored to 0/35638", "They hold another history there"},
                      /*maintenance=*/true);
}

TEST(PinnedScenarioTest, ADatabaseThatStartsOnAClonesRunFollowsItNoFurtherThanItsProof) {
  ExpectToPassThrough(
      Plan::FromSeed(43001624, /*clones_percent=*/100),
      {"FAULT the plant is cloned", "proves the WAL up to 0/1581E8", "FAULT mirror-2: empty disk",
       "OPERATOR names the plant", "built a database from sibling mirror-1"});
}

TEST(PinnedScenarioTest, AFullReceiverAndItsPeerCloseAGapBetweenThem) {
  ExpectToPassThrough(Plan::FromSeed(43002382, /*clones_percent=*/100),
                      {"FAULT the fibre is cut while the plant writes more than the spool holds",
                       "the courier arrives", "FAULT mirror-1: it finds damage in its files"});
}

TEST(PinnedScenarioTest, ACloneIsNamedBesideASenderWhoseDiskBreaksEachRun) {
  ExpectToPassThrough(
      Plan::FromSeed(23009033, /*clones_percent=*/100),
      {"FAULT the plant is cloned", "FAULT sender: failing reads 0.05, writes 0.05, syncs 1",
       "FAULT the fibre is cut for 5.38 s", "FAULT sender: power cut (8.78 s)", "OPERATOR names the plant"});
}

TEST(PinnedScenarioTest, ACloneThatIsBehindInAllThingsIsNamedBesideSuchASenderToo) {
  ExpectToPassThrough(Plan::FromSeed(23015408, /*clones_percent=*/100),
                      {"FAULT sender: failing reads 0, writes 1, syncs 0.2", "FAULT the plant is cloned",
                       "FAULT sender: power cut (1.22 s)", "OPERATOR names the plant"});
}

TEST(PinnedScenarioTest, AReceiverStillVouchesForARunThatItDropsAndCollectsAgain) {
  ExpectToPassThrough(Plan::FromSeed(25035397, /*clones_percent=*/100),
                      {"FAULT the plant is cloned", "FAULT receiver-1: crash loop (2.55 s)",
                       "FAULT sender: crash loop (13.37 s)"});
}

TEST(PinnedScenarioTest, ATakeoverInADelayIsNoSecondPlantThoughThePrimaryRestarts) {
  for (const uint64_t seed : {23046050, 29000241, 29006376}) {
    ExpectToPassThrough(
        Plan::WithTwins(seed),
        {"FAULT packets take", "FAULT the plant crashes inside a record", "this sender is first in line"});
  }
}

TEST(PinnedScenarioTest, ASpareWhoseClockIsAheadHidesNoDelay) {
  ExpectToPassThrough(Plan::WithTwins(26006488),
                      {"FAULT packets take 2.5 s for 3.01 s", "this sender is first in line",
                       "FAULT packets take 2.5 s for 7.13 s"});
}

TEST(PinnedScenarioTest, AClockThatIsSetInACrashLoopMakesNoSecondPlant) {
  ExpectToPassThrough(Plan::FromSeed(27019704),
                      {"FAULT sender: clock off", "FAULT sender: crash loop (5.56 s)"});
}

// Without a rest, virtual time stood still.
TEST(PinnedScenarioTest, ACrowdedReceiverDoesNotFetchAndEvictTheSameWalWithoutRest) {
  ExpectToPassThrough(
      Plan::FromSeed(23017354, /*clones_percent=*/100),
      {"FAULT receiver-1: power cut (3.89 s)", "blended with WAL that the quota has evicted"});
}

TEST(PinnedScenarioTest, ASenderWhoseAnchorIsGoneFindsAnotherInWhatItsNewSlotKeeps) {
  ExpectToPassThrough(8014331, {"FAULT the slot is lost", "has already been removed",
                                "FAULT the plant restarts", "the WAL at 0/80000 has already been removed"});
}

TEST(PinnedScenarioTest, ACopyWhosePiecesRotOnTheMirrorIsFetchedAgain) {
  Plan plan = WithOtherLoss(13004551);
  plan.copy_bytes += plan.copy_bytes / 2;  // So that it is still arriving when the bits flip.
  ExpectToPassThrough(plan, {"FAULT mirror-1: flipped bits", " is lost. Hint: run `pgdiode resend --copy`",
                             "built a database"});
}

TEST(PinnedScenarioTest, AClockThatIsSetForwardAsADelayBeginsMakesNoMirrorLiveOnOldData) {
  ExpectToPassThrough(3017690, {"live, open", "FAULT sender: clock off by 2 s (4.64 s)",
                                "FAULT packets take 2.5 s for 12.67 s", "FAULT sender: crash loop (2.01 s)"});
}

TEST(PinnedScenarioTest, AMirrorWhoseOldDiskForgotAForkFindsItAgainInEvictedWal) {
  ExpectToPassThrough(7143163, {});
  Plan plan = Plan::FromSeed(7143163);
  plan.pieces = plan.courier = false;  // When the seed failed, its import evicted itself.
  ExpectToPassThrough(plan, {"FAULT the fibre is cut while the plant writes more than the spool holds",
                             "FAULT the plant is restored to 0/10050, without its sender",
                             "old disks return from receiver-1 on", "FAULTS END",
                             "contradicts the WAL held at 0/155F70", "OPERATOR reseeds mirror-1"});
}

TEST(PinnedScenarioTest, AnImportBesideALargeRepairStaysWithinTheQuota) {
  ExpectToPassThrough(Plan::FromSeed(31500984), {"the courier arrives with"});
  ExpectToPassThrough(Plan::FromSeed(46026907), {"the courier arrives with"});
}

TEST(PinnedScenarioTest, ACloneIsNotTakenForTheSuccessorOfARunThatBeganAfterIt) {
  ExpectToPassThrough(Plan::FromSeed(46016743),
                      {"FAULT the plant is cloned", "FAULT sender: crash loop (0.54 s)",
                       "FAULT the fibre is cut for 0.29 s", "FAULT receiver-1: crash loop (3.43 s)"});
}

TEST(PinnedScenarioTest, ARebuildPassesNoForkThatStillLooksLikeAHole) {
  for (const uint64_t seed : {71005573, 71003942, 71004451}) {
    ExpectToPassThrough(WithOtherLoss(seed),
                        {"FAULT every mirror is to be rebuilt", "contradicts the WAL held",
                         "is being repaired Meanwhile: a new database is ready, but is not proven"},
                        /*maintenance=*/true);
  }
}

TEST(PinnedScenarioTest, ACloneIsNamedThoughItsLastBeaconsComeInALump) {
  ExpectToPassThrough(Plan::FromSeed(91370520),
                      {"FAULT the plant is cloned", "FAULT packets take 4.5 s for 5.80 s",
                       "FAULT sender: crash loop (1.99 s)", "FAULT sender: old disk (1.85 s)",
                       "two plants have sent under one key", "OPERATOR names the plant"},
                      /*maintenance=*/true);
}

TEST(PinnedScenarioTest, AClonesBeaconThatAPeerPassesOnLateMakesNoTakeover) {
  ExpectToPassThrough(Plan::FromSeed(97200445, /*clones_percent=*/100),
                      {"FAULT 50% more loss for 4.36 s", "FAULT the plant is cloned",
                       "FAULT the plant crashes inside a record", "OPERATOR names the plant"},
                      /*maintenance=*/true);
}

// Every node gets an old disk, and one is back within a millisecond. The clone is then heard alone.
TEST(PinnedScenarioTest, TheCheckerSeesAnOldDiskHoweverQuicklyItsNodeRestarts) {
  Plan plan = Plan::FromSeed(310031671);
  plan.machines = false;
  Simulation simulation(plan);
  simulation.RunPlan();
  EXPECT_THAT(simulation.world.violation,
              ::testing::ContainsRegex("took the clone's WAL|built from the clone's copy"));
  EXPECT_TRUE(simulation.world.excused);
}

TEST(PinnedScenarioTest, AClockThatIsSetBetweenTwoRunsMakesNoSecondPlantBehindAnUnseenDelay) {
  ExpectToPassThrough(Plan::FromSeed(90001211),
                      {"FAULT sender: clock off by -8 s", "FAULT receiver-1: empty disk (0.08 s)",
                       "FAULT packets take 4.5 s for 15.47 s", "FAULT sender: old disk (4.54 s)"});
}

TEST(PinnedScenarioTest, ARunTakesOverTheGaugeOfTheLastEvenIfItsClockWasWrong) {
  ExpectToPassThrough(Plan::FromSeed(46029975),
                      {"FAULT sender: clock off by 10800 s", "FAULT receiver-1: clock off by -10800 s",
                       "FAULT the plant is restored to 0/62058", "FAULT packets take 4.5 s for 18.08 s"});
}

TEST(PinnedScenarioTest, AHaltIsJudgedByWhatTheSenderHeldInTheRunThatIsHeard) {
  ExpectToPassThrough(Plan::FromSeed(310019013),
                      {"FAULT sender: flipped bits", "FAULT sender: old disk (5.80 s)", "halted at 0/20098"},
                      /*maintenance=*/true);
}

TEST(PinnedScenarioTest, WalThatACrashLoopRepeatsLeavesRoomToRepairAHole) {
  ExpectToPassThrough(
      Plan::FromSeed(310037621),
      {"FAULT sender: crash loop", "begins with the frames from 0/11BFD0", "OPERATOR names the plant"},
      /*maintenance=*/true);
}

TEST(PinnedScenarioTest, ADamagedDatabaseThatHasLostWalTooIsReplacedUnasked) {
  ExpectToPassThrough(Plan::FromSeed(77001130),
                      {"the disk has lost the WAL at 0/73F48", "FAULT mirror-1: it finds damage in its files",
                       "built a database"},
                      /*maintenance=*/true);
}

TEST(PinnedScenarioTest, AGapIsNoForkOnceThePlantHasComeBackToTheMirrorsHistory) {
  for (const uint64_t seed : {540000797, 540006980}) {
    ExpectToPassThrough(Plan::FromSeed(seed),
                        {"the plant's WAL contradicts the WAL held here", "FAULT the plant is restored",
                         "the log has a gap", "is missing, and no receiver has"},
                        /*maintenance=*/true);
  }
}

TEST(PinnedScenarioTest, AForkBeforeADatabasesCopyIsNotItsOwn) {
  ExpectToPassThrough(
      Plan::FromSeed(541006638),
      {"FAULT failover at 0/54706", "FAULT sender: old disk", "the log has forked", "halted at 0/92B28"},
      /*maintenance=*/true);
  ExpectToPassThrough(Plan::FromSeed(540013813),
                      {"FAULT the plant is restored", "FAULT mirror-1: empty disk", "halted at 0/80000"},
                      /*maintenance=*/true);
}

TEST(PinnedScenarioTest, ACloneIsNoSuccessorOfARunWhoseLaterBeaconsOvertookIt) {
  ExpectToPassThrough(Plan::FromSeed(541009806),
                      {"FAULT packets take 4.5 s for 17.67 s", "FAULT the plant is cloned",
                       "FAULT forged packets for 4.63 s"},
                      /*maintenance=*/true);
}

TEST(PinnedScenarioTest, ARunThatIsVouchedForLateStillProvesTheWalBeforeIt) {
  ExpectToPassThrough(WithNoBackfillOfGaps(541007401),
                      {"FAULT the plant is restored to 0/10FDE0", "FAULT sender: empty disk",
                       "proves the WAL up to 0/100000"},
                      /*maintenance=*/true);
}

TEST(PinnedScenarioTest, RotBeforeARestoreOfTheSenderLeadsToNoNeedlessHalt) {
  ExpectToPassThrough(
      Plan::FromSeed(541010613),
      {"FAULT sender: flipped bits", "FAULT the plant is restored to 0/549C0, with its sender"},
      /*maintenance=*/true);
}

TEST(PinnedScenarioTest, ANewDatabaseThatCannotFetchItsLostWalIsGivenUp) {
  ExpectToPassThrough(WithNoBackfillOfGaps(310041683),
                      {"its disk has lost that WAL, and no receiver gives it again"}, /*maintenance=*/true);
}

TEST(PinnedScenarioTest, NoMirrorWaitsForTheBackfillOfAnEarlierFailover) {
  ExpectToPassThrough(Plan::FromSeed(540017328),
                      {"the earlier WAL has been shipped", "FAULT failover at 0/2EE3E0",
                       "shipping earlier WAL", "halted at 0/2EE3E0: WAL from 0/2EE3E0 to 0/300000"},
                      /*maintenance=*/true);
}

// A sender that was restored with the plant has a backlog, and has yet to reach the mirrors' position.
TEST(PinnedScenarioTest, NoMirrorHaltsOnEvictedWalThatThePresentRunWillBringAgain) {
  for (const uint64_t seed : {542006296, 542008135})
    ExpectToPassThrough(Plan::FromSeed(seed), {"with its sender", "the log outruns the link"},
                        /*maintenance=*/true);
}

TEST(PinnedScenarioTest, TheCheckerTellsAMirrorsHistoryByItsCopyWhereAnImportWasRepeated) {
  ExpectToPassThrough(Plan::FromSeed(543000098),
                      {"FAULT the plant is restored to 0/10050", "and does the same again",
                       "was found to have left the WAL held here", "OPERATOR reseeds"},
                      /*maintenance=*/true);
}

// The plant is idle, and an abandoned history goes on from the very end of its WAL.
TEST(PinnedScenarioTest, AMirrorOpensThoughItHasProvenARunThatItDoesNotTake) {
  ExpectToPassUnchanged(Plan::FromSeed(9407686), {"FAULT the plant is restored to 0/5C098, with its sender",
                                                  "FAULTS END", "proves the WAL up to 0/68000"});
}

// This seed's sender sends no copy unasked.
TEST(PinnedScenarioTest, AFloodThatMeetsTheFirstCopyAndACrashLoopHeals) {
  ExpectToPassUnchanged(Plan::FromSeed(9410538),
                        {"FAULT sender: crash loop", "shipping earlier WAL from 0/20000"});
}

}  // namespace
}  // namespace pgdiode::sim
