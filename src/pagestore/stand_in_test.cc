#include "pagestore/stand_in.h"

#include <gtest/gtest.h>

#include "pagestore/page.h"
#include "pgformat/format.h"
#include "pgformat/native.h"

namespace pgdiode {
namespace {

using Tags = std::map<uint32_t, PageTag>;

Bytes Encode(const StandInHeader& header) {
  Bytes bytes(sizeof header + 100, 7);
  StoreNative(bytes, 0, header);
  StoreNative(bytes, 0, Crc32c(ByteView(bytes).subspan(sizeof header.crc)));
  return bytes;
}

TEST(ParseStandInTest, OnlyAWholeFileOfThisControlFileCounts) {
  const ControlFile control{.crc = 5, .reach = 800};
  Bytes bytes = Encode({.version = StandInHeader::kVersion, .control_crc = 5, .position = 800});
  EXPECT_TRUE(ParseStandIn(bytes, control));
  EXPECT_FALSE(ParseStandIn(bytes, {.crc = 6, .reach = 800}));
  EXPECT_FALSE(ParseStandIn(bytes, {.crc = 5, .reach = 808}));
  EXPECT_FALSE(ParseStandIn(bytes, {.crc = 5, .reach = 800, .within_copy = true}));
  EXPECT_FALSE(ParseStandIn(Encode({.version = 0, .control_crc = 5, .position = 800}), control));
  for (bytes.pop_back(); !bytes.empty(); bytes.pop_back()) EXPECT_FALSE(ParseStandIn(bytes, control));
}

class StandInTest : public ::testing::Test {
 protected:
  static constexpr const char* kPath = "base/5/16384";

  void Apply(const Effect& effect, Lsn end) {
    manifest.Apply(effect, end);
    manifest.Advance(end);
  }
  void Write(uint32_t page, Lsn end, bool whole = true) {
    Apply(effect::Page{.path = kPath, .index = page, .whole = whole}, end);
  }
  bool HasLength(Lsn position, uint64_t pages) const {
    return HasLengthAt(manifest, position, kPath, {.bytes = pages * kPageBytes});
  }

  Manifest manifest;
};

TEST_F(StandInTest, TagsReachBackToReplayAcrossASave) {
  Write(0, 8);
  Write(0, 16);
  Write(1, 24);
  Write(0, 32);
  manifest.ForgetUndo(8);
  Manifest loaded;
  ASSERT_TRUE(loaded.Merge(manifest.EncodeWhole()));
  EXPECT_EQ(loaded.undo_from(), 32);
  loaded.RestoreUndo(manifest.EncodeUndo());
  EXPECT_EQ(loaded.undo_from(), 8);
  EXPECT_EQ(loaded.undo_size(), 3);
  EXPECT_EQ(loaded.Find(kPath)->undo.TagsAt(8), (Tags{{0, TagOfLsn(8)}, {1, kZeroTag}}));
  EXPECT_EQ(loaded.Find(kPath)->undo.TagsAt(24), (Tags{{0, TagOfLsn(16)}}));
}

TEST_F(StandInTest, TheUndoOfAnotherSaveIsIgnored) {
  Write(0, 8);
  const Bytes older = manifest.EncodeUndo();
  Write(0, 16);
  Manifest loaded;
  ASSERT_TRUE(loaded.Merge(manifest.EncodeWhole()));
  loaded.RestoreUndo(older);
  EXPECT_EQ(loaded.undo_from(), 16);
}

TEST_F(StandInTest, AFileMayLackOnlyPagesThatCameLater) {
  Write(1, 8);
  Write(3, 16);
  EXPECT_FALSE(HasLength(8, 1));
  EXPECT_TRUE(HasLength(8, 2));
  EXPECT_FALSE(HasLength(16, 2));
  EXPECT_TRUE(HasLength(16, 4));
  EXPECT_FALSE(HasLength(16, 5));
}

TEST_F(StandInTest, APreparedTransactionIsKeptUntilReplayHasEndedIt) {
  Bytes state(sizeof(pg::XlXactPrepare));
  StoreNative<uint32_t>(state, offsetof(pg::XlXactPrepare, xid), 700);
  Apply(effect::Prepared{state}, 8);
  Apply(effect::Finished{700}, 24);
  manifest.ForgetUndo(16);
  EXPECT_EQ(manifest.prepared().Files({.redo = 16, .reach = 16}, 15).size(), 1);
  manifest.ForgetUndo(24);
  EXPECT_TRUE(manifest.prepared().empty());
}

TEST_F(StandInTest, AnImageInTheSkippedWalCountsUntilTheNextCheckpoint) {
  Write(0, 16);
  manifest.set_stand_in(16);
  manifest.Rewind(8);
  EXPECT_FALSE(manifest.IsBusy(kPath));
  Write(0, 24, /*whole=*/false);
  EXPECT_TRUE(manifest.Find(kPath)->steps.empty());
  Apply(effect::Checkpoint{32, true}, 40);
  Write(0, 48, /*whole=*/false);
  EXPECT_FALSE(manifest.Find(kPath)->steps.empty());
}

}  // namespace
}  // namespace pgdiode
