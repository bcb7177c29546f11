#include "link/spool/spool.h"

#include <gmock/gmock.h>

#include <future>
#include <numeric>

#include "base/thread.h"
#include "link/spool/state_file.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fakes/watched_disk.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class SpoolTest : public ::testing::Test {
 protected:
  SpoolTest() { Reopen(); }

  void Reopen() { spool = Spool::Open(disk, "/spool", PlantVerifier()).value(); }
  void Put(const std::vector<size_t>& which) {
    for (const size_t i : which) ASSERT_TRUE(spool->Put(frames[i]));
  }
  // Which of `frames` can be read.
  std::vector<size_t> Readable() {
    std::vector<size_t> found;
    Spool::Cursor cursor;
    for (size_t i = 0; i < frames.size(); ++i) {
      const auto frame = spool->Read(1, frames[i].header().end - 1, cursor).value();
      if (!frame) continue;
      EXPECT_EQ(Copy(frame->bytes()), Copy(frames[i].bytes()));
      found.push_back(i);
    }
    return found;
  }
  uint64_t Offset(size_t frame) const {
    return SymbolOffset(frames[frame].header().place.first, kMinSymbolSize);
  }

  MemoryDisk disk;
  std::unique_ptr<Spool> spool;
  TestRun run;
  std::vector<Frame> frames = run.Segment(4, 3);
  const SegmentId id{1, 0};
  const Path path = "/spool" / Path(SegmentFileName(id));
};

TEST_F(SpoolTest, ClosingAHoleJoinsWhatLiesBeyondIt) {
  Put({3, 0, 2});
  EXPECT_THAT(Readable(), ElementsAre(0, 2, 3));
  EXPECT_EQ(ReachFrom(spool->Held(1), 0), frames[0].header().end);
  Put({1, 1});
  EXPECT_EQ(ReachFrom(spool->Held(1), 0), frames[3].header().end);
}

class FrequentSyncsTest : public SpoolTest {
 protected:
  FrequentSyncsTest() { spool->ExpectFrequentSyncs(); }

  uint64_t Size() { return disk.Open(path, Disk::Mode::kRead).value()->Size().value(); }
  uint64_t IndexedTo() {
    return ReadSegmentIndex(*disk.Open(path, Disk::Mode::kRead).value(), path).value().value().stop();
  }

  TestRun long_run;
  const std::vector<Frame> first = long_run.Segment(200, 3), second = long_run.Segment(40, 3);
};

TEST_F(FrequentSyncsTest, FewSyncsChangeTheLengthOrTheIndex) {
  std::set<std::pair<uint64_t, uint64_t>> states;
  for (const Frame& frame : first) {
    ASSERT_TRUE(spool->Put(frame) && spool->Sync() && spool->Sync());
    states.emplace(Size(), IndexedTo());
    const SymbolRange& place = frame.header().place;
    EXPECT_LE(Size(), SymbolOffset(place.end(), place.symbol_size) + 32 * place.bytes() + 4096);
    EXPECT_EQ(spool->bytes(), disk.used());
  }
  EXPECT_LE(states.size(), first.size() / 32 + 1);
  ASSERT_TRUE(spool->Put(second[0]) && spool->Sync());
  EXPECT_EQ(IndexedTo(), first.back().header().end);
}

TEST_F(FrequentSyncsTest, NoPowerCutLosesASyncedFrame) {
  frames = first;
  frames.insert(frames.end(), second.begin(), second.end());
  std::mt19937 random(1);
  std::vector<size_t> order(frames.size());
  std::iota(order.begin(), order.end(), 0);
  // A frame that is fetched again lies before others, which its zeros must not reach.
  for (size_t i = 0; i + 9 < order.size(); i += 10) std::swap(order[i], order[i + random() % 10]);
  std::vector<size_t> synced;
  for (size_t next = 0; next < order.size();) {
    disk.SetFaults({.dies_after = 5 + random() % 90});
    for (; next < order.size() && spool->Put(frames[order[next]]) && spool->Sync(); ++next)
      synced.push_back(order[next]);
    disk.CutPower();
    disk.SetFaults({});
    Reopen();
    spool->ExpectFrequentSyncs();
    std::ranges::sort(synced);
    ASSERT_TRUE(std::ranges::includes(Readable(), synced));
    EXPECT_EQ(spool->damage(), 0);
  }
}

struct DiskThatIsSlowToRemove final : Disk {
  Result<std::shared_ptr<File>> Open(const Path& path, Mode mode) override { return disk.Open(path, mode); }
  bool Exists(const Path& path) override { return disk.Exists(path); }
  Result<std::vector<std::string>> List(const Path& path) override { return disk.List(path); }
  Result<> MakeDirectories(const Path& path) override { return disk.MakeDirectories(path); }
  Result<> Rename(const Path& from, const Path& to) override { return disk.Rename(from, to); }
  Result<> SyncDirectory(const Path& path) override { return disk.SyncDirectory(path); }
  Result<> Remove(const Path& path) override {
    meanwhile();
    return disk.Remove(path);
  }

