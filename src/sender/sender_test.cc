#include "sender/sender.h"

#include <gmock/gmock.h>

#include "sender/link.h"
#include "tests/fakes/fake_plant.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr Lsn kWalSegment = FakePlant::kSmallLayout.segment_bytes;

// A sender between a fake plant and a link that loses nothing.
class SenderTest : public ::testing::Test {
 protected:
  SenderTest() {
    Restart();
    plant.SwitchSegment();
  }

  void Restart() {
    source.reset();
    sender = Sender::Open(
                 disk, settings, LinkKey(), PlantSigner(), [this] { return random(); }, now)
                 .value();
    link.emplace(settings.budget).Attach(sender->transmitter());
  }

  // A first installation, with a small spool on a slow link.
  void InstallAnew(const std::string& directory) {
    plant.DropSlot();
    plant.SwitchSegment();
    plant.Checkpoint();
    settings = {directory, {.bytes_per_second = 1e6}, 4 << 20};
    Restart();
    plant.SwitchSegment();
    plant.Commit();
    Run(10s);
  }

  Result<> Stream() {
    if (log_stalls) return {};
    if (!source) {
      source = TRY(plant.Connect());
      TRY(sender->log().Attach(*source, wall));
    }
    return sender->log().Take(*source, TRY(sender->log().Read(*source, now)), now, wall);
  }

  void Run(Duration time) {
    for (const Instant end = now + time; now < end; now += 10ms) {
      if (const auto streamed = Stream(); !streamed) {
        sender->log().Detach(streamed.error(), now, wall);
        source.reset();
      }
      std::ignore = sender->backfill().Step(connect_backfill, now, wall);
      if (now.time_since_epoch() % Sender::kTick == 0s) sender->Maintain(now);
      sender->transmitter().Prepare(now);
      Datagrams out;
      link->Poll(now, out);
      for (const ByteView datagram : out.Views()) {
        const Packet packet = opener.Open(datagram).value();
        largest = std::max(largest, datagram.size());
        if (packet.type == PacketType::kFountain) repair.emplace_back(now, packet.id);
        if (packet.type == PacketType::kFountain) visited.insert(packet.range.segment);
      }
    }
  }

