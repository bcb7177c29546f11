#include "mirror/page_repair.h"

#include <gtest/gtest.h>

#include "tests/fixtures/table_pages.h"

namespace pgdiode {
namespace {

constexpr Lsn kRedo = 5000;

bool IsTaken(Bytes siblings_page, Lsn own_version) {
  CopyPiece piece{.path = "base/5/100", .file_bytes = kPageBytes, .bytes = std::move(siblings_page)};
  KeepPagesForRepair(piece, std::vector(kPagesPerPiece, own_version), kRedo);
  return !piece.bytes.empty();
}

TEST(PageRepairTest, OnlyPagesThatAreInvalidMissingOrStaleAreTaken) {
  EXPECT_TRUE(IsTaken(TablePages(1, 4000, 1), kInvalidPage));
  EXPECT_TRUE(IsTaken(TablePages(1, 6000, 1), kInvalidPage));
  EXPECT_TRUE(IsTaken(TablePages(1, 4000, 1), 3000));
  EXPECT_TRUE(IsTaken(TablePages(1, 0, 1), 0));
  EXPECT_FALSE(IsTaken(TablePages(1, 4000, 1), 4000));
  EXPECT_FALSE(IsTaken(TablePages(1, 6000, 1), 4000));
  EXPECT_TRUE(IsTaken(TablePages(1, 6000, 1), 0));
  EXPECT_FALSE(IsTaken(TablePages(1, 6000, 1), kOldestPage));
  EXPECT_FALSE(IsTaken(TablePages(1, 4000, 1), kUnwantedPage));
  EXPECT_FALSE(IsTaken(TablePages(1, 3000, 1), 4000));
  EXPECT_FALSE(IsTaken(Bytes(kPageBytes), 4000));
  EXPECT_FALSE(IsTaken(Bytes(kPageBytes, 7), kInvalidPage));
}

TEST(PageRepairTest, ABlankPageCountsAsTornOnEitherSide) {
  Bytes blank(kPageBytes);
  MakeBlankPage(blank, 0);
  EXPECT_FALSE(IsTaken(blank, kInvalidPage));
  EXPECT_TRUE(IsTaken(TablePages(1, 6000, 1), PageVersions(blank, 0).front()));
}

TEST(PageRepairTest, ASoundPageIsNotReplacedJustBecauseAVacuumHasMovedTheSiblingsLsn) {
  Bytes own = TablePages(4, 3000, 1);
  own[2 * kPageBytes + 8] ^= 1;
  CopyPiece given{.path = "base/5/100", .file_bytes = 5 * kPageBytes, .bytes = TablePages(5, 4000, 1)};
  given.bytes[kPageBytes + kRow + 24] = 2;
  for (const size_t page : {0, 1, 2, 4})
    SetAllVisible(MutableBytes(given.bytes).subspan(page * kPageBytes), true);
  const Bytes rest(given.bytes.begin() + kPageBytes, given.bytes.end());
  KeepOwnVacuumedPages(given, own);
  EXPECT_EQ(given.left_out, PieceMap(1));
  EXPECT_TRUE(given.bytes == rest);
}

TEST(PageRepairTest, AllThatTheSiblingMayHaveReplayedMustBeHeldHere) {
  const Branch ours{.copy = 9, .legs = {{1, 100}}, .tip = {{1, 700}}};
  EXPECT_TRUE(CheckRepairSource(ours, ours));
  EXPECT_EQ(CheckRepairSource(ours, {.copy = 9, .legs = {{1, 100}}, .tip = {{1, 701}}}).error().code,
            kWalAwaited);
  EXPECT_FALSE(CheckRepairSource(ours, {.copy = 9, .legs = {{1, 100}, {2, 500}}, .tip = {{1, 600}}}));
  EXPECT_FALSE(CheckRepairSource(ours, {.copy = 8, .legs = {{1, 100}}, .tip = {{1, 600}}}));
}

}  // namespace
}  // namespace pgdiode
