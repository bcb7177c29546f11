#include "mirror/waiting_wal.h"

#include <gmock/gmock.h>

#include "mirror/replica.h"
#include "mirror/seeder.h"
#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

constexpr uint64_t kPlenty = uint64_t{1} << 40;

// A receiver holds three segments of WAL.
class WaitingWalTest : public ::testing::Test {
 protected:
  WaitingWalTest() {
    for (TestRun log{.position = 1000}; log.segment < 3;) frames.push_back(log.Segment(1, 2)[0]);
    catalog.runs = {{1, RunFacts::Of(frames[0].header()), Intervals(Interval(1000, End(2)))}};
  }

  Lsn End(size_t frame) const { return frames[frame].header().end; }
  void Tend(std::optional<Lsn> from, uint64_t free = kPlenty) {
    CHECK(waiting->Tend(
        from, heard, [=] { return free; }, kStart));
  }
  Intervals Held() const {
    const auto held = sources.waiting();
    return held ? AllWal(held->runs) : Intervals();
  }

  MemoryDisk disk;
  Sources sources{{"a"}, PlantVerifier(), {}};
  std::optional<WaitingWal> waiting{std::in_place, disk, "/data", PlantVerifier(), sources};
  std::optional<HeardBeacon> heard;
  std::vector<Frame> frames;
  Catalog catalog;
};

TEST_F(WaitingWalTest, ItAsksForWhatItLacksAndOnlyWhileThatIsWanted) {
  Tend({});
  EXPECT_FALSE(waiting->Next(catalog, {}));
  Tend(0, 256 << 20);
  EXPECT_FALSE(disk.Exists("/data/waiting-wal"));
  Tend(End(0));
  EXPECT_EQ(waiting->Next(catalog, {}).value().from, End(0));
  ASSERT_TRUE(waiting->Offer({frames[1]}));
  EXPECT_EQ(waiting->Next(catalog, {}).value().from, End(1));
  heard.emplace().beacon = TestBeacon(2, 1);
  heard->beacon.forked_at = kNoon + 1s;
  Tend(0);
  EXPECT_FALSE(waiting->Next(catalog, {}));
}

TEST_F(WaitingWalTest, ItOutlivesARestart) {
  Tend(0);
  ASSERT_TRUE(waiting->Offer(frames));
  sources.NoteWaiting({});
  waiting.emplace(disk, "/data", PlantVerifier(), sources);
  Tend({});
  EXPECT_EQ(Held(), catalog.runs[0].held);
  FetchRequest request{1, End(0), End(1) - 1};
  request.waiting_until = waiting->BatchEnd(request);
  EXPECT_EQ(request.waiting_until, End(1));
  EXPECT_EQ(waiting->Read(request).size(), 1);
  ASSERT_TRUE(waiting->Clear());
  EXPECT_TRUE(Held().empty());
}

TEST_F(WaitingWalTest, ItsOldestWalGivesWayAsTheDiskFillsAndIsNotCollectedAgain) {
  Tend(0);
  ASSERT_TRUE(waiting->Offer(frames));
  Tend(0, (256 << 20) + waiting->bytes() - 2);
  EXPECT_EQ(Held(), Intervals(Interval(End(0), End(2))));
  Tend(0);
  EXPECT_FALSE(waiting->Next(catalog, {}));
}

TEST_F(WaitingWalTest, ItStoresNothingThatThePlantHasNotSigned) {
  Tend(0);
  EXPECT_FALSE(waiting->Offer({TestRun{.signer = Impostor()}.Next(1)}));
  EXPECT_TRUE(Held().empty());
}

class CrampedMachine : public Machine {
 public:
  Instant now() const override { return kStart; }
  WallTime wall() const override { return kNoon; }
  Disk& disk() override { return disk_; }
  uint64_t FreeBytes() override { return 100; }
  uint64_t DiskId() override { return 7; }
  uint64_t SizeOf(const Path& pgdata) override { return pgdata == "/data/db-1/pgdata" ? 100 : 0; }

  MOCK_METHOD(void, Log, (const std::string&, const std::string&, bool));
  MOCK_METHOD(Lsn, RestartPoint, (const Path&));
  MOCK_METHOD(Lsn, EndOfStandby, (const Path&));
  MOCK_METHOD(Result<std::unique_ptr<Standby>>, StartStandby, (const Path&, const Branch&, WalFeed&, bool));
  MOCK_METHOD(Result<std::unique_ptr<Activity>>, Attend, (Replica&));
  MOCK_METHOD(std::unique_ptr<Activity>, StartPulls, (FrameSink&));
  MOCK_METHOD(std::unique_ptr<Transfer>, UnpackCopy, (CopyFetcher&, const Path&));
  MOCK_METHOD(std::unique_ptr<Transfer>, CopySibling, (size_t, const Workshop&, const Path&));
  MOCK_METHOD(std::unique_ptr<Transfer>, Assemble, (const Workshop&, CopyFetcher&));
  MOCK_METHOD(std::unique_ptr<PatchCheck>, CheckPatch, (const Workshop&, CopyFetcher&, const Patient&));
  MOCK_METHOD(std::unique_ptr<Transfer>, Finish, (const Workshop&, const Path&));
  MOCK_METHOD(std::unique_ptr<Transfer>, Repair, (Replica&));

 private:
  MemoryDisk disk_;
};

TEST_F(WaitingWalTest, AReseedCountsOnRoomThatAReceiverHasBorrowedFromItsOwnDisk) {
  ::testing::NiceMock<CrampedMachine> machine;
  const MirrorSettings settings{.data_dir = "/data", .siblings = {"b"}, .verifier = PlantVerifier()};
  Troubles troubles;
  const auto begins = [&](uint64_t receivers_disk) {
    const Catalog told{.disk = receivers_disk, .borrowed_bytes = 100};
    sources.Note(0, Catalog::Parse(told.Encode()).value(), kStart, kNoon);
    Seeder seeder({settings, machine, sources, troubles, *waiting});
    seeder.Build("/data/db-2", true, "/data/db-1");
    return !seeder.waiting();
  };
  EXPECT_FALSE(begins(8));
  EXPECT_TRUE(begins(7));
}

}  // namespace
}  // namespace pgdiode
