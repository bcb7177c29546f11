#include "tests/fakes/memory_disk.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

TEST(MemoryDiskTest, APowerCutForgetsUnsyncedDataAndNames) {
  MemoryDisk disk;
  ASSERT_TRUE(disk.MakeDirectories("/d"));
  ASSERT_TRUE(disk.ReplaceFile("/d/kept", "old"));
  ASSERT_TRUE(disk.Open("/d/kept", Disk::Mode::kWrite).value()->Write(0, AsBytes("newer")));
  ASSERT_TRUE(disk.Open("/d/unnamed", Disk::Mode::kWrite).value()->Sync());
  disk.CutPower(MemoryDisk::Unsynced::kForgotten);
  EXPECT_EQ(disk.ReadFile("/d/kept").value(), "old");
  EXPECT_EQ(disk.List("/d").value(), std::vector<std::string>{"kept"});
}

TEST(MemoryDiskTest, ReplaceFileIsAtomicWhereverThePowerFails) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    MemoryDisk disk(seed);
    ASSERT_TRUE(disk.ReplaceFile("f", std::string(9000, 'a')));
    disk.SetFaults({.dies_after = seed % 6});
    EXPECT_FALSE(disk.ReplaceFile("f", std::string(9000, 'b')));
    disk.CutPower();
    outcomes.insert(disk.ReadFile("f").value());
  }
  EXPECT_EQ(outcomes, (std::set{std::string(9000, 'a'), std::string(9000, 'b')}));
}

TEST(MemoryDiskTest, ASecondSyncDoesNotSaveWhatAFailedOneDropped) {
  MemoryDisk disk;
  ASSERT_TRUE(disk.ReplaceFile("f", "old"));
  const auto file = disk.Open("f", Disk::Mode::kWrite).value();
  ASSERT_TRUE(file->Write(0, AsBytes("new")));
  disk.SetFaults({.sync = 1});
  EXPECT_FALSE(file->Sync());
  disk.SetFaults({});
  EXPECT_TRUE(file->Sync());
  disk.CutPower();
  EXPECT_EQ(disk.ReadFile("f").value(), "old");
}

TEST(MemoryDiskTest, FillsRotsAndGoesBack) {
  MemoryDisk disk;
  ASSERT_TRUE(disk.ReplaceFile("f", "b"));
  const MemoryDisk::Image image = disk.Snapshot();
  disk.SetFaults({.capacity = disk.used()});
  EXPECT_EQ(disk.ReplaceFile("g", "more").error().code, kDiskFull);
  ASSERT_TRUE(disk.FlipRandomBit());
  EXPECT_EQ(disk.ReadFile("f").value(), "c");
  disk.Restore(image);
  EXPECT_EQ(disk.ReadFile("f").value(), "b");
}

}  // namespace
}  // namespace pgdiode