  // Returns at the first moment at which anybody could learn that the copy is no longer owed.
  void SendCopy() {
    sender->NotePlant("{}", 0, 0);
    Run(1s);
    CopyShipper copy(sender->yard(), kNoon);
    ASSERT_TRUE(copy.Begin({.layout = plant.layout(), .timeline = 1, .start = plant.flushed()}));
    ASSERT_TRUE(copy.Add(Noise(200'000, 1), now));
    const Lsn consistent_at = plant.Commit();
    for (const Instant end = now + 10s; !copy.Finish(consistent_at, now).value() && Describe().copy.owed;) {
      Run(10ms);
      ASSERT_LT(now, end);
    }
  }

  Beacon Describe() { return sender->Describe(now, kNoon); }
  Ledger ledger() const { return sender->yard().board.Get().ledger; }
  Intervals Spooled() const { return HeldLog(sender->yard().spool.Runs(), kSystem); }

  // The whole seconds after `since` in which a visit of repair began.
  std::vector<int64_t> Visits(Instant since) const {
    std::vector<int64_t> ages;
    for (size_t i = 0; i < repair.size(); ++i) {
      if (i == 0 || repair[i].second != repair[i - 1].second + 1)
        ages.push_back((repair[i].first - since) / 1s);
    }
    return ages;
  }

  FakePlant plant;
  MemoryDisk disk;
  bool log_stalls = false;
  Backfill::Connect connect_backfill = [this] { return plant.ConnectForOldWal(); };
  SenderSettings settings{"/data", {.bytes_per_second = 10e6}, 16 << 20};
  std::mt19937_64 random{1};
  WallTime wall = kNoon;
  Instant now = kStart;
  std::unique_ptr<Sender> sender;
  std::optional<Link> link;
  std::unique_ptr<LogSource> source;
  PacketOpener opener{LinkKey()};
  std::vector<std::pair<Instant, uint32_t>> repair;
  std::set<SegmentId> visited;
  size_t largest = 0;  // Of the datagrams.
};

TEST_F(SenderTest, UpkeepRestsOnlyWhileThePlantWritesNextToNothingAndNothingElseIsNew) {
  SendCopy();
  Run(2s);
  sender->Maintain(now);
  plant.Commit();
  ASSERT_TRUE(Stream());
  EXPECT_TRUE(sender->IsQuiet(now + 4 * Sender::kTick));
  EXPECT_FALSE(sender->IsQuiet(now + 5 * Sender::kTick));

  sender->yard().board.With([](Board& board) { board.ledger.skipped_to += 1; });
  EXPECT_FALSE(sender->IsQuiet(now));
  Run(2s);
  EXPECT_TRUE(sender->IsQuiet(now));
  plant.Write(1000);
  plant.Commit();
  ASSERT_TRUE(Stream());
  EXPECT_FALSE(sender->IsQuiet(now));
  sender->RequestCopy();
  Run(2s);
  EXPECT_FALSE(sender->IsQuiet(now));
}

TEST_F(SenderTest, AllThatCameDuringANapIsCutTogetherAtItsEnd) {
  LogShipper& log = sender->log();
  log.SetLeastInterval(100ms);
  plant.Commit();
  Run(2s);
  EXPECT_FALSE(log.BeginNap(now));  // The next commit is to leave at once.
  const auto cut_to = [&] { return ledger().log->furthest.lsn; };
  const Lsn first = plant.Commit();
  ASSERT_TRUE(Stream());
  plant.Commit();
  ASSERT_TRUE(Stream());
  const std::optional<Instant> until = log.BeginNap(now);
  ASSERT_TRUE(until);
  EXPECT_LE(*until, now + 100ms);

  now = *until;
  Lsn last = 0;
  for (int message = 0; message < 3; ++message) {
    last = plant.Commit();
    ASSERT_TRUE(Stream());
    EXPECT_EQ(cut_to(), first);
    EXPECT_LE(log.deadline(), now);
  }
  ASSERT_TRUE(Stream());
  EXPECT_EQ(cut_to(), last);
  EXPECT_EQ(log.deadline(), Instant::max());
}

// Its disks sync each frame at once.
struct InstantCarrier : CopyCarrier {
  Result<bool> HasRoom() const override { return true; }
  void Put(const FrameHeader& header, FrameNotes /*notes*/, Bytes /*content*/) override { last = header; }
  uint64_t Durable(RunId /*run*/) const override { return last.end; }

  FrameHeader last;
};

TEST_F(SenderTest, ACopyOnDisksBuildsOnlyOnItsOwnPassesAndIsNotRepeatedOverTheLink) {
  sender->NotePlant("{}", 0, 0);
  Run(1s);
  InstantCarrier disks;
  const auto begin = [&](CopyCarrier* carrier) {
    auto pass = sender->NewCopyPass(kNoon, carrier);
    plant.Commit();
    plant.SwitchSegment();
    CHECK(pass->Begin({.layout = plant.layout(), .timeline = 1, .start = plant.flushed()}));
    CHECK(pass->Add({.path = "base/1/1", .file_bytes = 500'000, .bytes = Noise(500'000, 1)}, now));
    CHECK(pass->Add({.path = "base/1/2", .file_bytes = 500'000, .bytes = Noise(500'000, 2)}, now));
    Run(3s);
    return pass;
  };
  begin(nullptr)->Abandon(now);
  ASSERT_TRUE(sender->TurnToDisks(ledger().copies.passes.front()).value());
  begin(&disks)->Abandon(now);
  EXPECT_EQ(CopyBasis::Of(disks.last).parent, 0);
  const RunId first = disks.last.place.segment.run;

  Run(1s);
  Restart();
  sender->NotePlant("{}", 0, 0);
  Run(1s);
  EXPECT_FALSE(sender->CopyDue());
  ASSERT_TRUE(sender->TurnToDisks(first).value());
  auto pass = begin(&disks);
  EXPECT_EQ(CopyBasis::Of(disks.last).parent, first);
  while (!pass->Finish(plant.flushed(), now).value()) Run(1s);
  pass.reset();
  EXPECT_TRUE(sender->yard().spool.Held(first).empty());

  Ledger later = ledger();
  later.clock += 23h;
  EXPECT_FALSE(later.copy_owed || CopySchedule().Due(later, plant.flushed(), /*repairable=*/false, kNoon));
}

TEST_F(SenderTest, ALaterPassBuildsOnlyOnPiecesWhoseCommitsWereShipped) {
  sender->NotePlant("{}", 0, 0);
  Run(1s);
  const auto begin = [&] {
    auto pass = sender->NewCopyPass(kNoon);
    plant.Commit();
    plant.SwitchSegment();
    CHECK(pass->Begin({.layout = plant.layout(), .timeline = 1, .start = plant.flushed()}));
    CHECK(pass->Add({.path = "base/1/1", .file_bytes = 500'000, .bytes = Noise(500'000, 1)}, now));
    CHECK(pass->Add({.path = "base/1/2", .file_bytes = 500'000, .bytes = Noise(500'000, 2)}, now));
    return pass;
  };
  auto pass = begin();
  log_stalls = true;
  Run(3s);
  ASSERT_TRUE(pass->AllHasLeft(now));
  pass->Abandon(now);
  pass.reset();
  log_stalls = false;

  pass = begin();
  EXPECT_EQ(ledger().copies.passes.size(), 1);
  Run(3s);
  pass->Abandon(now);
  pass.reset();
  Restart();
  Run(1s);
  pass = begin();
  EXPECT_EQ(ledger().copies.passes.size(), 2);

  pass.reset();
  sender->RequestCopy();
  pass = begin();
  EXPECT_EQ(ledger().copies.passes.size(), 1);
}

TEST_F(SenderTest, AMirrorThatSkipsWhatIsShippedAgainStillGetsTheInventory) {
  Run(1s);
  const Lsn held = plant.Commit();
  Run(1s);
  ASSERT_TRUE(disk.Remove(settings.data_dir));
  Restart();
  sender->NotePlant("news", 0, 0);
  Run(1s);
  plant.Commit();
  Run(2s);
  Spool::Cursor cursor;
  const Frame first_news = sender->yard().spool.Read(Describe().run, held, cursor).value().value();
  ASSERT_EQ(first_news.header().start, held);
  EXPECT_EQ(first_news.Open().value().notes.inventory, "news");
}

TEST_F(SenderTest, RepairAgesOutliveACrashLoop) {
  plant.Commit();
  Run(20s);
  for (int crash = 0; crash < 12; ++crash) {
    disk.CutPower();
    Restart();
    Run(5s);
  }
  // A visit's waves take over a second, so the ages are a little more than powers of two.
  const std::vector<int64_t> ages = Visits(kStart);
  ASSERT_THAT(ages, ::testing::SizeIs(7));
  for (size_t i = 0; i < ages.size(); ++i) {
    EXPECT_GE(ages[i], 1 << i);
    EXPECT_LE(ages[i], 1.2 * (1 << i));
  }
}

TEST_F(SenderTest, ARestartBeginsANewRunThatLeavesNoGap) {
  plant.Fill(kWalSegment);
  Run(300ms);
  const RunId first = Describe().run;
  disk.CutPower();
  Restart();
  plant.Fill(kWalSegment);
  Run(2s);
  EXPECT_NE(Describe().run, first);
  EXPECT_EQ(Spooled(), Intervals(Interval(2 * kWalSegment, plant.flushed())));
  EXPECT_EQ(ledger().log->sent, plant.flushed());
  EXPECT_EQ(ledger().last_break, "");
}