  MemoryDisk disk;
  std::function<void()> meanwhile;
};

TEST_F(SpoolTest, AFrameThatIsStoredWhileItsSegmentIsDroppedIsKept) {
  DiskThatIsSlowToRemove slow;
  spool = Spool::Open(slow, "/spool", PlantVerifier()).value();
  std::future<void> stored;
  slow.meanwhile = [&] {
    stored = std::async(std::launch::async, [&] { Put({1}); });
    stored.wait_for(200ms);
  };
  Put({0});
  EXPECT_TRUE(spool->Drop(id));
  stored.get();
  EXPECT_THAT(Readable(), ElementsAre(1));
  EXPECT_EQ(spool->damage(), 0U);
  spool.reset();
}

TEST_F(SpoolTest, FramesFoundAfterAKillAreMadeDurableByTheNextSync) {
  Put({0, 2});
  Reopen();
  ASSERT_TRUE(spool->Sync());
  disk.CutPower(MemoryDisk::Unsynced::kForgotten);
  Reopen();
  EXPECT_THAT(Readable(), ElementsAre(0, 2));
}

TEST_F(SpoolTest, WhereverThePowerFailsSyncedFramesStayAndNoTornOneIsClaimed) {
  for (int segment = 0; segment < 2; ++segment) {
    for (const Frame& frame : run.Segment(4, 3)) frames.push_back(frame);
  }
  std::mt19937 random(1);
  for (int round = 0; round < 100; ++round) {
    disk.Restore({});
    Reopen();
    disk.SetFaults({.dies_after = random() % 40});
    std::set<size_t> put;
    std::set<size_t> synced;
    for (int step = 0; step < 20; ++step) {
      if (const size_t i = random() % frames.size(); spool->Put(frames[i])) put.insert(i);
      if (random() % 4 == 0 && !disk.dead() && spool->Sync()) synced = put;
    }
    disk.CutPower();
    Reopen();
    ASSERT_THAT(Readable(), ::testing::IsSupersetOf(synced)) << "round " << round;
    ASSERT_EQ(spool->damage(), 0) << "round " << round;
  }
}

TEST_F(SpoolTest, AFailedSyncForgetsWhatWasNotDurableSoThatItIsWrittenAgain) {
  Put({0});
  ASSERT_TRUE(spool->Sync());
  Put({1});
  disk.SetFaults({.sync = 1});
  EXPECT_FALSE(spool->Sync());
  EXPECT_THAT(Readable(), ElementsAre(0));
  disk.SetFaults({});
  Put({1});
  ASSERT_TRUE(spool->Sync());
  disk.CutPower(MemoryDisk::Unsynced::kForgotten);
  Reopen();
  EXPECT_THAT(Readable(), ElementsAre(0, 1));
}

TEST_F(SpoolTest, WhatAFailedSyncLeftInTheCacheIsWrittenAgainAfterARestart) {
  int found = 0;  // The kernel may keep those pages or not.
  for (int round = 0; round < 20; ++round) {
    disk.Restore({});
    Reopen();
    Put({0, 1, 2});
    disk.SetFaults({.sync = 1});
    ASSERT_FALSE(spool->Sync());
    disk.SetFaults({});
    Reopen();
    ASSERT_TRUE(spool->Sync());
    const std::vector<size_t> held = Readable();
    found += !held.empty();
    disk.CutPower(MemoryDisk::Unsynced::kForgotten);
    Reopen();
    ASSERT_EQ(Readable(), held) << "round " << round;
    ASSERT_EQ(spool->damage(), 0) << "round " << round;
  }
  EXPECT_GT(found, 0);
}

TEST_F(SpoolTest, AFrameThatLeavesTheCacheBeforeItIsWrittenAgainIsForgotten) {
  Put({0});
  Reopen();
  ASSERT_TRUE(disk.FlipBit(path, Offset(0) + 200));
  EXPECT_FALSE(spool->Sync());
  EXPECT_FALSE(spool->Holds(frames[0].header().place));
  EXPECT_TRUE(spool->Sync());
}

