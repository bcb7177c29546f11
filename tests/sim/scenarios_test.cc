// Named cases, under the same checkers as the seeds.
#include <gtest/gtest.h>

#include "tests/sim/outage.h"
#include "tests/sim/simulation.h"

namespace pgdiode::sim {
namespace {

class ScenarioTest : public ::testing::Test {
 protected:
  ScenarioTest() { spdlog::set_level(spdlog::level::off); }
  void TearDown() override { EXPECT_EQ(world().violation, ""); }

  // Starts an installation, and waits for its mirrors.
  void Start(const Plan& plan) {
    simulation.emplace(plan);
    ASSERT_TRUE(CatchesUp(2min));
  }
  bool CatchesUp(Duration limit) {
    return simulation->RunUntil([&] { return simulation->CaughtUp(); }, limit);
  }
  bool AllLive() {
    return std::all_of(site().mirrors.begin(), site().mirrors.end(), std::mem_fn(&MirrorHost::live));
  }
  bool StaysLive(Duration duration) {
    return !simulation->RunUntil([&] { return !AllLive(); }, duration);
  }

  // Commits once, and returns how long it takes until every mirror shows that.
  Duration CommitLag() {
    const Instant began = world().now();
    const Lsn commit = Write(1);
    const auto shows = [&](const auto& mirror) {
      return mirror->Visible() && mirror->Visible()->lsn >= commit;
    };
    simulation->RunUntil([&] { return std::all_of(site().mirrors.begin(), site().mirrors.end(), shows); },
                         1min);
    return world().now() - began;
  }
  Lsn Write(uint64_t bytes) {
    const Lsn end = world().plant.Fill(bytes, std::min<uint64_t>(bytes, 8000), 1);
    world().PlantChanged();
    return end;
  }

  World& world() { return simulation->world; }
  Site& site() { return simulation->site; }
  Receiver& receiver() { return *site().receivers[0]->receiver(); }
  const Health& health() { return site().mirrors[0]->current()->health; }

