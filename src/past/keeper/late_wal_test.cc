#include "past/keeper/late_wal.h"

#include <gtest/gtest.h>

#include <random>

#include "past/keeper/abandoned_runs.h"
#include "past/keeper/branch_recorder.h"
#include "past/vault/expiry.h"
#include "past/vault/scrub.h"
#include "tests/fakes/failing_disk.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/vault_fixture.h"

namespace pgdiode {
namespace {

using vault::TestPlant;

// The vault has a copy, and the WAL of the plant's first 100 commits.
class LateWalTest : public testing::Test {
 protected:
  LateWalTest() {
    Record(10);
    plant_.SendCopy(writer_->period()).value();
    Record(90);
  }

  void Record(int commits) {
    plant_.Work(commits);
    plant_.run.time = plant_.clock;
    ASSERT_TRUE(plant_.Record(*writer_));
  }
  void Fork(size_t commits_kept) {
    plant_.wal = plant_.wal.Fork(plant_.commits[commits_kept].after, 1);
    plant_.commits.resize(commits_kept);
    ++plant_.run.run;
  }
  void BeginPeriod(bool leave_number_free) {
    ASSERT_TRUE(writer_->Close(plant_.keeper));
    ASSERT_TRUE(!leave_number_free || writer_->period().WriteReceipt(vault::kFreeNumberReceipt));
    writer_ = plant_.Begin(store_, plant_.wal.end());
    Record(1);
    plant_.SendCopy(writer_->period()).value();
    Record(100);
  }

  // A receiver gets that WAL of the plant's run, and the vault takes what it will.
  void Arrives(const TestPlant& plant, Lsn from, Lsn to = UINT64_MAX, const Intervals& holes = {}) {
    const Interval range(from, std::min(to, plant.wal.end()));
    const TestRun cut{.run = plant.run.run, .time = plant.clock};
    const std::vector<Frame>& frames = frames_[cut.run] = CutLog(plant.wal, cut, range, 1100);
    std::erase_if(outlook_.catalog.runs, [&](const RunSummary& run) { return run.run == plant.run.run; });
    RunSummary& run = outlook_.catalog.runs.emplace_back();
    run.run = plant.run.run;
    run.facts = RunFacts::Of(frames.back().header());
    run.held = Intervals(range) - holes;
    const auto fetch = [&](RunId id, Lsn at, Lsn /*until*/) -> Result<std::vector<Frame>> {
      const auto holds = [&](const Frame& frame) { return frame.header().end > at; };
      return std::vector{*std::ranges::find_if(frames_.at(id), holds)};
    };
    for (;;) {
      auto stored = late_.Step(outlook_, fetch, plant_.keeper);
      if (!stored || *stored) branches_->Forget();
      if (stored && !*stored && makes_branches_)
        stored = branches_->Step(outlook_, writer_->run(), fetch, plant_.keeper);
      ASSERT_TRUE(stored || failures_-- > 0) << stored.error().message;
      if (stored && !*stored) break;
    }
    ASSERT_TRUE(AbandonedRuns(store_).Step(outlook_, fetch));
  }
  // Runs `story` once for each change of the disk in it, which then fails.
  void FailEachChangeInTurn(const std::function<void()>& story) {
    const MemoryDisk::Image before = memory_.Snapshot();
    for (int turn = 0, left = -1; left < 0; ++turn) {
      SCOPED_TRACE(turn);
      memory_.Restore(before);
      late_.Forget();
      branches_.emplace(store_);
      outlook_ = {};
      left = turn;
      failures_ = 1;
      disk_.fails = [&](FailingDisk::Call call, const Path&) {
        return call == FailingDisk::Call::kChange && left-- == 0;
      };
      story();
      disk_.fails = [](FailingDisk::Call, const Path&) { return false; };
    }
  }