TEST_F(SenderTest, ARestartBesideARunningPrimaryReadsOnlyTheLastSegmentAgain) {
  for (const Duration before_restart : {Duration(300ms), Duration(10s)}) {
    plant.Fill(2 * kWalSegment);
    const Lsn segment = plant.layout().SegmentStart(plant.Commit() - 1);
    Run(before_restart);
    Restart();
    plant.Fill(kWalSegment);
    Run(2s);
    EXPECT_EQ(plant.last_stream_start(), segment);
    EXPECT_EQ(Describe().plant->cut, plant.wal().PointAt(plant.flushed()));
    EXPECT_EQ(Spooled(), Intervals(Interval(2 * kWalSegment, plant.flushed())));
    EXPECT_EQ(ledger().last_break, "");
  }
}

TEST_F(SenderTest, TheSlotTrailsWhatIsSentAndWaitsForAFailingDisk) {
  plant.Fill(4 * kWalSegment);
  Run(10s);
  const auto digest_start = [&] { return plant.layout().SegmentStart(plant.flushed() - 1) - kWalSegment; };
  const Lsn slot = digest_start();
  EXPECT_EQ(plant.slot(), slot);

  disk.SetFaults({.sync = 1});
  plant.Fill(2 * kWalSegment);
  Run(7s);
  EXPECT_EQ(plant.slot(), slot);
  EXPECT_THAT(Describe().trouble, HasSubstr("disk: "));

  disk.SetFaults({});
  Run(10s);
  EXPECT_EQ(ReachFrom(Spooled(), slot), plant.flushed());
  EXPECT_EQ(plant.slot(), digest_start());
}

TEST_F(SenderTest, AFailoverIsNoBreak) {
  plant.Fill(kWalSegment);
  Run(2s);
  const RunId run = Describe().run;
  plant.Failover(plant.flushed());
  plant.Fill(1000);
  Run(2s);
  EXPECT_EQ(Describe().run, run);
  EXPECT_EQ(Describe().plant->cut.timeline, 2);
  EXPECT_EQ(Describe().plant->cut.lsn, plant.flushed());
}

TEST_F(SenderTest, ManyFailoversInOneSegmentAreNoBreak) {
  plant.Fill(kWalSegment);
  Run(2s);
  for (const bool sender_looks : {true, true, false, false, true}) {
    plant.Failover(plant.flushed());
    plant.Fill(1000);
    if (sender_looks) Run(2s);
  }
  EXPECT_EQ(ledger().last_break, "");
  EXPECT_EQ(Describe().plant->cut, plant.wal().PointAt(plant.flushed()));
  std::set<Timeline> shipped;
  Spool::Cursor cursor;
  for (Lsn at = 2 * kWalSegment; at < plant.flushed();) {
    const FrameHeader header = sender->yard().spool.Read(Describe().run, at, cursor)->value().header();
    EXPECT_EQ(header.timeline, SpanHolding(plant.wal().timelines(), at).timeline);
    EXPECT_EQ(header.timeline, SpanHolding(plant.wal().timelines(), header.end - 1).timeline);
    shipped.insert(header.timeline);
    at = header.end;
  }
  EXPECT_EQ(shipped.size(), 6);
}

TEST_F(SenderTest, ABacklogThatWaitsForTheLinkCrossesTimelines) {
  settings.quota = 1 << 20;
  Restart();
  Run(1s);
  for (int i = 0; i < 12; ++i) {
    plant.Fill(3 * kWalSegment + 5000, 2000, 1);
    plant.Failover(plant.flushed());
  }
  Run(60s);
  EXPECT_EQ(ledger().last_break, "");
  EXPECT_EQ(ledger().log->sent, plant.flushed());
}

TEST_F(SenderTest, ANewSenderOnAPromotedStandbyShipsAllItsWalAndLiveFromWhereTheOldLogEnded) {
  const Lsn shipped = plant.Fill(3 * kWalSegment);
  Run(2s);
  plant.Failover(shipped);
  ASSERT_TRUE(disk.Remove(settings.data_dir));
  Restart();
  Run(2s);
  EXPECT_EQ(Spooled(), Intervals(Interval(2 * kWalSegment, plant.flushed())));
  EXPECT_EQ(Describe().plant->run_start, plant.layout().SegmentStart(shipped));
}

TEST_F(SenderTest, ANewSenderOnAPromotedStandbyThatKeptNothingShipsTheSegmentOfItsSlot) {
  const Lsn shipped = plant.Fill(3 * kWalSegment);
  plant.Failover(shipped, shipped);
  plant.Fill(2 * kWalSegment);
  Run(2s);
  EXPECT_EQ(Spooled(), Intervals(Interval(plant.layout().SegmentStart(shipped), plant.flushed())));
}

TEST_F(SenderTest, ANewSenderLongAfterAPromotionPromisesTheOldWalAndLeavesTheSlotAlone) {
  const Lsn promoted_at = plant.Fill(3 * kWalSegment);
  plant.Failover(promoted_at);
  plant.Fill(20 * kWalSegment);
  plant.KeepAllWal();
  plant.Checkpoint();
  const Lsn checkpoint = plant.flushed();
  Run(30ms);
  EXPECT_FALSE(Holds(Spooled(), checkpoint - kWalSegment));
  EXPECT_EQ(ReachFrom(Describe().plant->held, promoted_at), UINT64_MAX);
  EXPECT_GT(plant.slot(), checkpoint - kWalSegment);
}