TEST_F(SpoolTest, NoFrameIsHeldThatWasWrittenAsASyncFailed) {
  // Runs `after_write` once, between a write and its return.
  struct Interrupted final : File {
    std::shared_ptr<File> file;
    std::function<void()>* after_write = nullptr;
    Result<> Read(uint64_t offset, MutableBytes out) override { return file->Read(offset, out); }
    Result<> Write(uint64_t offset, ByteView bytes) override {
      TRY(file->Write(offset, bytes));
      if (*after_write) std::exchange(*after_write, {})();
      return {};
    }
    Result<uint64_t> Size() override { return file->Size(); }
    Result<> Sync() override { return file->Sync(); }
    Result<bool> TryLock(Lock lock) override { return file->TryLock(lock); }
  };
  struct Interrupting final : Disk {
    Disk* disk = nullptr;
    std::function<void()> after_write;
    Result<std::shared_ptr<File>> Open(const Path& path, Mode mode) override {
      const auto file = std::make_shared<Interrupted>();
      file->file = TRY(disk->Open(path, mode));
      file->after_write = &after_write;
      return file;
    }
    bool Exists(const Path& path) override { return disk->Exists(path); }
    Result<std::vector<std::string>> List(const Path& path) override { return disk->List(path); }
    Result<> MakeDirectories(const Path& path) override { return disk->MakeDirectories(path); }
    Result<> Remove(const Path& path) override { return disk->Remove(path); }
    Result<> Rename(const Path& from, const Path& to) override { return disk->Rename(from, to); }
    Result<> SyncDirectory(const Path& path) override { return disk->SyncDirectory(path); }
  } interrupting;
  interrupting.disk = &disk;
  spool = Spool::Open(interrupting, "/spool", PlantVerifier()).value();
  Put({0});
  interrupting.after_write = [&] {
    disk.SetFaults({.sync = 1});
    EXPECT_FALSE(spool->Sync());
  };
  EXPECT_FALSE(spool->Put(frames[1]));
  EXPECT_FALSE(spool->Holds(frames[1].header().place));
  spool.reset();
}

TEST_F(SpoolTest, AFrameThatDoesNotFitTheDiskIsNotHeld) {
  disk.SetFaults({.capacity = 0});
  EXPECT_EQ(spool->Put(frames[0]).error().code, kDiskFull);
  EXPECT_FALSE(spool->Holds(frames[0].header().place));
}

TEST_F(SpoolTest, RotCostsOneFrameWhichCanBeStoredAgain) {
  Put({0, 1, 2, 3});
  for (size_t at = 0; at < frames[1].bytes().size(); at += at < Frame::kHeaderSize ? 1 : 97) {
    const uint64_t damage = spool->damage();
    ASSERT_TRUE(disk.FlipBit(path, Offset(1) + at));
    ASSERT_THAT(Readable(), ElementsAre(0, 2, 3)) << at;
    ASSERT_FALSE(spool->Holds(frames[1].header().place)) << at;
    ASSERT_EQ(spool->damage(), damage + 1) << at;
    Put({1});
  }
  EXPECT_THAT(Readable(), ElementsAre(0, 1, 2, 3));
}

TEST_F(SpoolTest, TheScrubFindsRotThatNobodyHasRead) {
  Put({0, 1});
  ASSERT_TRUE(spool->Put(run.Next(1)));
  ASSERT_TRUE(disk.FlipBit(path, Offset(1) + 200));
  spool->ScrubNext();
  spool->ScrubNext();
  EXPECT_EQ(spool->damage(), 1);
  EXPECT_FALSE(spool->Holds(frames[1].header().place));
}

TEST_F(SpoolTest, RotInPaddingNeverReachesACode) {
  Put({0, 1});
  ASSERT_TRUE(disk.FlipBit(path, Offset(1) - 1));
  const TestBlock block({frames.data(), 2});
  EXPECT_EQ(spool->ReadBlock(block.range)->symbols, block.source);
}

TEST_F(SpoolTest, ARottenIndexCostsNothing) {
  Put({0, 1, 3});
  ASSERT_TRUE(spool->Sync());
  ASSERT_TRUE(disk.FlipBit(path, 20));
  Reopen();
  EXPECT_THAT(Readable(), ElementsAre(0, 1, 3));
}

TEST_F(SpoolTest, MoreHolesThanTheIndexCanListCostNothing) {
  const std::vector<Frame> many = run.Several(500, 1);
  for (size_t i = 0; i < many.size(); i += 2) ASSERT_TRUE(spool->Put(many[i]));
  ASSERT_TRUE(spool->Sync());
  Reopen();
  EXPECT_EQ(spool->Held(1).iterative_size(), 250);
}

TEST_F(SpoolTest, AFileThatWasDeletedBecomesAHole) {
  Put({0});
  ASSERT_TRUE(spool->Sync() && disk.Remove(path));
  EXPECT_THAT(Readable(), ElementsAre());
  Put({0});
  EXPECT_THAT(Readable(), ElementsAre(0));
}