  // Whether a restore of a time just after that commit gives that plant's very WAL, up to that commit.
  bool Restores(const TestPlant& plant, size_t commit) {
    const auto vault = Vault::Open(disk_, store_.directory, store_.keys).value();
    const RestoreAnswer answer = vault->Find({plant.commits[commit].time + 1ms}).value();
    const auto* plan = std::get_if<RestorePlan>(&answer);
    return plan != nullptr && plan->stop == plant.StopAfter(commit) && plant.Check(*vault, *plan);
  }
  std::vector<uint32_t> Numbers() const {
    std::vector<uint32_t> numbers;
    for (const vault::Period& period : vault::Period::List(store_).value())
      numbers.push_back(period.number());
    return numbers;
  }
  Lsn EndOf(size_t index) const {
    return vault::PeriodWal::Open(vault::Period::List(store_).value().at(index)).value()->total()->end;
  }

  MemoryDisk memory_;
  FailingDisk disk_{memory_};
  int failures_ = 0;  // That a step may still have.
  vault::Store store_ = vault::TestStore(disk_);
  TestPlant plant_;
  std::unique_ptr<vault::WalWriter> writer_ = plant_.Begin(store_, plant_.wal.begin());
  LateWal late_{store_};
  std::optional<BranchRecorder> branches_{store_};
  bool makes_branches_ = false;
  Outlook outlook_;
  std::map<RunId, std::vector<Frame>> frames_;
};

TEST_F(LateWalTest, AGapIsFilledOnlyAsFarAsTheNextPeriodNeeds) {
  plant_.Work(200);
  BeginPeriod(/*leave_number_free=*/false);
  EXPECT_FALSE(Restores(plant_, 200));
  Arrives(plant_, plant_.wal.begin());
  for (const size_t commit : {99, 100, 200, 298, 299, 300, 301, 305})
    EXPECT_TRUE(Restores(plant_, commit)) << commit;
  EXPECT_LT(EndOf(0), plant_.commits[310].end);
}

TEST_F(LateWalTest, AGapIsFilledWhicheverWriteFails) {
  plant_.Work(30);
  BeginPeriod(/*leave_number_free=*/false);
  FailEachChangeInTurn([&] {
    Arrives(plant_, plant_.wal.begin());
    for (const size_t commit : {100, 115, 129}) EXPECT_TRUE(Restores(plant_, commit)) << commit;
  });
}

TEST_F(LateWalTest, BothSidesOfAForkAreStoredWhicheverWriteFails) {
  plant_.Work(10);
  const TestPlant abandoned = plant_;
  Fork(90);
  plant_.Work(100);
  BeginPeriod(/*leave_number_free=*/true);
  FailEachChangeInTurn([&] {
    Arrives(abandoned, abandoned.wal.begin());
    Arrives(plant_, plant_.wal.begin());
    EXPECT_TRUE(Restores(abandoned, 108));
    for (const size_t commit : {90, 140, 189}) EXPECT_TRUE(Restores(plant_, commit)) << commit;
  });
}

TEST_F(LateWalTest, BothSidesOfAForkAreStoredInWhateverPiecesTheyCome) {
  plant_.Work(100);
  const TestPlant abandoned = plant_;
  Fork(50);
  plant_.Work(300);
  BeginPeriod(/*leave_number_free=*/true);
  EXPECT_EQ(Numbers(), (std::vector<uint32_t>{1, 3}));

  // This is still of both histories.
  Arrives(plant_, plant_.wal.begin(), plant_.commits[40].end);
  Arrives(abandoned, abandoned.wal.begin());
  Arrives(plant_, plant_.wal.begin());
  EXPECT_EQ(Numbers(), (std::vector<uint32_t>{1, 2, 3}));
  for (const size_t commit : {49, 50, 99, 100, 198}) EXPECT_TRUE(Restores(abandoned, commit)) << commit;
  for (const size_t commit : {49, 50, 51, 200, 348, 349, 350, 351, 355})
    EXPECT_TRUE(Restores(plant_, commit)) << commit;
  EXPECT_LT(EndOf(1), plant_.commits[360].end);
}

TEST_F(LateWalTest, ARunThatBeginsRightAtTheForkIsJoinedByAnEarlierCommit) {
  const Lsn fork = writer_->end();
  Record(50);
  Fork(100);
  plant_.Work(300);
  BeginPeriod(/*leave_number_free=*/true);
  Arrives(plant_, fork);
  for (const size_t commit : {100, 101, 250, 399, 400, 401}) EXPECT_TRUE(Restores(plant_, commit)) << commit;
}

TEST_F(LateWalTest, HolesOnEitherSideOfAForkDoNotHideIt) {
  Fork(50);
  plant_.Work(300);
  BeginPeriod(/*leave_number_free=*/true);
  const auto hole = [&](size_t commit) {
    return Interval(plant_.commits[commit].end, plant_.commits[commit + 5].end);
  };
  Arrives(plant_, plant_.wal.begin(), UINT64_MAX, Intervals(hole(10)) + hole(80));
  for (const size_t commit : {50, 60, 70}) EXPECT_TRUE(Restores(plant_, commit)) << commit;
}

TEST_F(LateWalTest, APeriodThatACrashLeftWithOnlyTheOldHistoryIsBegunAgain) {
  const TestPlant abandoned = plant_;
  const vault::Period first = writer_->period();
  const Lsn fork = plant_.commits[50].after;
  Fork(50);
  plant_.Work(300);
  BeginPeriod(/*leave_number_free=*/true);
  {
    const auto wal = vault::PeriodWal::Open(first).value();
    const Lsn start = plant_.wal.layout().SegmentStart(fork);
    vault::WalWriter begun(first.CreateInFreeNumber().value(), wal->ContextAt(start).value(), start, {});
    ASSERT_TRUE(begun.Add(*wal->FrameHolding(start).value(), plant_.keeper) && begun.Sync(plant_.keeper));
  }
  Arrives(abandoned, abandoned.wal.begin());
  Arrives(plant_, plant_.wal.begin());
  EXPECT_EQ(Numbers(), (std::vector<uint32_t>{1, 2, 3}));
  EXPECT_TRUE(Restores(abandoned, 98));
  for (const size_t commit : {50, 200, 349}) EXPECT_TRUE(Restores(plant_, commit)) << commit;
}

TEST_F(LateWalTest, WalFromAfterTheForkNeitherContinuesThePeriodNorTakesTheFreeNumber) {
  const Lsn end = writer_->end();
  Fork(20);
  plant_.Work(400);
  BeginPeriod(/*leave_number_free=*/true);
  Arrives(plant_, plant_.commits[60].end);
  EXPECT_EQ(Numbers(), (std::vector<uint32_t>{1, 3}));
  EXPECT_EQ(EndOf(0), end);
  Arrives(plant_, plant_.wal.begin());
  EXPECT_TRUE(Restores(plant_, 60));
}

TEST_F(LateWalTest, AForkBeyondThePeriodsEndTakesItsTimesOnceTheAbandonedWalComes) {
  const TestPlant restarted = plant_;
  ++plant_.run.run;
  plant_.Work(30);
  const TestPlant abandoned = plant_;
  Fork(110);
  Record(10);
  outlook_.heard.emplace().beacon.run = plant_.run.run;
  Arrives(restarted, restarted.wal.begin());
  EXPECT_TRUE(writer_->period().EarlierEnds()->empty());

  Arrives(abandoned, abandoned.wal.begin());
  const auto vault = Vault::Open(disk_, store_.directory, store_.keys).value();
  for (const size_t commit : {110, 129})
    EXPECT_TRUE(
        std::holds_alternative<RestoreRefusal>(vault->Find({abandoned.commits[commit].time}).value()));
  for (const size_t commit : {99, 108, 110, 118}) EXPECT_TRUE(Restores(plant_, commit)) << commit;
}

TEST_F(LateWalTest, AnotherHistoryDoesNotContinueAPeriod) {
  const Lsn end = writer_->end();
  Fork(20);
  plant_.Work(400);
  BeginPeriod(/*leave_number_free=*/false);
  Arrives(plant_, plant_.wal.begin());
  EXPECT_EQ(EndOf(0), end);
}

TEST_F(LateWalTest, NothingTakesTheNameOfAFileThatIsMissing) {
  const vault::Period first = writer_->period();
  plant_.Work(200);
  BeginPeriod(/*leave_number_free=*/false);
  const Path last_file = first.PathOf(vault::WalName(first.WalFiles(0).value().back()));
  ASSERT_TRUE(disk_.Remove(last_file));
  Arrives(plant_, plant_.wal.begin());
  EXPECT_FALSE(disk_.Exists(last_file));
}

class BranchTest : public LateWalTest {
 protected:
  BranchTest() { makes_branches_ = true; }