// Its first beacons leave before its connection has begun the backfill, and one of them could halt a mirror.
TEST_F(SenderTest, ASpareThatTakesOverPromisesTheOldWalFromItsFirstBeacon) {
  const Lsn promoted_at = plant.Fill(3 * kWalSegment);
  plant.Failover(promoted_at);
  plant.Fill(20 * kWalSegment);
  plant.KeepAllWal();
  plant.Checkpoint();
  sender->yard().board.With([](Board& board) { board.spare = true; });
  Run(1s);
  sender->yard().board.With([](Board& board) { board.spare = false; });
  EXPECT_TRUE(Holds(Describe().plant->held, promoted_at));
  Intervals sampled;
  for (int beacon = 0; beacon < 4; ++beacon, sender->Announce(now, kNoon, {}))
    sampled += Describe().plant->sample.held;
  EXPECT_TRUE(Holds(sampled, promoted_at));
}

TEST_F(SenderTest, ANewSenderLongAfterAPromotionPromisesNoWalThatIsGone) {
  const Lsn promoted_at = plant.Fill(3 * kWalSegment);
  plant.Failover(promoted_at);
  plant.Fill(20 * kWalSegment);
  plant.Checkpoint();
  Run(1s);
  plant.Fill(2 * kWalSegment);
  Run(2s);
  EXPECT_FALSE(Holds(Describe().plant->held, promoted_at));
  EXPECT_EQ(ledger().log->sent, plant.flushed());
  EXPECT_EQ(ledger().last_break, "");
}

TEST_F(SenderTest, TheSlotOnAPromotedStandbyTrailsTheLogAtOnce) {
  const Lsn shipped = plant.Fill(3 * kWalSegment);
  Run(10s);
  plant.Failover(shipped);
  Run(100ms);
  EXPECT_LT(plant.slot(), plant.layout().SegmentStart(shipped));
}

TEST_F(SenderTest, ARestoredPrimaryThatHasOvertakenTheLogIsAFork) {
  const FakePlant::Image image = plant.Snapshot();
  const Lsn shipped = plant.Fill(2000);
  Run(2s);
  const RunId run = Describe().run;
  plant.Restore(image);
  plant.Fill(5000);
  Run(2s);
  EXPECT_EQ(ledger().last_break, "the log has forked: the primary's WAL before " + FormatLsn(shipped) +
                                     " is not what was shipped");
  EXPECT_NE(Describe().run, run);
  EXPECT_EQ(sender->yard().spool.Held(run).rbegin()->upper(), shipped);
}

TEST_F(SenderTest, AForkIsToldByTheFirstWalThatIsKnownToBeAbandoned) {
  const FakePlant::Image image = plant.Snapshot();
  plant.Fill(2000);
  Run(2s);
  const RunId run = Describe().run;
  plant.Restore(image);
  Run(2s);
  Restart();
  EXPECT_EQ(Describe().left, (Departure{run, plant.flushed() + 1}));
}

// Receivers take a run whose frames are older than `forked_at` to be abandoned.
TEST_F(SenderTest, AForkIsDatedAfterTheAbandonedLogAndNoLaterThanTheNewOne) {
  const FakePlant::Image image = plant.Snapshot();
  plant.Fill(2000);
  Run(2s);
  EXPECT_EQ(Describe().forked_at, WallTime());
  wall += 1h;
  plant.Restore(image);
  Run(2s);
  EXPECT_EQ(Describe().forked_at, kNoon + 1h);
  wall -= 10min;
  plant.Fill(2 * kWalSegment);
  Run(2s);
  Restart();
  EXPECT_EQ(Describe().forked_at, kNoon + 50min);
}

TEST_F(SenderTest, AForkIsFoundBehindAnIdenticalImport) {
  const FakePlant::Image image = plant.Snapshot();
  const auto live = [&] {
    plant.Restore(image);
    plant.Commit();
    return plant.Import(5 * kWalSegment);
  };
  const Lsn shipped = live();
  Run(10s);
  const RunId run = Describe().run;
  disk.CutPower();
  Restart();
  ASSERT_EQ(live(), shipped);
  plant.Commit();
  Run(2s);
  EXPECT_THAT(ledger().last_break, HasSubstr("the log has forked"));
  EXPECT_EQ(Describe().left, (Departure{run, shipped}));
}

TEST_F(SenderTest, TheSlotKeepsTheLastCommitSoThatARestartInAnImportIsNoBreak) {
  const Lsn anchor = plant.layout().SegmentStart(plant.Commit());
  plant.Import(5 * kWalSegment);
  Run(10s);
  EXPECT_EQ(plant.slot(), anchor);
  plant.Checkpoint();
  Restart();
  Run(1s);
  EXPECT_EQ(ledger().last_break, "");
  EXPECT_EQ(Compare(Describe().plant->cut, plant.wal().PointAt(plant.flushed())), Kinship::kSame);
  // A sender with an empty disk would ship this segment again, with the WAL before its commit.
  plant.Commit();
  Run(10s);
  EXPECT_EQ(plant.slot(), anchor);
  plant.Fill(kWalSegment);
  Run(10s);
  EXPECT_EQ(plant.slot(), plant.layout().SegmentStart(plant.flushed()) - kWalSegment);
}

TEST_F(SenderTest, AnImportThatWouldCostTheSlotIsProvenByTheSlotThroughAnyRestart) {
  constexpr uint64_t kLimit = 6 * kWalSegment;
  sender->NotePlant("{}", 0, kLimit);
  for (int step = 0; step < 10; ++step) {
    plant.Import(kWalSegment);
    Run(7s);
    plant.Checkpoint(kLimit);
  }
  Run(1s);
  EXPECT_EQ(ledger().last_break, "");
  for (const int restart : {0, 1, 1, 2, 3, 2}) {
    if (restart & 1) Restart();
    restart & 2 ? plant.Start() : plant.DropConnections();
    plant.Import(kWalSegment);
    Run(7s);
    ASSERT_EQ(ledger().last_break, "");
    EXPECT_EQ(Compare(Describe().plant->cut, plant.wal().PointAt(plant.flushed())), Kinship::kSame);
    plant.Checkpoint(kLimit);
  }
  plant.Fill(2 * kWalSegment);
  Run(7s);
  EXPECT_EQ(plant.Snapshot().movers[0], 0);
}