TEST_F(SpoolTest, LooseSymbolsNeverLandOnAFrame) {
  Put({1});
  const Bytes junk(kMaxSymbolSize, 0xEE);
  ASSERT_TRUE(spool->PutLoose({id, 4, 1, kMinSymbolSize}, ByteView(junk).first(kMinSymbolSize)));
  ASSERT_TRUE(spool->PutLoose({id, 1, 1, kMaxSymbolSize}, junk));
  EXPECT_THAT(Readable(), ElementsAre(1));
}

TEST_F(SpoolTest, AScanTakesNoFrameThatIsForgedOrOutOfPlace) {
  const Frame forged = TestRun{.signer = Impostor()}.Next(3);
  ASSERT_TRUE(spool->PutLoose(forged.header().place, forged.Padded()));
  ASSERT_TRUE(spool->PutLoose(frames[1].header().place, frames[2].Padded()));
  ASSERT_TRUE(spool->PutLoose(frames[3].header().place, frames[3].Padded()));
  Reopen();
  EXPECT_EQ(spool->Held(1), Intervals(Interval(frames[3].header().start, frames[3].header().end)));
}

TEST_F(SpoolTest, ALaterFormatIsRefusedAndLeftAlone) {
  Bytes record = WrapRecord({});
  ++record[7];
  FixChecksum(record);
  ASSERT_TRUE(disk.ReplaceFile(path, AsText(record)));
  EXPECT_THAT(Spool::Open(disk, "/spool", PlantVerifier()).error().message,
              HasSubstr(path.string() + " has format version 2"));
  EXPECT_EQ(disk.ReadFile(path).value(), AsText(record));
}

TEST_F(SpoolTest, StampsOnlyGrowAndOutliveARestart) {
  Put({0});
  spool->Stamp(id, {5s, 9s});
  spool->Stamp(id, {6s, 7s});
  ASSERT_TRUE(spool->Sync());
  Reopen();
  EXPECT_EQ(spool->Index(id).stamps.sent, 6s);
  EXPECT_EQ(spool->Index(id).stamps.repaired, 9s);
}

TEST_F(SpoolTest, ACursorGoesBackAFewFramesWithoutWalkingThroughItsSegment) {
  frames = run.Segment(300, 1);
  Spool::Cursor cursor;
  const auto bytes_to_read = [&](size_t index) {
    const uint64_t before = disk.bytes_read();
    const auto frame = spool->Read(1, frames[index].header().start, cursor).value();
    EXPECT_EQ(Copy(frame.value().bytes()), Copy(frames[index].bytes()));
    return disk.bytes_read() - before;
  };
  for (const Frame& frame : frames) ASSERT_TRUE(spool->Put(frame));
  const uint64_t one = bytes_to_read(0);
  for (size_t index = 1; index < frames.size(); ++index) EXPECT_EQ(bytes_to_read(index), one);
  for (const size_t index : {299, 298, 260, 261}) EXPECT_EQ(bytes_to_read(index), one);
  EXPECT_GT(bytes_to_read(100), one);
}

TEST_F(SpoolTest, ASegmentCountsUntilItsFileIsGone) {
  WatchedDisk watched(disk);
  spool = Spool::Open(watched, "/spool", PlantVerifier()).value();
  Put({0, 1});
  const uint64_t before = spool->bytes();
  uint64_t meanwhile = 0;
  watched.before_remove = [&] { meanwhile = spool->bytes(); };
  ASSERT_TRUE(spool->Drop(id));
  EXPECT_EQ(meanwhile, before);
  EXPECT_EQ(spool->bytes(), 0);
}

TEST_F(SpoolTest, ACursorOutlivesTheFileThatItRead) {
  Put({0});
  Spool::Cursor cursor;
  ASSERT_TRUE(spool->Read(1, 0, cursor).value());
  ASSERT_TRUE(spool->Drop({1, 0}));
  EXPECT_EQ(spool->bytes() + disk.used(), 0);
  Put({0, 1});
  EXPECT_TRUE(spool->Read(1, frames[1].header().start, cursor).value());
  EXPECT_EQ(spool->damage(), 0);
}

// A hole that showed for a moment could halt a mirror, or let a loose symbol land on a frame.
TEST_F(SpoolTest, SoundFramesStayHeldWhileOthersAreWrittenSyncedAndFoundRotten) {
  Put({0, 1, 2, 3});
  std::atomic<int> misses = 0;
  {
    Threads threads;
    threads.Every("sync", 1ms, [&] { EXPECT_TRUE(spool->Sync()); });
    threads.Every("ask", 0s, [&] { misses += !spool->Holds(frames[0].header().place); });
    for (int round = 0; round < 100; ++round) {
      ASSERT_TRUE(disk.FlipBit(path, Offset(2) + 200));
      spool->ScrubNext();
      Put({2});
    }
  }
  EXPECT_EQ(misses, 0);
}

}  // namespace
}  // namespace pgdiode
