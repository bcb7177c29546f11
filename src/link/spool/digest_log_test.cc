#include "link/spool/digest_log.h"

#include <gmock/gmock.h>

#include "link/spool/backfill_run.h"
#include "tests/fakes/memory_disk.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;

constexpr Lsn kMega = 1 << 20;

class DigestLogTest : public ::testing::Test {
 protected:
  DigestLogTest() { CHECK(disk.MakeDirectories("/node")); }

  void Ship(Lsn start, Lsn end) {
    log.Note({.start = start, .end = end, .timeline = 1});
    CHECK(log.Sync());
  }

  std::vector<Lsn> Kept() const {
    std::vector<Lsn> kept;
    const auto entries = log.Load();
    for (const DigestLog::Entry& entry : entries.value()) kept.push_back(entry.point.lsn);
    return kept;
  }

  MemoryDisk disk;
  DigestLog log{disk, "/node", 3};
};

TEST_F(DigestLogTest, ItKeepsTheEndOfEachSegmentAndOfTheLogBeforeAGap) {
  Ship(kMega, kMega + 8);
  Ship(kMega + 8, 2 * kMega);
  Ship(2 * kMega, 2 * kMega + 8);
  Ship(9 * kMega, 9 * kMega + 8);
  EXPECT_THAT(Kept(), ElementsAre(2 * kMega, 2 * kMega + 8));
}

TEST_F(DigestLogTest, TheOldestGiveWay) {
  for (Lsn at = kMega; at < 8 * kMega; at += kMega) Ship(at, at + kMega);
  EXPECT_THAT(Kept(), ElementsAre(5 * kMega, 6 * kMega, 7 * kMega, 8 * kMega));
}

TEST_F(DigestLogTest, ALogThatWentBackHasLeftWhatLayBeyond) {
  for (const Lsn at : {1, 2, 3, 4, 2}) Ship(at * kMega, (at + 1) * kMega);
  EXPECT_THAT(Kept(), ElementsAre(2 * kMega, 3 * kMega));
}

TEST_F(DigestLogTest, RotAndATornEntryCostNoOther) {
  Ship(kMega, 2 * kMega);
  Ship(2 * kMega, 3 * kMega);
  const auto file = disk.Open("/node/digests", Disk::Mode::kWrite).value();
  ASSERT_TRUE(file->Write(30, AsBytes("rot")) && file->Write(file->Size().value(), AsBytes("pgdio")));
  Ship(3 * kMega, 4 * kMega);
  EXPECT_THAT(Kept(), ElementsAre(3 * kMega, 4 * kMega));
}

TEST_F(DigestLogTest, ABackfillForgetsNothingOfTheLiveLog) {
  Ship(8 * kMega, 9 * kMega);
  log.Note({.place = {.segment = {.run = BackfillRun(1)}}, .start = kMega, .end = 2 * kMega, .timeline = 1});
  Ship(9 * kMega, 10 * kMega);
  EXPECT_THAT(Kept(), ElementsAre(9 * kMega, 10 * kMega));
}

}  // namespace
}  // namespace pgdiode
