#include "link/spool/state_file.h"

#include <gtest/gtest.h>

#include "tests/fakes/memory_disk.h"
#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

TEST(StateFileTest, SavedStateOutlivesAPowerCut) {
  MemoryDisk disk;
  EXPECT_EQ(LoadState(disk, "state").value(), std::nullopt);
  ASSERT_TRUE(SaveState(disk, "state", Bytes{1, 2}));
  disk.CutPower(MemoryDisk::Unsynced::kForgotten);
  EXPECT_EQ(LoadState(disk, "state").value(), (Bytes{1, 2}));
}

TEST(StateFileTest, RotAnywhereIsLossAndNotALaterVersion) {
  const Bytes record = WrapRecord(Bytes{1, 2});
  for (size_t at = 0; at < record.size(); ++at) {
    Bytes rotten = record;
    rotten[at] ^= 2;
    EXPECT_FALSE(UnwrapRecord(rotten, "state").value()) << at;
    EXPECT_FALSE(UnwrapRecord(ByteView(record).first(at), "state").value()) << at;
  }
}

TEST(StateFileTest, ALaterVersionIsRefusedAndNotTakenForRot) {
  Bytes record = WrapRecord({});
  ++record[7];
  FixChecksum(record);
  EXPECT_EQ(UnwrapRecord(record, "ledger").error().Text(),
            "ledger has format version 2, and this release reads version 1. Hint: run the release that wrote "
            "it, or a later one");
}

TEST(StateFileTest, AReadErrorIsNotTakenForLoss) {
  MemoryDisk disk;
  ASSERT_TRUE(SaveState(disk, "state", {}));
  disk.SetFaults({.read = 1});
  EXPECT_FALSE(LoadState(disk, "state"));
}

}  // namespace
}  // namespace pgdiode
