#include "pagestore/page_proof.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

constexpr Lsn kForever = UINT64_MAX;

PieceReading Page(Lsn lsn, Lsn complete_to, uint8_t content, bool all_visible = false) {
  return {.complete_to = complete_to, .pages = {PageReading{lsn, {content}, all_visible, true}}};
}

bool Differ(const PieceReading& ours, const PieceReading& theirs, Lsn shared_to = kForever) {
  return !ComparePieces(ours, theirs, shared_to).different.empty();
}

TEST(PageProofTest, ItGivesTheRangesThatAreTheSameAndThatDiffer) {
  PieceReading ours = Page(2000, 3000, 1);
  ours.pages.resize(9, ours.pages[0]);
  PieceReading theirs = ours;
  for (const size_t index : {2, 3, 6}) theirs.pages[index]->digest = {2};
  theirs.pages[4].reset();
  theirs.pages.pop_back();
  const Comparison found = ComparePieces(ours, theirs, kForever);
  EXPECT_EQ(found.different, Intervals(Interval(2, 4)) + Interval(6, 7));
  EXPECT_EQ(found.same, Intervals(Interval(0, 2)) + Interval(5, 6) + Interval(7, 8));
}

TEST(PageProofTest, APageThatOnlyOneSideMadeAllVisibleIsStillCompared) {
  EXPECT_EQ(ComparePieces(Page(2500, 3000, 1, true), Page(2000, 3000, 1), kForever).same.size(), 1);
  EXPECT_TRUE(Differ(Page(2500, 3000, 1, true), Page(2000, 3000, 2)));
  EXPECT_TRUE(Differ(Page(2000, 3000, 1), Page(2500, 3000, 2, true)));
}

TEST(PageProofTest, APageThatTheWalChangedBetweenTheReadingsIsNot) {
  EXPECT_FALSE(Differ(Page(3500, 4000, 1, true), Page(2000, 3000, 2)));
  EXPECT_FALSE(Differ(Page(2000, 3000, 1), Page(3500, 4000, 2, true)));
  EXPECT_FALSE(Differ(Page(1, 3000, 1), Page(1, 3000, 2))) << "the WAL never had it";
}

TEST(PageProofTest, APageOfADatabaseThatWasMadeAgainIsComparedOnlyFromThenOn) {
  const PieceReading dropped = Page(2500, 3000, 1, true);
  PieceReading made = Page(2000, 5000, 2);
  EXPECT_TRUE(ComparePieces(made, dropped, kForever, 4000).different.empty()) << "its base copy is later";
  EXPECT_FALSE(ComparePieces(made, Page(2000, 3000, 1), kForever, 4000).different.empty());

  made.NoteDatabaseMadeAt(4000);
  EXPECT_FALSE(Differ(made, dropped));
  EXPECT_FALSE(Differ(dropped, made));
  EXPECT_TRUE(Differ(made, Page(2000, 4000, 1))) << "a witness that does not know of it still counts";
}

TEST(PageProofTest, APageThatMayBeTornIsNot) {
  PieceReading unsound = Page(2000, 3000, 2);
  unsound.pages[0]->sound = false;
  EXPECT_FALSE(Differ(Page(2000, 9000, 1), unsound));
  EXPECT_FALSE(Differ(unsound, Page(2000, 9000, 1)));

  unsound.torn_until = 5000;  // Its server has no checksums.
  EXPECT_FALSE(Differ(Page(2000, 4999, 1), unsound)) << "a change may have yet to reach our file";
  EXPECT_TRUE(Differ(Page(2000, 5000, 1), unsound));
  unsound.pages[0]->lsn = 4000;
  EXPECT_FALSE(Differ(Page(4000, 5000, 1), unsound)) << "it was written during the copy";
}

TEST(PageProofTest, AGroupDiffersOnlyIfNoneOfItsPagesExplainsThat) {
  const PageGroup group{0b101, {9}};
  PieceReading ours = Page(2000, 4000, 1);
  ours.pages.resize(3, ours.pages[0]);
  ours.pages[1]->lsn = 3500;  // It is not in the group.
  const auto compare = [&](const std::optional<PageDigest>& our_digest) {
    PieceReading plant{.complete_to = 3000};
    const bool differs = plant.Add(group, ours, our_digest);
    Comparison found = ComparePieces(ours, plant, kForever);
    EXPECT_EQ(differs, !found.different.empty());
    return found;
  };
  const Intervals both = Intervals(Interval(0, 1)) + Interval(2, 3);
  EXPECT_EQ(compare(group.digest).same, both);
  EXPECT_EQ(compare(PageDigest{8}).different, both);
  EXPECT_TRUE(compare(std::nullopt).different.empty());
  ours.pages[2]->sound = false;
  EXPECT_TRUE(compare(PageDigest{8}).different.empty());
  ours.pages[2] = ours.pages[1];
  EXPECT_TRUE(compare(PageDigest{8}).different.empty());
}

TEST(PageProofTest, APageOfAnotherHistoryIsNot) {
  EXPECT_FALSE(Differ(Page(2000, 3000, 1), Page(2000, 3000, 2), 1999));
  EXPECT_TRUE(Differ(Page(2000, 3000, 1), Page(2000, 3000, 2), 2000));
}

}  // namespace
}  // namespace pgdiode
