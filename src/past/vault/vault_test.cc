// From a time or a position to a plan, or to a refusal.
#include <gmock/gmock.h>

#include "past/vault/expiry.h"
#include "pgformat/inventory.h"
#include "tests/fakes/failing_disk.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/vault_fixture.h"

namespace pgdiode::vault {
namespace {

using testing::HasSubstr;

class VaultTest : public testing::Test {
 protected:
  VaultTest() {
    Work(10);
    plant_.SendCopy(writer_->period()).value();
  }

  void Work(int transactions, Duration each = 1s) {
    plant_.Work(transactions, each);
    ASSERT_TRUE(plant_.Record(*writer_));
  }
  void Idle(Duration time) {
    plant_.Pass(time);
    writer_->NoteQuiet(plant_.wal.RecordEnd(), plant_.clock, plant_.keeper);
    ASSERT_TRUE(writer_->Sync(plant_.keeper));
  }
  SnapshotId TakeSnapshot() { return plant_.TakeSnapshot(writer_->period()).value(); }
  // As after a reseed.
  void BeginPeriod() {
    ASSERT_TRUE(writer_->Close(plant_.keeper));
    writer_ = plant_.Begin(store_, plant_.wal.end());
    Work(1);
    TakeSnapshot();
  }
  void Fork(size_t commits_kept) {
    plant_.wal = plant_.wal.Fork(plant_.commits[commits_kept].after, 1);
    plant_.commits.resize(commits_kept);
    ++plant_.run.run;
  }

  std::unique_ptr<Vault> Open() { return Vault::Open(disk_, store_.directory, store_.keys).value(); }
  RestorePlan Plan(const RestoreTarget& target) {
    const RestoreAnswer answer = Open()->Find(target).value();
    if (const auto* refusal = std::get_if<RestoreRefusal>(&answer)) ADD_FAILURE() << refusal->error.Text();
    return std::get<RestorePlan>(answer);
  }
  // The times that it offers must be good ones.
  RestoreRefusal Refusal(const RestoreTarget& target, RestoreRefusal::Reason reason) {
    auto refusal = std::get<RestoreRefusal>(Open()->Find(target).value());
    EXPECT_EQ(refusal.reason, reason) << refusal.error.Text();
    for (const std::optional<WallTime>& time : {refusal.before, refusal.after}) {
      if (time) Plan({*time});
    }
    return refusal;
  }

