#include "tests/fakes/fake_plant.h"

#include <gtest/gtest.h>

#include "pgformat/record_scanner.h"

namespace pgdiode {
namespace {

TEST(FakePlantTest, EveryHistoryScansToItsLastRecord) {
  FakePlant plant;
  std::mt19937 random(1);
  for (int round = 0; round < 40; ++round) {
    const FakePlant::Image image = plant.Snapshot();
    plant.Fill(random() % 5000);
    plant.Write(random() % 100000);
    plant.CrashInsideRecord(random() % 4000);
    plant.Start();
    if (round % 3 == 0) plant.SwitchSegment();
    if (round % 5 == 0) plant.Failover(plant.flushed() - 100);
    if (round % 7 == 0) plant.Restore(image);
  }
  for (const WalHistory& wal : plant.histories()) {
    RecordScanner scanner(wal.layout(), wal.begin());
    const Result<> fed = scanner.Feed(wal.Read(wal.begin(), wal.end()), [&](const WalRecord& record) {
      EXPECT_EQ(wal.RecordEnd(record.end), record.end);
    });
    ASSERT_TRUE(fed) << fed.error().Text();
    EXPECT_EQ(scanner.record_end(), wal.RecordEnd());
    EXPECT_EQ(ParseTimelineHistory(wal.timeline(), wal.HistoryFile(wal.timeline())).value(), wal.timelines());
  }
}

TEST(FakePlantTest, TheSlotKeepsWalUntilItIsLost) {
  FakePlant plant;
  const Lsn start = plant.Connect().value()->EnsureSlot()->restart_lsn;
  plant.Fill(300000);
  plant.Checkpoint();
  EXPECT_EQ(plant.oldest(), start);

  plant.Checkpoint(100000);
  const auto source = plant.Connect().value();
  EXPECT_TRUE(source->EnsureSlot()->created);
  ASSERT_TRUE(source->StartStreaming(1, start));
  EXPECT_EQ(source->Read({}).error().code, kWalRemoved);
}

TEST(FakePlantTest, AStreamEndsWithItsTimelineAndOnlyTheNewestFileOfASegmentIsKept) {
  FakePlant plant;
  const Lsn switch_point = plant.Fill(2000);
  plant.Failover(switch_point);
  auto source = plant.Connect().value();
  ASSERT_TRUE(source->EnsureSlot());
  ASSERT_TRUE(source->StartStreaming(1, plant.oldest()));
  EXPECT_EQ(source->Read({})->bytes.size(), switch_point - plant.oldest());
  EXPECT_FALSE(source->Read({}));

  plant.Failover(plant.flushed());
  source = plant.Connect().value();
  ASSERT_TRUE(source->EnsureSlot());
  ASSERT_TRUE(source->StartStreaming(1, plant.oldest()));
  EXPECT_EQ(source->Read({}).error().code, kWalRemoved);
  ASSERT_TRUE(source->StartStreaming(3, plant.oldest()));
  EXPECT_EQ(source->Read({})->bytes.size(), plant.flushed() - plant.oldest());
}

}  // namespace
}  // namespace pgdiode
