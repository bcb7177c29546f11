#include "mirror/succession.h"

#include <gtest/gtest.h>

#include "link/spool/state_file.h"
#include "tests/fakes/memory_disk.h"

namespace pgdiode {
namespace {

TEST(SuccessionTest, ADatabaseInServiceIsNeverTakenForAStagedOneWhileTheOldOneLingers) {
  const Health live{State::kLive};
  for (const MirrorNotes& notes :
       {MirrorNotes{}, {.order = ReseedOrder()}, {.service = MirrorNotes::kExpendable}})
    EXPECT_EQ(NextInSuccession(notes, 2, true, live, std::nullopt, true), Succession::kRemoveReplaced);
  EXPECT_EQ(NextInSuccession({}, 2, false, live, std::nullopt, true), Succession::kCancelStaged);
}

TEST(SuccessionTest, EachScopeOfAnOrderIsStoredAsEarlierReleasesStoredIt) {
  using enum ReseedOrder::Scope;
  MemoryDisk disk;
  ASSERT_TRUE(disk.MakeDirectories("/mirror"));
  for (const auto& [scope, first_byte] :
       {std::pair(kSameHistory, 1), {kOnlyForGap, 1}, {kPastGap, 2}, {kPastFork, 3}}) {
    const MirrorNotes notes{ReseedOrder{scope, 0x1000}, MirrorNotes::kDamaged};
    ASSERT_TRUE(notes.Save(disk, "/mirror"));
    Bytes expected;
    ByteWriter out(expected);
    out.U8(first_byte);
    out.U8(2);
    out.Time({});
    out.U8(scope == kOnlyForGap);
    out.U64(0x1000);
    EXPECT_EQ(LoadState(disk, "/mirror/notes").value(), expected);
    EXPECT_EQ(MirrorNotes::Load(disk, "/mirror").value(), notes);
  }
}

TEST(SuccessionTest, AnOrderOfUnknownSourceIsTheSettingsIfThatSkipsGaps) {
  MemoryDisk disk;
  ASSERT_TRUE(disk.MakeDirectories("/mirror"));
  MirrorNotes notes{ReseedOrder{ReseedOrder::kOnlyForGap, 0x1000}};
  ASSERT_TRUE(notes.Save(disk, "/mirror"));
  EXPECT_TRUE(MirrorNotes::Load(disk, "/mirror", /*skips_gaps=*/true).value().order.value().unasked);
  notes.descent.life = 1;
  ASSERT_TRUE(notes.Save(disk, "/mirror"));
  EXPECT_EQ(MirrorNotes::Load(disk, "/mirror", /*skips_gaps=*/true).value(), notes);
}

TEST(SuccessionTest, TheDescentIsStoredAfterAllThatEarlierReleasesRead) {
  MemoryDisk disk;
  ASSERT_TRUE(disk.MakeDirectories("/mirror"));
  for (const bool ordered : {false, true}) {
    MirrorNotes notes{.descent = {0x0102030405060708, !ordered}};
    if (ordered) notes.order = {ReseedOrder::kPastGap, 0, true};
    ASSERT_TRUE(notes.Save(disk, "/mirror"));
    Bytes expected;
    ByteWriter out(expected);
    out.U8(ordered ? 2 : 0);
    out.U8(0);
    out.Time({});
    out.U8(0);
    out.U64(0);
    out.U8(ordered);
    out.U64(0x0102030405060708);
    out.U8(!ordered);
    EXPECT_EQ(LoadState(disk, "/mirror/notes").value(), expected);
    EXPECT_EQ(MirrorNotes::Load(disk, "/mirror").value(), notes);
  }
}

}  // namespace
}  // namespace pgdiode