  // The plant commits behind a cut, and is restored. Returns the history that it abandons.
  TestPlant Abandon(int commits, size_t commits_kept) {
    plant_.Work(commits);
    TestPlant abandoned = plant_;
    Fork(commits_kept);
    plant_.wal.Append(WalHistory::kXlog, Noise(20, plant_.run.run), pg::kXlogCheckpointShutdown);
    return abandoned;
  }
  bool IsRefused(WallTime time) {
    const auto vault = Vault::Open(disk_, store_.directory, store_.keys).value();
    return std::holds_alternative<RestoreRefusal>(vault->Find({time}).value());
  }
  size_t Branches() const { return vault::Period::ListBranches(store_)->size(); }
};

TEST_F(BranchTest, AHistoryThatThePlantLeftBeyondTheVaultsEndIsRefusedAndThenRestored) {
  const TestPlant abandoned = Abandon(30, 110);
  Record(50);
  for (const size_t commit : {110, 129}) EXPECT_TRUE(IsRefused(abandoned.commits[commit].time)) << commit;
  ASSERT_TRUE(writer_->Close(plant_.keeper));
  FailEachChangeInTurn([&] {
    Arrives(abandoned, abandoned.wal.begin());
    for (const size_t commit : {105, 109, 110, 128}) EXPECT_TRUE(Restores(abandoned, commit)) << commit;
    for (const size_t commit : {108, 110, 158}) EXPECT_TRUE(Restores(plant_, commit)) << commit;
    EXPECT_EQ(Branches(), 1);
  });
}

TEST_F(BranchTest, ABranchGrowsAsItsWalComesAndIsNoneOfTheVaultsSpans) {
  const TestPlant abandoned = Abandon(200, 110);
  Record(20);
  for (const size_t commit : {105, 120, 200, 299})
    Arrives(abandoned, abandoned.wal.begin(), abandoned.commits[commit].end);
  EXPECT_EQ(Branches(), 1);
  EXPECT_TRUE(Restores(abandoned, 298));
  const auto vault = Vault::Open(disk_, store_.directory, store_.keys).value();
  EXPECT_EQ(vault->Spans()->back().to, plant_.commits.back().time);
  EXPECT_EQ(vault->SpansOfBranches()->back().to, abandoned.commits.back().time);
}

TEST_F(BranchTest, RunsOfTheVaultsOwnHistoryMakeNone) {
  TestPlant other = plant_;
  other.run.run += 10;
  Arrives(other, other.wal.begin());
  other.Work(20);  // The recorder has yet to take these.
  Arrives(other, other.wal.begin());
  Arrives(other, writer_->end());
  plant_.Work(300);
  BeginPeriod(/*leave_number_free=*/false);
  late_.Forget();
  Arrives(plant_, plant_.commits[200].end);
  Arrives(plant_, plant_.wal.begin());
  EXPECT_EQ(Branches(), 0);
}

TEST_F(BranchTest, AYoungOneKeepsItsStemAndItsDamageIsFoundAndCostsNoOtherMoment) {
  const TestPlant abandoned = Abandon(30, 110);
  Record(200);
  ASSERT_TRUE(writer_->Close(plant_.keeper));
  plant_.SendCopy(writer_->period()).value();
  Record(10);
  const Duration before = plant_.keeper.age - 1s;
  Arrives(abandoned, abandoned.wal.begin());
  vault::Expiry expiry(store_);
  ASSERT_TRUE(expiry.Run(before));
  EXPECT_TRUE(Restores(abandoned, 128));

  const Path file = vault::Period::ListBranches(store_)->at(0).PathOf(vault::WalName(0));
  ASSERT_TRUE(disk_.ReplaceFile(file, "damaged"));
  int faults = 0;
  ASSERT_TRUE(vault::Scrub(store_, {.found = [&](const Error&, vault::DataId) { ++faults; }}));
  EXPECT_GT(faults, 0);
  EXPECT_TRUE(Restores(plant_, 315));
}

TEST_F(BranchTest, AnOldOneGoesWithItsStem) {
  const TestPlant abandoned = Abandon(30, 110);
  Record(200);
  plant_.SendCopy(writer_->period()).value();
  Arrives(abandoned, abandoned.wal.begin());
  Record(10);
  vault::Expiry expiry(store_);
  {
    const auto vault = Vault::Open(disk_, store_.directory, store_.keys).value();
    const auto pin = vault->Pin(std::get<RestorePlan>(vault->Find({abandoned.commits[120].time}).value()));
    ASSERT_TRUE(expiry.Run(plant_.keeper.age));
    EXPECT_EQ(Branches(), 1);
  }
  ASSERT_TRUE(expiry.Run(plant_.keeper.age));
  branches_.emplace(store_);
  Arrives(abandoned, abandoned.wal.begin());
  EXPECT_EQ(Branches(), 0);
}

class HiddenForksTest : public BranchTest, public testing::WithParamInterface<int> {};

// Each run begins a few commits before its fork, as a slot does, and so may join only another late run.
TEST_P(HiddenForksTest, EveryCommitOfEveryHistoryIsRestoredInWhateverOrderTheyCome) {
  std::mt19937 random(GetParam());
  std::vector<std::pair<TestPlant, Lsn>> runs;
  Lsn start = plant_.wal.begin();
  size_t shared = plant_.commits.size();
  for (size_t forks = 2 + random() % 3; forks > 0; --forks) {
    const size_t commits = 10 + random() % 40;
    const size_t kept = plant_.commits.size() + commits - 1 - random() % std::min<size_t>(commits + 25, 40);
    runs.emplace_back(Abandon(static_cast<int>(commits), std::max<size_t>(kept, 30)), start);
    shared = std::min(shared, plant_.commits.size());
    start = plant_.wal.layout().SegmentStart(plant_.commits[plant_.commits.size() - 5].after);
  }
  if (shared == 100 && random() % 2 == 0) {
    Record(60);
  } else {
    plant_.Work(60);
    BeginPeriod(/*leave_number_free=*/random() % 2 == 0);
  }
  runs.emplace_back(plant_, start);
  std::ranges::shuffle(runs, random);
  for (const auto& [history, from] : runs) {
    late_.Forget();
    Arrives(history, from);
  }
  const auto vault = Vault::Open(disk_, store_.directory, store_.keys).value();
  for (auto& [history, from] : runs) {
    history.snapshots = plant_.snapshots;
    for (size_t commit = 20; commit < history.commits.size(); ++commit) {
      const RestoreAnswer answer = vault->Find({history.commits[commit].time}).value();
      const auto* plan = std::get_if<RestorePlan>(&answer);
      ASSERT_TRUE(plan != nullptr) << commit << std::get<RestoreRefusal>(answer).error.Text();
      ASSERT_EQ(plan->stop, history.StopAfter(commit)) << commit;
      if (commit % 8 == 0) ASSERT_TRUE(history.Check(*vault, *plan)) << commit;
    }
  }
}
INSTANTIATE_TEST_SUITE_P(Seeds, HiddenForksTest, testing::Range(0, 4));

}  // namespace
}  // namespace pgdiode