// The sender has followed the restored plant just as far, and then gets back its disk of the first history.
TEST_F(SenderTest, ASlotThatAnotherHistoryHasMovedProvesNothing) {
  constexpr uint64_t kLimit = 6 * kWalSegment;
  const auto import = [&] {
    plant.Commit();
    for (int step = 0; step < 10; ++step) {
      sender->NotePlant("{}", 0, kLimit);
      plant.Import(kWalSegment);
      Run(7s);
      plant.Checkpoint(kLimit);
    }
    Run(1s);
  };
  Run(1s);
  const FakePlant::Image image = plant.Snapshot();
  import();
  const auto old_disk = disk.Snapshot();
  plant.Restore(image);
  import();
  sender.reset();
  disk.Restore(old_disk);
  Restart();
  Run(1s);
  EXPECT_NE(ledger().last_break, "");
}

TEST_F(SenderTest, AStandbyWithOnlyTheLastSegmentIsBelievedOnlyIfThatHoldsACommit) {
  for (const bool commit : {true, false}) {
    plant.Fill(kWalSegment);
    plant.SwitchSegment();
    commit ? plant.Commit() : plant.Import(100);
    Run(2s);
    plant.Failover(plant.flushed(), plant.flushed());
    Run(2s);
    EXPECT_EQ(ledger().last_break.empty(), commit) << ledger().last_break;
  }
}

// Two histories can shut down at the same position in the same second.
TEST_F(SenderTest, AStandbyWithOnlyTheSegmentOfAShutdownIsNotBelieved) {
  plant.Fill(kWalSegment);
  plant.SwitchSegment();
  plant.Start();
  Run(2s);
  plant.Failover(plant.flushed(), plant.flushed());
  Run(2s);
  EXPECT_THAT(ledger().last_break, HasSubstr("the log has a gap: no commit is left"));
}

TEST_F(SenderTest, ALostSlotWithRecycledWalIsAGap) {
  const Lsn shipped = plant.Fill(2000);
  Run(2s);
  plant.Fill(4 * kWalSegment);
  plant.Checkpoint(0);
  Run(2s);
  EXPECT_EQ(Describe().trouble,
            "the log has a gap: the primary no longer has the WAL around " + FormatLsn(shipped));
  EXPECT_FALSE(Holds(Describe().plant->held, shipped));
}

