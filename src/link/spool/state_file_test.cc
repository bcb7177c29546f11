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

TEST(StateFileTest, AbsentDamagedAndSoundAreToldApart) {
  MemoryDisk disk;
  const auto parse = [](std::string_view text) { return text == "1" ? std::optional(1) : std::nullopt; };
  EXPECT_TRUE(LoadFile(disk, "file", parse).value().absent());
  EXPECT_TRUE(LoadRecord(disk, "file").value().absent());
  ASSERT_TRUE(disk.ReplaceFile("file", "1"));
  EXPECT_EQ(LoadFile(disk, "file", parse).value().content, 1);
  ASSERT_TRUE(disk.ReplaceFile("file", ""));
  EXPECT_TRUE(LoadFile(disk, "file", parse).value().damaged);
  EXPECT_TRUE(LoadRecord(disk, "file").value().damaged);
}

TEST(StateFileTest, ABanOutlivesEitherOfItsFilesAndIsDamagedWithoutBoth) {
  for (const auto& [one, other] : {std::pair<Path, Path>("ban", TwinOf("ban")), {TwinOf("ban"), "ban"}}) {
    MemoryDisk disk;
    EXPECT_TRUE(LoadBan(disk, "ban").value().absent());
    ASSERT_TRUE(SaveBan(disk, "ban", Bytes{1, 2, 3}, 100) && SaveBan(disk, "ban", Bytes{4}, 100));
    disk.CutPower(MemoryDisk::Unsynced::kForgotten);
    ASSERT_TRUE(disk.FlipBit(one, 20));
    EXPECT_EQ(LoadBan(disk, "ban").value().content, Bytes{4});
    ASSERT_TRUE(disk.Remove(one));
    EXPECT_EQ(LoadBan(disk, "ban").value().content, Bytes{4});
    ASSERT_TRUE(disk.ReplaceFile(other, ""));
    EXPECT_TRUE(LoadBan(disk, "ban").value().damaged);
  }
}

}  // namespace
}  // namespace pgdiode