  MemoryDisk memory_;
  FailingDisk disk_{memory_};
  Store store_ = TestStore(disk_);
  TestPlant plant_;
  std::unique_ptr<WalWriter> writer_ = plant_.Begin(store_, plant_.wal.begin());
};

TEST_F(VaultTest, EachMomentStopsAtTheEndOfItsLastCommit) {
  for (int round = 0; round < 5; ++round) {
    Work(40, 300ms);
    TakeSnapshot();
    if (round == 1) plant_.wal.SwitchSegment();
    if (round == 2) plant_.wal.AppendUnfinished(Noise(5000, 1));
    if (round == 3) plant_.wal.Append(WalHistory::kHeap, Noise(150'000, 1));
  }
  const auto vault = Open();
  for (size_t i = 9; i + 1 < plant_.commits.size(); ++i) {
    for (const WallTime time : {plant_.commits[i].time, plant_.commits[i + 1].time - 1us}) {
      const auto plan = std::get<RestorePlan>(vault->Find({time}).value());
      ASSERT_EQ(plan.stop, plant_.StopAfter(i)) << i;
      ASSERT_EQ(plan.snapshot, std::prev(plant_.snapshots.lower_bound({1, plan.stop + 1}))->first);
    }
    const auto plan = std::get<RestorePlan>(vault->Find({plant_.StopAfter(i) + 9}).value());
    ASSERT_EQ(plan.stop, plant_.StopAfter(i));
    ASSERT_EQ(plan.time, plant_.commits[i].time);
    ASSERT_TRUE(plant_.Check(*vault, plan));
  }
}

TEST_F(VaultTest, TimesBeyondBothEndsAreRefused) {
  Work(10);
  EXPECT_EQ(Refusal({kNoon + 9s}, RestoreRefusal::kTooEarly).after, kNoon + 10s);
  const RestoreRefusal late = Refusal({kNoon + 20s + 1us}, RestoreRefusal::kTooLate);
  EXPECT_EQ(late.error.hint, "the nearest time that can be restored is 2027-01-15T08:00:20.000Z");
  Refusal({plant_.wal.end() + 1}, RestoreRefusal::kTooLate);
  Refusal({plant_.wal.begin()}, RestoreRefusal::kTooEarly);
  EXPECT_EQ(Open()->Find({kNoon, 7}).error().message, "the vault has no period 7");
}

TEST_F(VaultTest, NothingIsRestoredWithoutASnapshot) {
  ASSERT_TRUE(disk_.Remove(writer_->period().PathOf("snapshots")));
  Refusal({kNoon + 10s}, RestoreRefusal::kEmpty);
}

TEST_F(VaultTest, AnIdlePlantsSpanGrowsWithItsBeacons) {
  Idle(1h);
  EXPECT_EQ(Plan({kNoon + 1h}).stop, plant_.wal.RecordEnd());
  // These two tell nothing of the time since the last commit.
  writer_->NoteQuiet(plant_.commits.back().after, kNoon + 2h, plant_.keeper);
  writer_->NoteQuiet(plant_.wal.end() + 8, kNoon + 2h, plant_.keeper);
  Idle(0s);
  Refusal({kNoon + 90min}, RestoreRefusal::kTooLate);
}

TEST_F(VaultTest, CommitsThatAreALittleOutOfOrderAreNoStepOfTheClock) {
  Work(1, -200ms);
  Work(5);
  EXPECT_EQ(Open()->Spans()->size(), 1);
}

TEST_F(VaultTest, ATimeThatOccurredTwiceIsRefusedWithBothPositions) {
  Work(90);
  plant_.clock -= 30s;
  Work(60);
  EXPECT_EQ(Open()->Spans()->size(), 2);
  const RestoreRefusal refusal = Refusal({kNoon + 80s}, RestoreRefusal::kAmbiguous);
  EXPECT_THAT(refusal.error.message,
              HasSubstr(fmt::format("at {} in period 1, and {} in period 1", FormatLsn(plant_.StopAfter(79)),
                                    FormatLsn(plant_.StopAfter(109)))));
  EXPECT_EQ(refusal.before, kNoon + 71s - 1ms);
  EXPECT_EQ(refusal.after, kNoon + 100s + 1ms);
  EXPECT_EQ(Plan({kNoon + 70s}).stop, plant_.StopAfter(69));
  EXPECT_EQ(Plan({kNoon + 101s}).stop, plant_.StopAfter(130));
  EXPECT_EQ(Plan({plant_.StopAfter(109)}).time, kNoon + 80s);
}

TEST_F(VaultTest, AClockThatIsSetBackWhileThePlantIsIdleIsNoticed) {
  Idle(1h);
  plant_.clock -= 30min;
  Work(60, 1min);
  Refusal({kNoon + 45min}, RestoreRefusal::kAmbiguous);
  EXPECT_EQ(Plan({kNoon + 20min}).stop, plant_.StopAfter(9));
}

TEST_F(VaultTest, ATimeThatOccurredTwiceWithNoCommitInBetweenHasOneMeaning) {
  Idle(1h);
  plant_.clock -= 30min;
  Idle(1s);
  plant_.wal.Append(WalHistory::kHeap, Noise(10, 1));
  Work(0);
  Idle(1h);
  EXPECT_TRUE(plant_.Check(*Open(), Plan({kNoon + 45min})));
}

TEST_F(VaultTest, AClockThatLeaptAheadDoesNotSpoilTheTimesThatItSkipped) {
  plant_.clock += 1000h;
  Work(5);
  EXPECT_EQ(Open()->Spans()->size(), 1);
  plant_.clock -= 1000h;
  Work(20);
  EXPECT_EQ(Plan({kNoon + 25s}).stop, plant_.StopAfter(24));
  EXPECT_EQ(Plan({kNoon + 1000h + 12s}).stop, plant_.StopAfter(11));
  // It has not come yet, and must not be given the rows from before the leap.
  Refusal({kNoon + 40s}, RestoreRefusal::kInGap);
}

TEST_F(VaultTest, ATimeInAGapIsRefusedWithBothEnds) {
  Work(10);
  plant_.Work(100);
  BeginPeriod();
  Work(10);
  const RestoreRefusal refusal = Refusal({kNoon + 60s}, RestoreRefusal::kInGap);
  EXPECT_EQ(refusal.before, kNoon + 20s);
  EXPECT_EQ(refusal.after, kNoon + 121s);
  Refusal({plant_.StopAfter(60)}, RestoreRefusal::kInGap);
  EXPECT_EQ(Plan({kNoon + 125s}).snapshot.period, 2);
}

TEST_F(VaultTest, BothSidesOfAForkAreKeptApartByTimeAndByPeriod) {
  Work(40);
  const TestPlant abandoned = plant_;
  Fork(20);
  BeginPeriod();
  Work(40);
  EXPECT_TRUE(abandoned.Check(*Open(), Plan({kNoon + 40s})));
  EXPECT_TRUE(plant_.Check(*Open(), Plan({kNoon + 80s})));
  const Lsn shared = abandoned.StopAfter(35);
  EXPECT_THAT(Refusal({shared}, RestoreRefusal::kAmbiguous).error.hint, HasSubstr("--period"));
  EXPECT_EQ(Plan({shared, 1}).time, kNoon + 36s);
  EXPECT_GT(Plan({shared, 2}).time, kNoon + 50s);
}

// The plant commits until 12:00:50, and is restored to its commit of 12:00:20. It commits again from
// 12:01:51.
class RestoredPlantTest : public VaultTest {
 protected:
  RestoredPlantTest() {
    Work(40);
    EXPECT_TRUE(writer_->Close(plant_.keeper));
    Fork(20);
    plant_.Pass(1min);
  }
  void BeginAt(Lsn start) {
    writer_ = plant_.Begin(store_, start, plant_.wal.end());
    ASSERT_TRUE(plant_.Record(*writer_));
    plant_.SendCopy(writer_->period()).value();
  }
};

TEST_F(RestoredPlantTest, ItsDowntimeIsInNoPeriod) {
  plant_.Work(5);
  BeginAt(plant_.wal.begin());
  EXPECT_EQ(Plan({kNoon + 50s}).periods.rbegin()->second, 1);
  const RestoreRefusal refusal = Refusal({kNoon + 80s}, RestoreRefusal::kInGap);
  EXPECT_EQ(refusal.before, kNoon + 50s);
  EXPECT_EQ(refusal.after, kNoon + 111s);
  Refusal({kNoon + 30s, 2}, RestoreRefusal::kInGap);
  EXPECT_EQ(Open()->Spans()->size(), 2);
  EXPECT_EQ(Plan({kNoon + 111s}).stop, plant_.StopAfter(20));
  EXPECT_EQ(Plan({plant_.StopAfter(19), 2}).time, kNoon + 20s);
}

TEST_F(RestoredPlantTest, IfItStaysIdleItsTimesBeginWithItsFirstBeacon) {
  BeginAt(plant_.commits.back().after);
  Idle(0s);
  Idle(10s);
  EXPECT_EQ(Refusal({kNoon + 80s}, RestoreRefusal::kInGap).after, kNoon + 110s);
  EXPECT_EQ(Plan({kNoon + 115s}).stop, plant_.StopAfter(19));
}

TEST_F(RestoredPlantTest, TheAbandonedTimesStayRefusedOnceTheirPeriodHasExpired) {
  BeginAt(plant_.commits.back().after);
  Work(5);
  ASSERT_TRUE(Expiry(store_).Run(plant_.keeper.age));
  ASSERT_EQ(Period::List(store_)->size(), 1);
  for (const Duration time : {30s, 80s})
    EXPECT_TRUE(std::holds_alternative<RestoreRefusal>(Open()->Find({kNoon + time}).value()));
  EXPECT_EQ(Plan({kNoon + 111s}).stop, plant_.StopAfter(20));
}

// The sender's beacons are noted until 20 s after noon, and the primary then stands still for an hour.
class RestartTest : public VaultTest {
 protected:
  RestartTest() {
    for (int i = 0; i < 5; ++i) Idle(2s);
  }
  void Restart(uint8_t record = pg::kXlogCheckpointShutdown) {
    plant_.wal.Append(WalHistory::kXlog, Noise(20, 1), record);
    plant_.Pass(1h);
  }
};

TEST_F(RestartTest, OneThatASenderWatchedCostsNoTime) {
  Restart();
  Work(1);
  EXPECT_EQ(Plan({kNoon + 30min}).stop, plant_.StopAfter(9));
}

TEST_F(RestartTest, ASendersAbsenceWithoutOneCostsNoTime) {
  ++plant_.run.run;
  Work(1, 1h);
  EXPECT_EQ(Plan({kNoon + 30min}).stop, plant_.StopAfter(9));
}

TEST_F(RestartTest, OneThatNoSenderWatchedCostsTheTimesFromTheLastBeaconToTheNextCommit) {
  ++plant_.run.run;
  Restart(pg::kXlogEndOfRecovery);
  plant_.wal.Append(WalHistory::kHeap, Noise(50'000, 1));
  Work(3);
  for (const WallTime time : {kNoon + 20s + 1us, kNoon + 30min, plant_.commits[10].time - 1us}) {
    const RestoreRefusal refusal = Refusal({time}, RestoreRefusal::kAmbiguous);
    EXPECT_EQ(refusal.after, plant_.commits[10].time);
    EXPECT_THAT(refusal.error.hint, HasSubstr("position " + FormatLsn(plant_.StopAfter(9))));
  }
  for (const WallTime time : {kNoon + 10s, kNoon + 15s, kNoon + 20s})
    EXPECT_EQ(Plan({time}).stop, plant_.StopAfter(9));
  EXPECT_EQ(Plan({plant_.StopAfter(9)}).stop, plant_.StopAfter(9));
}

TEST_F(RestartTest, AnIdlePlantsTimesBeginAgainWithTheNextRunsFirstBeacon) {
  Restart();
  Work(0);
  ++plant_.run.run;
  plant_.wal.Append(WalHistory::kHeap, Noise(100, 1));
  Work(0);
  for (int i = 0; i < 5; ++i) Idle(2s);
  EXPECT_EQ(Refusal({kNoon + 30min}, RestoreRefusal::kAmbiguous).after, kNoon + 1h + 22s);
}

TEST_F(VaultTest, ExpiryKeepsTheSnapshotFromWhichTheMomentsAfterAForkAreRestored) {
  Work(40);
  plant_.SendCopy(writer_->period()).value();
  Work(100);
  ASSERT_TRUE(writer_->Close(plant_.keeper));
  const Duration since = plant_.keeper.age;
  Fork(20);
  plant_.Work(30);
  writer_ = plant_.Begin(store_, plant_.wal.begin(), plant_.wal.end());
  Work(1);
  plant_.SendCopy(writer_->period()).value();
  Expiry expiry(store_);
  ASSERT_TRUE(expiry.Run(since));
  for (const size_t commit : {20, 35, 49})
    EXPECT_TRUE(plant_.Check(*Open(), Plan({plant_.commits[commit].time}))) << commit;
  ASSERT_TRUE(expiry.Run(plant_.keeper.age));
  EXPECT_EQ(Period::List(store_)->size(), 1);
}

TEST_F(VaultTest, AFileThatCannotBeReadCostsOnlyTheMomentsThatNeedIt) {
  Work(200);
  TakeSnapshot();
  Work(10);
  ASSERT_TRUE(writer_->Close(plant_.keeper));
  const Period period = writer_->period();
  Path bad = period.PathOf(WalName(1));
  disk_.fails = [&](FailingDisk::Call call, const Path& path) {
    return call == FailingDisk::Call::kRead && path == bad;
  };
  EXPECT_TRUE(plant_.Check(*Open(), Plan({kNoon + 215s})));
  EXPECT_THAT(Refusal({kNoon + 100s}, RestoreRefusal::kInGap).error.hint, HasSubstr(bad.string()));
  EXPECT_TRUE(PeriodAge(period) && Expiry(store_).Run(0s));
  EXPECT_EQ(WalWriter::Resume(period, kSmallFiles).value()->end(), plant_.wal.end());

  // An error that may pass is no reason to write elsewhere than at the end.
  bad = period.PathOf(WalName(period.WalFiles(0)->back()));
  EXPECT_EQ(WalWriter::Resume(period, kSmallFiles).error().code, kVaultUnreadable);
}

TEST_F(VaultTest, AMomentCanBePlannedFromEachEarlierSnapshot) {
  Work(10);
  const SnapshotId second = TakeSnapshot();
  Work(10);
  const SnapshotId third = TakeSnapshot();
  Work(10);
  const auto vault = Open();
  const RestorePlan plan = Plan({kNoon + 35s});
  const RestorePlan earlier = vault->PlanWithout(plan, {third}).value();
  EXPECT_EQ(std::pair(earlier.snapshot, earlier.stop), std::pair(second, plan.stop));
  const RestorePlan earliest = vault->PlanWithout(plan, {second, third}).value();
  EXPECT_TRUE(earliest.snapshot.signed_copy && plant_.Check(*vault, earliest));
  EXPECT_FALSE(vault->PlanWithout(plan, {earliest.snapshot, second, third}));
}

TEST_F(VaultTest, WhereTwoHistoriesRanAtOnceTheOneThatWasServedCounts) {
  Work(40);
  Fork(20);
  plant_.clock = kNoon + 20s + 1ms;
  plant_.Work(1);
  TestPlant clone = plant_;
  plant_.Work(50);
  writer_ = plant_.Begin(store_, plant_.wal.begin(), plant_.wal.end());
  Work(5);
  clone.SendCopy(writer_->period()).value();
  EXPECT_EQ(Plan({kNoon + 40s}).snapshot.period, 1);
  EXPECT_EQ(Plan({kNoon + 40s, 2}).snapshot.period, 2);
  EXPECT_EQ(Plan({kNoon + 60s}).snapshot.period, 2);
}

TEST_F(VaultTest, APlanAcrossAFailoverHasBothTimelines) {
  plant_.wal = plant_.wal.Fork(plant_.wal.end(), 2);
  Work(10);
  const RestorePlan plan = Plan({kNoon + 15s});
  EXPECT_EQ(std::pair(plan.first_timeline, plan.timeline), std::pair(1U, 2U));
  EXPECT_EQ(plan.histories.at(2), plant_.wal.HistoryFile(2));
  EXPECT_TRUE(plant_.Check(*Open(), plan));
  const RestorePlan before = Plan({plant_.wal.timelines().back().begin});
  EXPECT_EQ(before.timeline, 1);
  EXPECT_TRUE(before.histories.empty());
}

TEST_F(VaultTest, APlanHasTheInventoryOfItsTime) {
  Work(2);
  plant_.wal.Append(WalHistory::kHeap, Noise(10, 1));
  TestRun run{.position = writer_->end()};
  const Frame frame = run.Next(plant_.wal.Read(writer_->end(), plant_.wal.end()), {.inventory = "new"}, {1});
  ASSERT_TRUE(writer_->Add(frame, plant_.keeper));
  Work(2);
  EXPECT_EQ(Plan({kNoon + 11s}).inventory, "inventory");
  EXPECT_EQ(Plan({kNoon + 13s}).inventory, "new");

  const std::string lost = ContextName(writer_->period().Contexts()->back());
  ASSERT_TRUE(disk_.Remove(writer_->period().PathOf(lost)));
  EXPECT_THAT(Open()->Find({kNoon + 13s}).error().message, HasSubstr(lost + " is missing"));
}

class SettingsTest : public VaultTest {
 protected:
  SettingsTest() {
    SendZone("UTC");
    Tick(20);
  }

  // Each frame is cut `backlog` after its commit.
  void Tick(int seconds, Duration backlog = {}) {
    for (; seconds > 0; --seconds) {
      plant_.run.time = plant_.clock + 1s + backlog;
      Work(1);
    }
  }
  void SendZone(const std::string& zone, WallTime after = {}, WallTime by = {}) {
    Send({.settings = {{"TimeZone", zone}}}, after, by);
  }
  void Send(Inventory inventory, WallTime after = {}, WallTime by = {}) {
    inventory.settings_changed_after = after.time_since_epoch() / 1us;
    inventory.settings_changed_by = by.time_since_epoch() / 1us;
    plant_.wal.Append(WalHistory::kHeap, Noise(10, 1));
    TestRun run = plant_.run;
    run.position = writer_->end();
    const ByteView wal = plant_.wal.Read(writer_->end(), plant_.wal.end());
    ASSERT_TRUE(writer_->Add(run.Next(wal, {.inventory = EncodeInventory(inventory)}, {1}), plant_.keeper));
  }
  std::string ZoneAt(Duration since_noon) {
    const RestoreAnswer answer = Open()->Find({kNoon + since_noon}).value();
    const auto* plan = std::get_if<RestorePlan>(&answer);
    return plan != nullptr ? ParseInventory(plan->inventory)->settings.at("TimeZone") : "refused";
  }
};

TEST_F(SettingsTest, OnlyTheMomentsBetweenTwoLooksAreRefused) {
  SendZone("Japan", kNoon + 29s, kNoon + 30500ms);
  Tick(5);
  Idle(2s);
  EXPECT_EQ(ZoneAt(28900ms), "UTC");
  EXPECT_EQ(ZoneAt(29100ms), "refused");
  EXPECT_EQ(ZoneAt(30400ms), "refused");
  EXPECT_EQ(ZoneAt(30600ms), "Japan");
}

TEST_F(SettingsTest, WalThatWasCutLateKeepsTheSettingsOfItsOwnTime) {
  SendZone("Japan", kNoon + 39s, kNoon + 40s);
  Tick(20, 10s);
  Idle(2s);
  EXPECT_EQ(ZoneAt(35s), "UTC");
  EXPECT_EQ(ZoneAt(39500ms), "refused");
  EXPECT_EQ(ZoneAt(41s), "Japan");
}

TEST_F(SettingsTest, AnOlderSendersChangeCostsFiveSeconds) {
  SendZone("Japan");
  ASSERT_TRUE(writer_->Sync(plant_.keeper));
  writer_->NoteQuiet(plant_.wal.RecordEnd(), plant_.clock + 200ms, plant_.keeper);
  Tick(5);
  Idle(2s);
  EXPECT_EQ(ZoneAt(23500ms), "UTC");
  EXPECT_EQ(ZoneAt(25500ms), "refused");
  EXPECT_EQ(ZoneAt(30500ms), "Japan");
}

TEST_F(SettingsTest, MomentsOfASendersAbsenceWaitForItsFirstInventory) {
  ++plant_.run.run;
  Tick(5, 1min);
  Refusal({kNoon + 33s}, RestoreRefusal::kSettingsDue);
  SendZone("UTC");
  Tick(1, 1min);
  Idle(2s);
  EXPECT_EQ(ZoneAt(33s), "UTC");
}

TEST_F(SettingsTest, AnExportInAnEndedPeriodHidesNoMomentOfTheNext) {
  ASSERT_TRUE(writer_->Close(plant_.keeper));
  const Period ended = writer_->period();
  plant_.Work(200);
  ++plant_.run.run;
  writer_ = plant_.Begin(store_, plant_.wal.end());
  Tick(1);
  SendZone("Japan");
  Tick(10);
  TakeSnapshot();
  Tick(10);
  const Duration before_snapshot = plant_.clock - kNoon - 15s;
  const Duration after = before_snapshot + 10s;
  Idle(2s);
  EXPECT_EQ(ZoneAt(after), "Japan");

  ++plant_.run.run;
  ASSERT_TRUE(plant_.Record(*WalWriter::Resume(ended, kSmallFiles).value()));
  EXPECT_EQ(ZoneAt(before_snapshot), "Japan");
  EXPECT_EQ(ZoneAt(after), "Japan");
  EXPECT_EQ(ZoneAt(100s), "refused");
}

TEST_F(SettingsTest, MomentsAfterTheLastLookAreRefusedWithTheirPositionHoweverOldTheyAre) {
  writer_->NoteQuiet(plant_.StopAfter(28), kNoon + 29s, plant_.keeper);
  Tick(1);
  EXPECT_EQ(ZoneAt(28s), "UTC");
  EXPECT_THAT(Refusal({kNoon + 30s}, RestoreRefusal::kSettingsDue).error.hint,
              HasSubstr(FormatLsn(plant_.StopAfter(29))));
  EXPECT_EQ(Plan({plant_.StopAfter(29)}).stop, plant_.StopAfter(29));
}

TEST_F(SettingsTest, AnAbsenceBeginsAtTheLastLookAndEndsByThePrimarysClock) {
  writer_->NoteQuiet(plant_.StopAfter(27), kNoon + 28s, plant_.keeper);
  Tick(1);
  ++plant_.run.run;
  Tick(20, -50s);
  SendZone("Japan", {}, kNoon + 52s);
  Tick(5, -50s);
  Idle(2s);
  EXPECT_EQ(ZoneAt(27s), "UTC");
  for (const Duration time : {29s, 40s, 51s}) EXPECT_EQ(ZoneAt(time), "refused");
  EXPECT_EQ(ZoneAt(53s), "Japan");
}

TEST_F(SettingsTest, ALookAfterTheLastFrameOfARunCountsToo) {
  writer_->NoteQuiet(plant_.wal.RecordEnd(), plant_.clock + 100ms, plant_.keeper);
  ++plant_.run.run;
  Tick(5);
  SendZone("Japan", {}, plant_.clock);
  Tick(1);
  Idle(2s);
  EXPECT_EQ(ZoneAt(29500ms), "UTC");
  EXPECT_EQ(ZoneAt(32s), "refused");
}

TEST_F(SettingsTest, TheAbsenceOfASenderThatDatesNoLookEndsWithItsFirstBeacon) {
  Idle(2s);
  ++plant_.run.run;
  Tick(20, -50s);
  SendZone("Japan");
  Tick(1, -50s);
  Idle(2s);
  Idle(5s);
  EXPECT_EQ(ZoneAt(40s), "refused");
  EXPECT_EQ(ZoneAt(56s), "Japan");
}

TEST_F(SettingsTest, AnyDifferenceThatLeavesNoTraceInTheWalIsAChange) {
  const Inventory usual{.settings = {{"TimeZone", "UTC"}}};
  std::vector<Inventory> others(4, usual);
  others[0].settings["app.limit"] = "50";
  others[1].restricted_settings["timescaledb.license"] = "apache";
  others[2].preloaded_libraries = "timescaledb";
  others[3].settings["app.limit"] = "50";
  others[3].sender_version = "9.9.9";
  for (const Inventory& other : others) {
    for (const Inventory* next : {&other, &usual}) {
      Idle(2s);
      ++plant_.run.run;
      Tick(5);
      const Duration absent = plant_.clock - kNoon - 2s;
      Send(*next, {}, plant_.clock);
      Tick(1);
      Idle(2s);
      EXPECT_EQ(ZoneAt(absent), other.sender_version.empty() ? "refused" : "UTC") << EncodeInventory(other);
    }
  }
}

TEST_F(VaultTest, ARevokedKeyVouchesOnlyUpToItsPosition) {
  const Signer next("h1", TestKey(4));
  Work(20);
  const Lsn change = plant_.wal.end();
  plant_.run.signer = next;
  store_.keys.seals.Replace(KeyRing(std::vector{TestKey(9), TestKey(10)}));
  Work(100);
  TakeSnapshot();
  Work(10);
  Refusal({kNoon + 40s}, RestoreRefusal::kRevokedKey);  // It is unknown.

  const auto revoke = [&](Extent at) {
    store_.keys.verifier = Verifier("h1", {{PlantSigner().public_key(), at}, {next.public_key()}});
  };
  revoke({kSystem, change});
  EXPECT_TRUE(plant_.Check(*Open(), Plan({kNoon + 40s})));
  revoke({kSystem, plant_.StopAfter(19)});
  EXPECT_EQ(Refusal({kNoon + 25s}, RestoreRefusal::kRevokedKey).before, kNoon + 20s);
  revoke({});
  EXPECT_EQ(Refusal({kNoon + 15s}, RestoreRefusal::kRevokedKey).after, kNoon + 130s);
  EXPECT_TRUE(plant_.Check(*Open(), Plan({kNoon + 135s})));
}

TEST_F(VaultTest, APeriodRecordsHowFarAKeyVouchedWhileItWasInForce) {
  const auto revoke = [&](Extent at) {
    store_.keys.verifier = Verifier("h1", {{PlantSigner().public_key(), at}});
  };
  const auto record = [&] { ASSERT_TRUE(PeriodKeys::Record(Period::List(store_)->front(), writer_->end())); };
  Work(10);
  record();
  revoke({kSystem, plant_.StopAfter(12)});
  Work(10);
  record();
  EXPECT_TRUE(plant_.Check(*Open(), Plan({kNoon + 19s})));
  EXPECT_EQ(Refusal({kNoon + 25s}, RestoreRefusal::kRevokedKey).before, kNoon + 20s);
  revoke({});
  Refusal({kNoon + 15s}, RestoreRefusal::kRevokedKey);
}

TEST_F(VaultTest, APeriodNotesThatFullPageWritesWasOff) {
  const Path receipt = writer_->period().PathOf(kNoImagesReceipt);
  const auto checkpoint = [&](bool full_page_writes) {
    Bytes data(2 + sizeof(pg::CheckPoint));
    data[0] = 255;  // XLR_BLOCK_ID_DATA_SHORT, and its length.
    data[1] = sizeof(pg::CheckPoint);
    data[2 + offsetof(pg::CheckPoint, full_page_writes)] = full_page_writes;
    plant_.wal.Append(pg::kRmXlogId, data, pg::kXlogCheckpointOnline);
    Work(1);
  };
  checkpoint(true);
  EXPECT_FALSE(disk_.Exists(receipt));
  checkpoint(false);
  EXPECT_TRUE(disk_.Exists(receipt));
}

TEST_F(VaultTest, AnotherHistoriansKeyOpensNothing) {
  const auto opened = Vault::Open(disk_, store_.directory, {PlantVerifier(), TestKey(8)});
  EXPECT_THAT(opened.error().message, HasSubstr("is sealed with a key that the key file lacks"));
}

TEST_F(VaultTest, AFrameThatThePlantDidNotSignIsNeverServed) {
  plant_.run.signer = Signer("another historian", TestKey(2));
  Work(5);
  EXPECT_THAT(plant_.Check(*Open(), Plan({kNoon + 14s})).error().message, HasSubstr("no key vouches for"));
}

TEST_F(VaultTest, AnEarlierSnapshotStandsInForADamagedOne) {
  Work(10);
  ASSERT_TRUE(memory_.FlipBit(writer_->period().PathOf(SnapshotName(TakeSnapshot())), 70));
  const RestorePlan plan = Plan({kNoon + 20s});
  EXPECT_TRUE(plan.snapshot.signed_copy);
  EXPECT_TRUE(plant_.Check(*Open(), plan));
}

TEST_F(VaultTest, ALostContextCostsNoMomentAfterTheNextFileAndSnapshot) {
  const std::string lost = ContextName(writer_->period().Contexts()->back());
  ASSERT_TRUE(memory_.FlipBit(writer_->period().PathOf(lost), 70));
  EXPECT_THAT(Refusal({kNoon + 10s}, RestoreRefusal::kEmpty).error.hint, HasSubstr(lost));
  Work(1, 10min);
  Work(1);
  TakeSnapshot();
  Work(2);
  EXPECT_TRUE(plant_.Check(*Open(), Plan({plant_.commits.back().time})));
}

TEST_F(VaultTest, ARefusalNamesTheFileWhoseLossHasCutASpan) {
  for (int file = 0; file < 3; ++file) {
    Work(5);
    ASSERT_TRUE(writer_->Close(plant_.keeper));
  }
  const Period& period = writer_->period();
  const uint32_t last = period.WalFiles(0)->back();
  ASSERT_TRUE(disk_.Remove(period.PathOf(WalName(last - 1))));
  EXPECT_THAT(Refusal({kNoon + 25s}, RestoreRefusal::kTooLate).error.hint, HasSubstr(WalName(last - 1)));
  ASSERT_TRUE(disk_.ReplaceFile(period.PathOf(WalName(last)), ""));
  EXPECT_THAT(Refusal({kNoon + 25s}, RestoreRefusal::kTooLate).error.hint, HasSubstr(WalName(last)));
}

TEST_F(VaultTest, CataloguesSpareReadingTheFilesAndCanBeLost) {
  for (int round = 0; round < 21; ++round) {
    for (int file = 0; file < 100; ++file) {
      Idle(20s);
      ASSERT_TRUE(writer_->Close(plant_.keeper));
    }
    Work(1);
  }
  const auto bytes_to_find = [&] {
    const uint64_t before = memory_.bytes_read();
    EXPECT_EQ(Plan({plant_.commits[24].time + 5min}).stop, plant_.StopAfter(24));
    return memory_.bytes_read() - before;
  };
  const uint64_t with = bytes_to_find();
  ASSERT_TRUE(disk_.Remove(writer_->period().PathOf(CatalogueName(0))));
  ASSERT_TRUE(memory_.FlipBit(writer_->period().PathOf(CatalogueName(1)), 100));
  EXPECT_GT(bytes_to_find(), 3 * with);
}

}  // namespace
}  // namespace pgdiode::vault