TEST_F(SenderTest, AmongManyHistoriansUpkeepRestsUntilAMegabyteOrASecondHasGathered) {
  settings.budget.historians = 200;
  Restart();
  SendCopy();
  Run(2s);
  sender->Maintain(now);
  plant.Fill(100'000);
  ASSERT_TRUE(Stream());
  EXPECT_TRUE(sender->IsQuiet(now + 4 * Sender::kTick));
  EXPECT_FALSE(sender->IsQuiet(now + 5 * Sender::kTick));
  plant.Fill(1 << 20);
  ASSERT_TRUE(Stream());
  EXPECT_FALSE(sender->IsQuiet(now));
}

TEST_F(SenderTest, TheQuotaCostsTheOldestWalAndTheBeaconSaysSo) {
  settings.quota = 1 << 20;
  Restart();
  for (int second = 0; second < 12; ++second) {
    plant.Fill(2 * kWalSegment, 2000, 1);
    Run(1s);
    ASSERT_LE(disk.used(), settings.quota);
  }
  const Lsn oldest = Spooled().begin()->lower();
  EXPECT_GT(oldest, 2 * kWalSegment);
  EXPECT_EQ(Describe().plant->held, Intervals(Interval(oldest, UINT64_MAX)));
}

TEST_F(SenderTest, WalThatAFloodEvictsWithNoRepairIsSentAgainFromUpToHalfTheSlot) {
  for (const uint64_t limit : {100 << 20, 16 << 20}) {
    InstallAnew(fmt::format("/limit-{}", limit));
    sender->NotePlant("{}", 0, limit);
    const Lsn begin = plant.flushed();
    const Spool& spool = sender->yard().spool;
    Intervals repaired;
    const auto step = [&] {
      Run(100ms);
      plant.Checkpoint();
      for (const RunSummary& run : spool.Runs()) {
        for (const SegmentId& id : spool.Segments(run.run)) {
          if (const SegmentIndex index = spool.Index(id);
              sender->transmitter().Repaired(id, IsBackfillRun(run.run) ? 1ns : Repairer::kLeastRepairAge))
            repaired.add(Interval(index.stretches.front().start, index.stop()));
        }
      }
    };
    for (int tenth = 0; tenth < 200; ++tenth, step()) {
      plant.Fill(80'000, 2000, 1);
      ASSERT_LT(plant.flushed() - plant.repair_slot().value_or(*plant.slot()),
                std::max<uint64_t>(limit / 2, 10 << 20));
    }
    const Lsn end = plant.flushed();
    const Lsn kept = std::max(begin, end - std::min(end, limit / 3));
    EXPECT_TRUE(ledger().backfill);
    EXPECT_EQ(ReachFrom(repaired + Describe().plant->held, kept), UINT64_MAX);
    for (const Instant deadline = now + 4min;
         ledger().owed.from < end || plant.repair_slot() || *plant.slot() < end - 2 * kWalSegment; step()) {
      ASSERT_LT(now, deadline);
      plant.Fill(4'000, 2000, 1);  // The spool is sized for 30 s of this.
    }
    EXPECT_GT(ReachFrom(repaired, kept), end - settings.quota / 8);
    EXPECT_EQ(ledger().last_break, "");
  }
}

TEST_F(SenderTest, ARoundGoesOnFromThePlantWhereTheSpoolHasLostWalInsideAWalSegment) {
  InstallAnew("/rot");
  plant.KeepAllWal();
  for (int tenth = 0; tenth < 600; ++tenth, Run(100ms)) plant.Fill(tenth < 200 ? 8000 : 1, 2000, tenth < 200);
  while (ledger().owed.floods.empty()) {
    plant.Fill(80'000, 2000, 1);
    Run(100ms);
  }
  const Lsn begin = ledger().owed.from;
  const Lsn end = plant.flushed();
  Spool& spool = sender->yard().spool;
  const auto extents = spool.Extents(sender->yard().board.Get().log_run, begin);
  const auto lost = std::ranges::find_if(extents, [&](const Spool::Extent& extent) {
    return extent.start > begin && extent.start % kWalSegment > kWalSegment / 4;
  });
  ASSERT_NE(lost, extents.end());
  ASSERT_LT(lost->stop, plant.repair_slot().value_or(*plant.slot()));
  ASSERT_TRUE(sender->transmitter().Evict(lost->id));
  Intervals again;
  for (const Instant deadline = now + 4min; ReachFrom(again, begin) < end; Run(100ms)) {
    ASSERT_LT(now, deadline);
    for (const RunSummary& run : spool.Runs()) again += IsBackfillRun(run.run) ? run.held : Intervals();
  }
}

TEST_F(SenderTest, ABackfillAndItsFailuresLeaveTheLiveStreamAlone) {
  plant.KeepAllWal();
  const Lsn old = plant.Fill(30 * kWalSegment);
  plant.DropSlot();
  plant.Checkpoint();
  settings.data_dir = "/new";
  const auto connect = std::exchange(connect_backfill, [] { return Fail("the login has timed out"); });
  Restart();
  Run(10ms);
  const uint64_t streams = plant.streams_begun();
  const Lsn end = plant.Fill(30 * kWalSegment);
  Run(10s);
  EXPECT_TRUE(Holds(Spooled(), end - 1));
  EXPECT_TRUE(Holds(Describe().plant->held, old - 10 * kWalSegment));
  connect_backfill = connect;
  Run(20s);
  EXPECT_FALSE(ledger().backfill);
  EXPECT_EQ(ReachFrom(Spooled(), 2 * kWalSegment), end);
  EXPECT_EQ(plant.streams_begun(), streams);
}

TEST_F(SenderTest, ARoundReachesBackOverAFailoverThatTheSendersOwnSlotHasPassed) {
  InstallAnew("/failover");
  plant.KeepAllWal();
  const Lsn promoted_at = plant.Fill(4 * kWalSegment, 2000, 1);
  Run(2s);
  plant.Failover(promoted_at);
  const auto flood = [&](int tenths) {
    for (int tenth = 0; tenth < tenths; ++tenth, Run(100ms)) plant.Fill(80'000, 2000, 1);
  };
  flood(20);
  Run(7s);
  ASSERT_GT(plant.slot(), promoted_at + kWalSegment);
  plant.DropConnections();
  flood(60);
  Intervals again;
  for (int tenth = 0; tenth < 300; ++tenth, Run(100ms)) {
    for (const RunSummary& run : sender->yard().spool.Runs())
      again += IsBackfillRun(run.run) ? run.held : Intervals();
  }
  EXPECT_EQ(ReachFrom(again + Spooled(), promoted_at), plant.flushed());
  EXPECT_EQ(ledger().last_break, "");
}

TEST_F(SenderTest, AtItsUsualRateTheLogIsPaidForInTheSpoolAndThePlantKeepsNoMore) {
  InstallAnew("/steady");
  const auto write = [&] {
    plant.Fill(6'000, 2000, 1);
    Run(100ms);
  };
  for (int tenth = 0; tenth < 300; ++tenth) write();
  for (int tenth = 0; tenth < 2000; ++tenth, write()) {
    // The slots wait for a segment of the spool to fill, and for its first repair.
    ASSERT_LT(plant.flushed() - plant.repair_slot().value_or(*plant.slot()), settings.quota / 4) << tenth;
    ASSERT_FALSE(ledger().backfill) << tenth;
    ASSERT_GT(plant.flushed() - ledger().owed.from, settings.quota / 4) << tenth;
  }
}

TEST_F(SenderTest, TheSpoolKeepsWhatOnlyItHasThroughAFloodAndAStartWithNoPrimary) {
  InstallAnew("/pinned");
  const Lsn owed = plant.flushed();
  plant.Fill(8 * kWalSegment, 2000, 1);
  Run(60s);
  ASSERT_GT(plant.slot(), owed + 4 * kWalSegment);
  for (int tenth = 0; tenth < 100; ++tenth, Run(100ms)) plant.Fill(80'000, 2000, 1);
  EXPECT_TRUE(Holds(Spooled(), owed));
  settings.quota /= 2;
  log_stalls = true;
  Restart();
  Run(1s);
  EXPECT_LT(sender->yard().spool.bytes(), settings.quota);
  EXPECT_TRUE(Holds(Spooled(), owed));
  log_stalls = false;
  Run(1s);
  EXPECT_EQ(ReachFrom(Describe().plant->held, owed), UINT64_MAX);
}

// A mirror takes every hole in the live run's description for WAL that will never come.
TEST_F(SenderTest, TheLiveRunClaimsNothingOfABackfillThatARestoreHasLeftAheadOfIt) {
  InstallAnew("/restored");
  sender->NotePlant("{}", 0, 100 << 20);
  const FakePlant::Image image = plant.Snapshot();
  plant.Fill(8 * kWalSegment);
  Run(20s);
  for (int tenth = 0; tenth < 200; ++tenth, Run(100ms)) plant.Fill(80'000, 2000, 1);
  for (const Instant deadline = now + 2min; ledger().backfill.value().lower() < image.end + 40 * kWalSegment;
       Run(100ms))
    ASSERT_LT(now, deadline);
  const RunId backfill = sender->yard().board.Get().backfill_run;
  plant.Restore(image);
  Run(5s);
  const Spool& spool = sender->yard().spool;
  ASSERT_FALSE(spool.Held(backfill).empty());
  ASSERT_GT(spool.Held(backfill).begin()->lower(), plant.flushed());

  const RunId live = Describe().run;
  for (int beacon = 0; Describe().plant.value().sample.run != live; sender->Announce(now, kNoon, {}))
    ASSERT_LT(++beacon, 100);
  EXPECT_EQ(Describe().plant->sample.held, spool.Held(live));
}

TEST_F(SenderTest, WalThatAwaitsRepairTakesNothingFromTheTimeForWhichTheSenderMayBeDown) {
  const uint64_t limit = 40 << 20;
  for (const bool has_free_slots : {true, false}) {
    if (!has_free_slots) plant.TakeFreeSlots();
    InstallAnew(has_free_slots ? "/free" : "/full");
    sender->NotePlant("{}", 0, limit);
    for (int tenth = 0; tenth < 400; ++tenth, Run(100ms)) plant.Fill(55'000, 2000, 1);
    EXPECT_EQ(plant.repair_slot().has_value(), has_free_slots);
    const Lsn end = plant.Fill(limit * 3 / 4, 2000, 0.02);
    plant.Checkpoint(limit);
    ASSERT_TRUE(plant.slot());
    Restart();
    for (const Instant deadline = now + 2min; !Holds(Spooled(), end - 1); Run(1s)) ASSERT_LT(now, deadline);
    EXPECT_EQ(ledger().last_break, "");
  }
}

TEST_F(SenderTest, ASenderWithAnEmptyDiskSendsAgainWhatAwaitedRepair) {
  InstallAnew("/first");
  for (int tenth = 0; tenth < 200; ++tenth, Run(100ms)) plant.Fill(80'000, 2000, 1);
  plant.Checkpoint();
  const Lsn awaited = plant.repair_slot().value() + kWalSegment;
  ASSERT_LT(awaited, *plant.slot());
  settings.data_dir = "/second";
  Restart();
  Run(1s);
  EXPECT_TRUE(Holds(Describe().plant->held, awaited));
}

TEST_F(SenderTest, ALogOfOverHalfTheLinkWaitsForNoRepairThoughTheSpoolIsFull) {
  for (const int period : {1, 10}) {  // Of the plant's batches, in seconds.
    InstallAnew(fmt::format("/every-{}", period));
    for (int second = 0; second < 60; second += period) {
      const Lsn end = plant.Fill(period * 550'000, 2000, 1);
      Run(period * 1s);
      ASSERT_TRUE(Holds(Spooled(), end - 1)) << period << " " << second;
    }
  }
}

TEST_F(SenderTest, ItSaysThatItsQuotaIsTooSmallOnlyForWalThatTheSlotCannotKeep) {
  const auto complains = [&] { return Describe().trouble.find("quota: ") != std::string::npos; };
  const auto write = [&](uint64_t bytes_per_second, double noise, uint64_t quotas_in_slot) {
    sender->NotePlant("{}", 0, quotas_in_slot * settings.quota);
    for (int tenth = 0; tenth < 200; ++tenth, Run(100ms)) plant.Fill(bytes_per_second / 10, 2000, noise);
    return complains();
  };
  const auto catch_up = [&](uint64_t quotas_in_slot) {
    const Lsn end = plant.Fill(2 * settings.quota, 2000, 1);
    Restart();
    sender->NotePlant("{}", 0, quotas_in_slot * settings.quota);
    while (!Holds(Spooled(), end - 1)) Run(100ms);
    return complains();
  };
  InstallAnew("/load");
  EXPECT_FALSE(write(200'000, 1, 3));
  EXPECT_FALSE(write(600'000, 0.02, 3));
  InstallAnew("/flood");
  EXPECT_FALSE(write(600'000, 1, 100));
  EXPECT_TRUE(write(600'000, 1, 3));
  Run(1min);
  EXPECT_THAT(Describe().trouble, HasSubstr("set spool.quota_mb to 16"));

  InstallAnew("/slot");
  EXPECT_FALSE(catch_up(20));
  EXPECT_TRUE(catch_up(3));
}

TEST_F(SenderTest, AfterThePayloadIsLoweredOldWalIsRepairedInSmallerPacketsAndTheCopyIsOwed) {
  SendCopy();
  plant.Fill(4 * kWalSegment, 2000, 1);
  Run(2s);
  const Intervals before = Spooled();
  settings.budget.max_payload = 1200;
  Restart();
  log_stalls = true;
  visited.clear();
  largest = 0;
  Run(10s);
  EXPECT_LE(largest, 1200);
  EXPECT_TRUE(Describe().copy.owed);
  Intervals repaired;
  for (const SegmentId& id : visited) {
    for (const Stretch& stretch : sender->yard().spool.Index(id).stretches)
      repaired.add(Interval(stretch.start, stretch.stop));
  }
  EXPECT_EQ(repaired, before);
}

TEST_F(SenderTest, ACopyAndABacklogThatCannotBeEvictedStayWithinTheQuotaTogether) {
  settings.quota = 4 << 20;
  Restart();
  sender->NotePlant("{}", 0, 0);
  Run(1s);
  // The copy may be given a piece of any size, and none of it has been repaired.
  CopyShipper copy(sender->yard(), kNoon);
  ASSERT_TRUE(copy.Begin({.layout = plant.layout(), .timeline = 1, .start = plant.flushed()}));
  ASSERT_TRUE(copy.Add(Noise(settings.quota / 2, 1), now));
  const Lsn end = plant.Fill(settings.quota, 2000, 1);
  while (!sender->log().waiting()) {
    ASSERT_TRUE(Stream());
    ASSERT_LE(disk.used(), settings.quota);
  }
  EXPECT_FALSE(sender->log().HasRoom());
  EXPECT_FALSE(copy.HasRoom().value());
  Run(30s);
  EXPECT_TRUE(Holds(Spooled(), end - 1));
}

TEST_F(SenderTest, ASenderThatWaitsForTheLinkTellsOfItsPrimaryAllTheWhile) {
  settings = {"/data", {.bytes_per_second = 1e6}, 4 << 20};
  Restart();
  Run(1s);
  const Lsn end = plant.Fill(3 * settings.quota, 2000, 1);
  int waits = 0;
  for (int tick = 0; !Holds(Spooled(), end - 1); ++tick) {
    ASSERT_LT(tick, 1000);
    if (tick == 20) Restart();  // The new run waits again before it has reached the end of the old one.
    Run(tick == 20 ? 1s : Sender::kTick);
    const Beacon beacon = Describe();
    ASSERT_TRUE(beacon.plant) << tick;
    EXPECT_EQ(beacon.plant->committed, end);
    EXPECT_LT(beacon.plant->silence, 100ms);
    EXPECT_EQ(beacon.plant->cut.lsn, sender->yard().spool.Held(beacon.run).rbegin()->upper());
    waits += beacon.trouble.find("outruns the link") != std::string::npos;
  }
  EXPECT_GT(waits, 10);
}

TEST_F(SenderTest, ASenderThatWaitsForTheLinkNoticesThatItsPrimaryHasStopped) {
  settings = {"/data", {.bytes_per_second = 1e6}, 4 << 20};
  Restart();
  plant.Fill(3 * settings.quota, 2000, 1);
  while (!sender->log().waiting()) Run(10ms);
  plant.Stop();
  Run(10ms);
  EXPECT_FALSE(Describe().plant);
}

TEST_F(SenderTest, ATimelineThatEndsWhileTheLogWaitsForTheLinkIsNoBreak) {
  settings = {"/data", {.bytes_per_second = 1e6}, 4 << 20};
  Restart();
  plant.Commit();
  Run(3s);
  plant.Failover(plant.Commit(), 0);
  const Lsn end = plant.Commit();
  // The spool is full just as the rest of the old timeline is due to be cut.
  bool fits = false;
  Shipyard yard = sender->yard();
  yard.frame_fits = [&] { return fits; };
  OwedWal owed(yard);
  LogShipper log(yard, owed);
  source = plant.Connect().value();
  ASSERT_TRUE(log.Attach(*source, wall));
  for (int turn = 0; turn < 200; ++turn, now += 10ms) {
    if (turn == 100) fits = log.waiting();
    ASSERT_TRUE(log.Take(*source, log.Read(*source, now).value(), now, wall));
  }
  EXPECT_TRUE(fits);
  EXPECT_TRUE(Holds(Spooled(), end - 1));
}

TEST_F(SenderTest, ACopyStaysOwedUntilItAndItsWalAreSentInFull) {
  sender->NotePlant("{}", 0, 0);
  Run(1s);
  ASSERT_TRUE(sender->CopyDue());
  {
    CopyShipper copy(sender->yard(), kNoon);
    ASSERT_TRUE(copy.Begin({.layout = plant.layout(), .timeline = 1, .start = plant.flushed()}));
    ASSERT_TRUE(copy.Add(Noise(200'000, 1), now));
    const Lsn consistent_at = plant.Commit();
    EXPECT_FALSE(copy.Finish(consistent_at, now).value());
    for (const Instant end = now + 10s; !copy.Finish(consistent_at, now).value(); Run(10ms)) {
      ASSERT_TRUE(Describe().copy.owed);
      ASSERT_LT(now, end);
    }
    EXPECT_GE(ledger().log->sent, consistent_at);
  }
  Run(1s);
  disk.CutPower();
  Restart();
  EXPECT_FALSE(Describe().copy.owed);
}

TEST_F(SenderTest, ACopyIsGivenUpIfThePrimaryMayHaveBeenRestoredBeforeItsWalWasRead) {
  sender->NotePlant("{}", 0, 0);
  Run(1s);
  for (const bool wal_was_read : {false, true}) {
    CopyShipper copy(sender->yard(), kNoon);
    ASSERT_TRUE(copy.Begin({.layout = plant.layout(), .timeline = 1, .start = plant.flushed()}));
    ASSERT_TRUE(copy.Add(Noise(200'000, 1), now));
    const Lsn consistent_at = plant.Commit();
    if (wal_was_read) Run(1s);
    sender->log().Detach({"the connection was lost"}, now, wall);
    source.reset();
    plant.SwitchSegment();
    Run(1s);
    EXPECT_EQ(copy.Finish(consistent_at, now).has_value(), wal_was_read);
  }
}

TEST_F(SenderTest, ACopyThatIsSaidToBeSentIsNotSentAgainAfterACrash) {
  SendCopy();
  const RunId copy = Describe().copy.run;
  disk.CutPower();
  Restart();
  Run(1s);
  EXPECT_FALSE(Describe().copy.owed);
  EXPECT_EQ(Describe().copy.run, copy);
  EXPECT_TRUE(Holds(sender->yard().spool.Held(copy), 0));
}

TEST_F(SenderTest, ARequestForACopyOutlivesACrash) {
  SendCopy();
  Run(1s);
  sender->RequestCopy();
  disk.CutPower();
  Restart();
  EXPECT_TRUE(Describe().copy.owed);
}

TEST_F(SenderTest, ALostLedgerCostsACopyAndNoRepair) {
  plant.Commit();
  Run(3s);
  ASSERT_TRUE(disk.FlipBit("/data/ledger", 15));
  plant.Stop();
  Restart();
  repair.clear();
  Run(4s);
  EXPECT_TRUE(Describe().copy.owed);
  EXPECT_FALSE(repair.empty());
}

TEST_F(SenderTest, ResendRepairsAtOnce) {
  const Lsn end = plant.Commit();
  Run(20s);
  repair.clear();
  const Instant asked = now;
  sender->Resend(Interval(end - 1, end));
  Run(1s);
  EXPECT_THAT(Visits(asked), ElementsAre(0));
}

}  // namespace
}  // namespace pgdiode
