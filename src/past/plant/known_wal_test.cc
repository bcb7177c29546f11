#include "past/plant/known_wal.h"

#include <gtest/gtest.h>

#include "link/spool/backfill_run.h"
#include "link/wire/unknown_hash.h"

namespace pgdiode {
namespace {

constexpr RunId kFirst = 1;
constexpr RunId kLast = 2;
constexpr RunId kOther = 3;
constexpr WallTime kNow{100h};

// The chain is on timeline 2, from 100 to 300, and changes runs at 200.
bool Covered(RunId run, const LogPoint& end, const std::vector<std::vector<RunId>>& seen = {},
             WallTime time = kNow - 1h) {
  RunOrder order;
  for (const std::vector<RunId>& runs : seen) order.Add(runs);
  const Branch chain{.legs = {{kFirst, 100}, {kLast, 200}}, .tip = {{2, 300}, 300, kNow}};
  return Covers(chain, {{{run, 0}}, end, time}, order);
}

TEST(KnownWalTest, TheChainsOwnRunsAreCoveredAsFarAsItFollowsThem) {
  EXPECT_TRUE(Covered(kFirst, {2, 50}, {}, kNow + 1h));
  EXPECT_TRUE(Covered(kFirst, {2, 200}));
  EXPECT_FALSE(Covered(kFirst, {2, 201}));
  EXPECT_TRUE(Covered(kLast, {2, 300}));
  EXPECT_FALSE(Covered(kLast, {2, 301}, {{kFirst, kLast}}));
}

TEST(KnownWalTest, ARunFromBeforeTheCopyIsCoveredWhateverItsPositionAndTime) {
  EXPECT_TRUE(Covered(kOther, {3, 900}, {{kOther, kFirst}}, kNow + 1h));
  EXPECT_FALSE(Covered(kOther, {2, 900}));
  EXPECT_FALSE(Covered(kOther, {2, 900}, {{kOther, kFirst}, {kFirst, kOther}}));
}

TEST(KnownWalTest, ALaterRunIsNotCoveredWhateverItsPositionAndTime) {
  for (const Lsn end : {50, 250, 900}) EXPECT_FALSE(Covered(kOther, {1, end}, {{kFirst, kLast, kOther}}));
}

TEST(KnownWalTest, AnEarlierRunThatGotFurtherIsCoveredOnlyAcrossAFork) {
  EXPECT_FALSE(Covered(kFirst, {2, 400}, {{kFirst, kLast}}));
  EXPECT_FALSE(Covered(kFirst, {0, 400}, {{kFirst, kLast}}));
  EXPECT_TRUE(Covered(kFirst, {1, 400}, {{kFirst, kLast}}));
  EXPECT_TRUE(Covered(kFirst, {2, 250}, {{kFirst, kLast}}));
}

TEST(KnownWalTest, ARunThatNobodyCanPlaceMustBeEarlierByPositionAndByTime) {
  EXPECT_TRUE(Covered(kOther, {2, 100}));
  EXPECT_FALSE(Covered(kOther, {2, 100}, {}, kNow + 1h));
  EXPECT_FALSE(Covered(kOther, {2, 101}));
}

TEST(KnownWalTest, ABackfillThatEndsBeforeTheCopyIsCoveredHoweverLateItWasShipped) {
  EXPECT_TRUE(Covered(BackfillRun(kOther), {2, 100}, {}, kNow + 1h));
  EXPECT_FALSE(Covered(BackfillRun(kOther), {2, 101}));
  EXPECT_FALSE(Covered(BackfillRun(kOther), {2, 100}, {{kFirst, BackfillRun(kOther)}}));
}

TEST(KnownWalTest, OnlyAnUnknownHashIsLeftOutOfTheComparison) {
  const auto ends_in = [](const LogDigest& end) {
    return KnownWal{.end = {.digest = end}}.EndsIn({{1}, {2}});
  };
  EXPECT_TRUE(ends_in({{1}, {2}}));
  EXPECT_TRUE(ends_in({kUnknownHash, {2}}));
  EXPECT_FALSE(ends_in({kUnknownHash, {3}}));
  EXPECT_FALSE(ends_in({{3}, {2}}));
}

}  // namespace
}  // namespace pgdiode