  std::optional<Simulation> simulation;
};

TEST_F(ScenarioTest, TwoHoursOfStandardLossNeverDelayACommitByThreeSeconds) {
  Start({.receivers = 1, .mirrors = 1, .wal_bytes_per_second = 1000, .write_gap = 2s});
  for (const Instant end = world().now() + 2h; world().now() < end;) {
    ASSERT_LT(CommitLag(), 3s);
    ASSERT_TRUE(StaysLive(UpTo(world().dice, 10s)));
  }
  EXPECT_GT(site().fibre.link().bursts(), 600);
}

TEST_F(ScenarioTest, OneCommitBeforeSilenceArrivesEvenFromInsideABurst) {
  Start({.link = {.burst_mean_gap = 1000h}});
  for (Duration into_burst = -20ms; into_burst < 320ms; into_burst += 20ms) {
    simulation->RunFor(10s);
    site().fibre.link().BurstNow(world().now(), 300ms - into_burst);
    EXPECT_LT(CommitLag(), 3s) << into_burst / 1ms << " ms into the burst";
  }
}

// The link needs about 20 s for it. A lone sender comes back to it in a new life of the primary.
TEST_F(ScenarioTest, ABacklogBeyondTheSpoolCrossesInTheLinksTimeWithOrWithoutASpare) {
  constexpr uint64_t kQuota = 4 << 20;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    const bool spare = seed % 2 == 0;
    Start({.seed = seed,
           .link = {.seed = seed, .rate_mbit = 10, .burst_mean_gap = 1000h},
           .receivers = 1,
           .mirrors = 1,
           .sender_quota = kQuota,
           .receiver_quota = kQuota,
           .spare = spare});
    simulation->RunFor(15s);
    if (!spare) {
      site().sender.Kill(1s);
      world().plant.Stop();
      world().plant.Start();
    }
    Write(4 * kQuota);
    simulation->RunFor(2s);
    const bool first_works = site().sender.role() == Duty::Role::kWorking;
    SenderHost& working = first_works ? site().sender : *site().spare;
    if (spare) (first_works ? *site().spare : site().sender).Kill(3s);
    const auto disturbed = [&] {
      return health().cause == "plant_down" || health().state == State::kHalted ||
             working.role() != Duty::Role::kWorking;
    };
    ASSERT_TRUE(simulation->RunUntil([&] { return disturbed() || simulation->CaughtUp(); }, 40s)) << seed;
    EXPECT_TRUE(simulation->CaughtUp()) << seed << ": " << health().reason;
  }
}

TEST_F(ScenarioTest, TheLastCommitsArriveThoughThePrimaryStaysDownAndNoRunSinceWasHeard) {
  for (const bool restarts_again : {false, true}) {
    Start({.receivers = 1, .mirrors = 1});
    site().fibre.cut_until = world().now() + 1h;
    Lsn end = 0;
    for (int run = 0; run < 5; ++run) {
      site().sender.Kill(20ms);
      end = Write(10'000);
      simulation->RunFor(2s);
    }
    world().plant.Stop();
    if (restarts_again) site().sender.CutPower(1s);
    site().fibre.cut_until = {};
    EXPECT_TRUE(simulation->RunUntil([&] { return site().mirrors[0]->Visible()->lsn >= end; }, 1min));
    EXPECT_EQ(health().cause, "plant_down");
  }
}

TEST_F(ScenarioTest, ARunThatEndedUnheardIsProvenByASenderThatHasLostIt) {
  Start({.receivers = 1, .mirrors = 1, .wal_bytes_per_second = 500'000});
  const auto empty = MemoryDisk().Snapshot();
  site().fibre.drop = [](const Packet& packet) { return packet.type == PacketType::kBeacon; };
  site().sender.Kill(20ms);
  simulation->RunFor(20s);
  const RunId unheard = site().sender.sender()->ledger().run;
  site().sender.Kill(20ms);
  site().sender.disk().Restore(empty);
  site().fibre.drop = nullptr;
  simulation->RunUntil([&] { return health().state == State::kHalted || simulation->CaughtUp(); }, 1min);
  EXPECT_TRUE(simulation->CaughtUp()) << health().reason;
  EXPECT_TRUE(site().mirrors[0]->current()->log.Includes(unheard, 0));
  EXPECT_FALSE(receiver().roll().Vouched(unheard));
}

TEST_F(ScenarioTest, TheFountainAloneRebuildsSeveralWholeSegmentsAtOnce) {
  Start({.receivers = 1, .mirrors = 1});
  // Young ranges are short, so their repair is dropped too. So are blends, which would do the same job.
  site().fibre.drop = [](const Packet& packet) {
    return packet.type == PacketType::kBlend ||
           (packet.type != PacketType::kBeacon && packet.range.count < 11'000);
  };
  const Lsn start = world().plant.flushed();
  const uint64_t solves = receiver().counters().fountain_solves;
  const Lsn end = Write(72 << 20);
  ASSERT_TRUE(
      simulation->RunUntil([&] { return receiver().counters().fountain_solves >= solves + 4; }, 2min));
  EXPECT_GE(receiver().counters().largest_solve, 11'900);
  EXPECT_GE(receiver().counters().most_open_segments, 2);
  ASSERT_TRUE(
      simulation->RunUntil([&] { return site().mirrors[0]->Visible()->lsn > start + (60 << 20); }, 1s));

  site().fibre.drop = [](const Packet& packet) { return packet.type == PacketType::kFragment; };
  ASSERT_TRUE(CatchesUp(2min));
  EXPECT_EQ(site().mirrors[0]->Visible()->lsn, end);
}

TEST_F(ScenarioTest, BlendsAloneCarryTheLog) {
  Start({.receivers = 1, .mirrors = 1});
  site().fibre.drop = [](const Packet& packet) {
    return packet.type == PacketType::kFragment || packet.type == PacketType::kFountain;
  };
  const Lsn end = Write(40 << 20);
  ASSERT_TRUE(CatchesUp(1min));
  EXPECT_EQ(site().mirrors[0]->Visible()->lsn, end);
  EXPECT_GE(receiver().counters().blend_solves, 3);
}

TEST_F(ScenarioTest, TheFirst300PacketsVanishAtTheStartAndAfterAQuietMinute) {
  Start({.link = {.drop_first = 300}});
  simulation->RunFor(1min);
  int left = 300;
  site().fibre.drop = [&](const Packet&) { return left-- > 0; };
  Write(1);
  EXPECT_TRUE(CatchesUp(3min));
  EXPECT_LT(left, 0);
}

// The checker watches the queue. What fills it is the backlog's length in link time: here 10 s, as for 1 GB
// on the standard link.
TEST_F(ScenarioTest, ABacklogNeverOverflowsTheLinksQueue) {
  for (const auto& [rate_mbit, backlog] : {std::pair(25.0, 32 << 20), std::pair(800.0, 48 << 20)}) {
    Start({.link = {.rate_mbit = rate_mbit}, .receivers = 1, .mirrors = 1});
    site().sender.Kill(1s);
    Write(backlog);
    ASSERT_TRUE(CatchesUp(2min)) << world().violation;
    EXPECT_GT(site().sender.sender()->transmitter().counters().live_bytes, backlog);
  }
}

TEST_F(ScenarioTest, ACopyLargerThanTheSendersSpoolArrives) {
  Start({.receivers = 1,
         .mirrors = 1,
         .sender_quota = 16'000'000,
         .copy_bytes = 40'000'000,
         .wal_bytes_per_second = 50e3});
  EXPECT_EQ(world().truth.backups.size(), 1);
}

TEST_F(ScenarioTest, AFirstCopyThatNoSpoolHoldsIsRepeatedAfterAnOutage) {
  simulation.emplace(Plan{.receivers = 1,
                          .mirrors = 1,
                          .sender_quota = 16'000'000,
                          .receiver_quota = 16'000'000,
                          .copy_bytes = 24'000'000,
                          .copy_interval = std::nullopt,
                          .pieces = true,
                          .wal_bytes_per_second = 1000,
                          .write_gap = 2s});
  ASSERT_TRUE(simulation->RunUntil(
      [&] { return site().receivers[0]->up() && receiver().spool().bytes() > 2'000'000; }, 1min));
  site().fibre.cut_until = world().now() + 2min;
  EXPECT_FALSE(CatchesUp(9min));
  EXPECT_TRUE(CatchesUp(5min));
  EXPECT_EQ(world().truth.backups.size(), 2);
}

TEST_F(ScenarioTest, TenIdleMinutesShowNoLag) {
  Start({});
  for (const Instant end = world().now() + 10min; world().now() < end;) {
    ASSERT_TRUE(StaysLive(1s));
    ASSERT_LT(world().now() - site().mirrors[0]->current()->current->at, 1500ms);
  }
}

TEST_F(ScenarioTest, ACutFibreMakesMirrorsStaleWithinThreeSecondsUntilItIsMended) {
  Start({.wal_bytes_per_second = 50e3});
  site().fibre.cut_until = world().now() + 20s;
  simulation->RunFor(3s);
  EXPECT_EQ(health().state, State::kStale);
  EXPECT_TRUE(CatchesUp(2min));
}

// The mirror is taken down at every moment of a fetch, just as the fibre is cut.
TEST_F(ScenarioTest, InSilenceAMirrorReopensIfOnlyItsProcessOrItsMachineWentDown) {
  Start({.mirrors = 1, .channel_delay = 20ms, .wal_bytes_per_second = 50e3, .write_gap = 20ms});
  MirrorHost& mirror = *site().mirrors[0];
  for (int round = 0; round < 60; ++round) {
    const auto restore = mirror.SnapshotDisk();
    simulation->RunFor(UpTo(world().dice, 500ms));
    site().fibre.cut_until = Instant::max();
    round % 3 == 0 ? mirror.Kill(100ms) : mirror.CutPower(100ms);
    if (round % 2 == 0) restore();
    ASSERT_TRUE(simulation->RunUntil([&] { return mirror.Visible().has_value(); }, 2s)) << round;
    site().fibre.cut_until = {};
    ASSERT_TRUE(CatchesUp(1min));
  }
}

TEST_F(ScenarioTest, ADamagedDatabaseIsReplacedWithNoOperatorEvenInSilence) {
  Start({.wal_bytes_per_second = 50e3});
  site().fibre.cut_until = Instant::max();
  MirrorHost& mirror = *site().mirrors[0];
  mirror.current()->model.FindDamage();
  EXPECT_FALSE(mirror.Visible());
  EXPECT_TRUE(simulation->RunUntil([&] { return mirror.Visible().has_value(); }, 5s));
}

// The sender is restored with the plant, so only a comparison of the WAL could show the fork.
TEST_F(ScenarioTest, ARebuildPassesNoForkThatTheOldDatabaseIsTooFullToFind) {
  Start({.receivers = 1, .mirrors = 1});
  const FakePlant::Image image = world().plant.Snapshot();
  const auto restore_sender = site().sender.SnapshotDisk();
  const Lsn tip = Write(100'000);
  ASSERT_TRUE(CatchesUp(1min));

  MirrorHost& mirror = *site().mirrors[0];
  mirror.isolated_until = Instant::max();
  mirror.current()->model.FindDamage();
  // Its standby has stopped short of the tip, and there is no room for more WAL.
  ASSERT_TRUE(mirror.current()->follower.Read(image.end, {}, {}));
  mirror.on_step = [&mirror, check = mirror.on_step] {
    if (mirror.current() && mirror.current()->standby.damage) mirror.current()->follower.LimitAhead(0);
    check();
  };

  site().sender.Kill(1s);
  restore_sender();
  world().plant.Restore(image);
  world().truth.upset = true;
  Write(200'000);
  simulation->RunFor(10s);
  site().sender.sender()->RequestCopy();
  simulation->RunFor(10s);

  mirror.Mend();
  ASSERT_FALSE(simulation->RunUntil([&] { return mirror.Visible().has_value(); }, 20s));
  ASSERT_TRUE(mirror.lifecycle()->awaits_order());
  EXPECT_EQ(mirror.current()->log.tip.point.lsn, tip);
  EXPECT_TRUE(mirror.current()->log.foreign.empty());

  mirror.lifecycle()->Reseed();
  EXPECT_EQ(mirror.lifecycle()->notes().order->scope, ReseedOrder::kPastFork);
  EXPECT_FALSE(mirror.lifecycle()->awaits_order());
}

TEST_F(ScenarioTest, MirrorsThatAreReseededTogetherSwitchOneAtATime) {
  Start({.mirrors = 3, .wal_bytes_per_second = 1000});
  for (const auto& mirror : site().mirrors) mirror->lifecycle()->Reseed();
  ptrdiff_t fewest_open = 3;
  const auto all_switched = [&] {
    const auto is_open = [](const auto& mirror) { return mirror->Visible().has_value(); };
    fewest_open = std::min(fewest_open, std::ranges::count_if(site().mirrors, is_open));
    return world().rare[Rare::kReseeded] == 3 && AllLive();
  };
  EXPECT_TRUE(simulation->RunUntil(all_switched, 30s));
  EXPECT_EQ(fewest_open, 2);
}

TEST_F(ScenarioTest, AReseedThatIsCancelledWhileItWaitsForASiblingClosesNothing) {
  Start({.wal_bytes_per_second = 1000});
  MirrorHost& mirror = *site().mirrors[0];
  site().mirrors[1]->Kill(20s);
  mirror.lifecycle()->Reseed();
  const auto closes = [&] { return !mirror.Visible(); };
  ASSERT_FALSE(simulation->RunUntil(closes, 15s));
  EXPECT_GT(world().rare[Rare::kSwitchWaited], 0);
  mirror.lifecycle()->CancelReseed();
  ASSERT_FALSE(simulation->RunUntil(closes, 15s));
  site().mirrors[1]->lifecycle()->Reseed();
  EXPECT_TRUE(simulation->RunUntil([&] { return world().rare[Rare::kReseeded] == 1; }, 10s));
}

TEST_F(ScenarioTest, ADamagedPageIsTakenFromASibling) {
  Start({});
  Write(50'000);
  ASSERT_TRUE(CatchesUp(5s));
  site().mirrors[0]->current()->model.FindDamage(1);
  ASSERT_TRUE(simulation->RunUntil([&] { return site().mirrors[0]->Visible().has_value(); }, 5s));
  EXPECT_EQ(world().rare[Rare::kRepairedFromSibling], 1);
  EXPECT_EQ(world().rare[Rare::kReseeded], 0);
}

TEST_F(ScenarioTest, AnOutageLongerThanTheSpoolHaltsUntilTheWalIsImported) {
  Start({.receivers = 1, .mirrors = 1, .sender_quota = 16'000'000});
  const Lsn last_good = world().plant.flushed();
  site().fibre.cut_until = world().now() + 20s;
  std::vector<Frame> media;
  for (int i = 0; i < 10; ++i) {
    const Lsn from = world().plant.flushed();
    Write(2 << 20);
    simulation->RunFor(1500ms);
    site().sender.Export(from, media);
  }
  ASSERT_TRUE(simulation->RunUntil([&] { return health().cause == "gap"; }, 1min));
  EXPECT_EQ(site().mirrors[0]->Visible()->lsn, last_good);

  site().receivers[0]->StartImport(media);
  EXPECT_TRUE(CatchesUp(5s));
}

TEST_F(ScenarioTest, MirrorsReadAnExportThatIsLargerThanAnyReceiver) {
  Start({.receivers = 2, .mirrors = 2, .sender_quota = 4'000'000, .receiver_quota = 4'000'000});
  for (const auto& mirror : site().mirrors) mirror->Kill(1h);
  std::vector<Frame> media;
  for (int i = 0; i < 20; ++i) {
    const Lsn from = world().plant.flushed();
    Write(500'000);
    simulation->RunFor(1500ms);
    site().sender.Export(from, media);
  }
  for (const auto& mirror : site().mirrors) mirror->Mend();
  simulation->RunFor(10s);
  ASSERT_EQ(health().cause, "gap");

  ReceiverHost& host = *site().receivers[0];
  host.StartImport(media);
  ASSERT_TRUE(simulation->RunUntil([&] { return host.import_outcome.has_value(); }, 1min));
  EXPECT_TRUE(*host.import_outcome);
  EXPECT_TRUE(simulation->CaughtUp());
  EXPECT_GT(world().rare[Rare::kReadFromExport], 0);
}

// The mirror is closed, so its last statement to the receiver is from beyond the export's end.
TEST_F(ScenarioTest, AnImportFailsUntilAMirrorWithAnOldDiskHasTakenIt) {
  Start({.receivers = 1, .mirrors = 1, .sender_quota = 4'000'000, .receiver_quota = 4'000'000});
  MirrorHost& mirror = *site().mirrors[0];
  const auto old_disk = mirror.SnapshotDisk();
  std::vector<Frame> media;
  for (int i = 0; i < 20; ++i) {
    const Lsn from = world().plant.flushed();
    Write(500'000);
    simulation->RunFor(1500ms);
    if (i < 18) site().sender.Export(from, media);
  }
  mirror.Kill(1h);
  old_disk();
  mirror.Mend();
  simulation->RunFor(10s);
  ASSERT_EQ(health().cause, "gap");

  ReceiverHost& host = *site().receivers[0];
  const auto import = [&] {
    host.StartImport(media);
    CHECK(simulation->RunUntil([&] { return host.import_outcome.has_value(); }, 1min));
    return std::exchange(host.import_outcome, std::nullopt)->has_value();
  };
  mirror.Kill(1h);
  EXPECT_FALSE(import());
  mirror.Mend();
  simulation->RunFor(2s);
  EXPECT_TRUE(import());
  EXPECT_TRUE(CatchesUp(10s));
}

// Seed 7143163, in steps. The sender names only its last run as forked, and the mirror is on an earlier one.
TEST_F(ScenarioTest, AMirrorThatMissedAForkFindsItInWalThatWasEvicted) {
  Start({.receivers = 1,
         .mirrors = 1,
         .sender_quota = 32'000'000,
         .receiver_quota = 16'000'000,
         .copy_bytes = 5'000'000});
  const FakePlant::Image image = world().plant.Snapshot();
  const Lsn tip = Write(3 << 20);
  ASSERT_TRUE(CatchesUp(1min));
  site().mirrors[0]->Kill(1h);
  site().sender.Kill(1s);
  Write(100'000);
  simulation->RunFor(10s);

  world().plant.Restore(image);
  world().truth.upset = true;
  world().PlantChanged();
  simulation->RunFor(10s);
  Write(9 << 20);
  for (int copies = 0; copies < 2; ++copies) {
    simulation->RunFor(10s);
    site().sender.sender()->RequestCopy();
  }
  simulation->RunFor(10s);
  ASSERT_GT(receiver().retention().FloorOf(receiver().beacon()->beacon.run).position, tip);

  site().mirrors[0]->Mend();
  EXPECT_TRUE(
      simulation->RunUntil([&] { return site().mirrors[0]->current() && health().cause == "fork"; }, 7min));
}

// Another reader is stuck at older WAL, which a peer has brought back.
TEST_F(ScenarioTest, EvictedWalComesAgainForAMirrorThoughOlderWalThatIsNeededIsHeld) {
  Start({.receivers = 1,
         .mirrors = 1,
         .sender_quota = 32'000'000,
         .receiver_quota = 16'000'000,
         .copy_bytes = 5'000'000});
  const RunId old_run = receiver().beacon()->beacon.run;
  const FetchRequest stuck{old_run, receiver().spool().Held(old_run).begin()->lower(), UINT64_MAX};
  Spool::Cursor cursor;
  const Frame oldest = receiver().Fetch(stuck, cursor).value().at(0);
  Write(3 << 20);
  ASSERT_TRUE(CatchesUp(1min));
  simulation->RunFor(10s);
  site().sender.Kill(1s);
  simulation->RunFor(5s);
  const Lsn tip = Write(100'000);
  ASSERT_TRUE(CatchesUp(1min));

  // The receiver forgets where the mirror stands, so copies push that WAL out.
  site().mirrors[0]->Kill(1h);
  site().receivers[0]->Kill(1s);
  site().receivers[0]->disk().Restore({});
  ++site().receivers[0]->disk_losses;
  simulation->RunFor(30s);
  Write(9 << 20);
  for (int copies = 0; copies < 2; ++copies) {
    simulation->RunFor(10s);
    site().sender.sender()->RequestCopy();
  }
  simulation->RunFor(10s);
  ASSERT_GT(receiver().retention().FloorOf(receiver().beacon()->beacon.run).position, tip);

  ASSERT_TRUE(receiver().Store({oldest}, Receiver::Origin::kPeer));
  Tasks reader(world().scheduler, world().outside);
  reader.Every(100ms, [&] { EXPECT_FALSE(receiver().Fetch(stuck, cursor).value().empty()); });
  site().mirrors[0]->Mend();
  EXPECT_TRUE(CatchesUp(7min)) << health().reason;
}

// Each of its runs reads WAL for a while, and seems ready, before it fails at its first write.
TEST_F(ScenarioTest, ASenderThatCanWriteNothingGivesWayThoughEachRunBeginsWell) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Start({.seed = seed,
           .link = {.seed = seed, .burst_mean_gap = 1000h},
           .receivers = 1,
           .mirrors = 1,
           .spare = true});
    simulation->RunFor(15s);
    SenderHost& working = site().sender.role() == Duty::Role::kWorking ? site().sender : *site().spare;
    working.disk_ailed = true;
    working.disk().SetFaults({.write = 1});
    working.read_time = seed * 1ms;
    world().plant.Fill(300'000, 8000, 0);
    EXPECT_LT(CommitLag(), 3s) << seed;
    EXPECT_NE(working.role(), Duty::Role::kWorking) << seed;
    EXPECT_EQ(world().violation, "") << seed;
  }
}

TEST_F(ScenarioTest, AFirstCopyThatWasLostIsRepairedByItsSenderThoughTheOtherHasTakenOver) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    simulation.emplace(Plan{.seed = seed,
                            .link = {.seed = seed, .rate_mbit = 100},
                            .receivers = 1,
                            .mirrors = 1,
                            .copy_bytes = 2'000'000,
                            .pieces = seed % 2 == 0,
                            .wal_bytes_per_second = 1000,
                            .spare = true});
    site().fibre.cut_until = Instant::max();
    simulation->RunFor(20s);
    SenderHost& first = site().sender.role() == Duty::Role::kWorking ? site().sender : *site().spare;
    first.Kill(5s);
    simulation->RunFor(10s);
    site().fibre.cut_until = {};
    EXPECT_TRUE(CatchesUp(2min)) << seed << ": " << world().violation;
    EXPECT_EQ(first.role(), Duty::Role::kSpare) << seed;
    EXPECT_EQ(world().truth.backups.size(), 1) << seed;
  }
}

// For a minute, blends and visits of the load keep the link busy for seconds at a time.
TEST_F(ScenarioTest, AShortCutHealsInAsLongAgainAfterABulkLoad) {
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    Start({.seed = seed, .link = {.seed = seed, .rate_mbit = 50}, .receivers = 1, .mirrors = 1});
    Tasks heartbeat(world().scheduler, world().outside);
    heartbeat.Every(1s, [&] { Write(1); });
    Write(40 << 20);
    simulation->RunFor(42s);
    for (int cut = 0; cut < 7; ++cut) {
      site().fibre.cut_until = world().now() + 2s;
      EXPECT_LT(CommitLag(), 4s) << "seed " << seed << ", cut " << cut;
    }
  }
}

// The segment that is arriving takes a third of it, and cannot be evicted.
TEST(OutageScenarioTest, RepairStaysWithinTheQuotaOfASmallReceiver) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const Outage outage{
        .seed = seed, .length = 10s, .log_mb_per_s = 1, .sender_keeps = 8.9, .receiver_keeps = 1.67};
    EXPECT_EQ(outage.Run().violation, "") << seed;
  }
}

TEST(OutageScenarioTest, UnderSteadyLoadAnOutageHealsInAsLongAgain) {
  spdlog::set_level(spdlog::level::off);
  for (const Duration length : {20s, 45s, 300s}) {
    const Outage::Measured run = Outage{.length = length, .megabytes = 40, .give_up_after = 1}.Run();
    EXPECT_EQ(run.violation, "");
    EXPECT_TRUE(run.healed) << length / 1s << " s";
  }
}

TEST_F(ScenarioTest, ASeedGivesTheSameRunTwice) {
  const auto run = [&] {
    simulation.emplace(Plan::FromSeed(1));
    simulation->RunPlan();
    return std::tuple(world().now(), world().dice.Fraction(), simulation->Finish().counts);
  };
  EXPECT_EQ(run(), run());
}

}  // namespace
}  // namespace pgdiode::sim
