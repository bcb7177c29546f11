#include "mirror/seed_order.h"

#include <gmock/gmock.h>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

using ::testing::ElementsAre;

constexpr uint64_t kGiB = 1 << 30;
constexpr SeedSource kSibling{SeedSource::Kind::kSibling, 0};

SeedSource Copy(RunId run) { return {SeedSource::Kind::kCopy, run}; }

RunSummary Log(Lsn from, Lsn until) { return {1, {.system_id = kSystem}, Intervals(Interval(from, until))}; }

RunSummary HeldCopy(RunId run, WallTime time, Lsn log_start, uint64_t size, uint64_t held) {
  return {run, {true, kSystem, time, log_start, size}, Intervals(Interval(0, held))};
}

TEST(SeedOrderTest, AProspectNeedsBothTheCopyAndTheWalAfterIt) {
  const auto prospect = [](uint64_t copied, uint64_t copy_held_from, Lsn log_held_from) {
    Outlook outlook{HeardBeacon{TestBeacon(1, 1)},
                    {.runs = {{1, {.system_id = kSystem}, Intervals(Interval(0, 600))}}}};
    outlook.heard->beacon.copy = {.run = 5, .first_held = copy_held_from};
    outlook.heard->beacon.plant->held = Intervals(Interval(log_held_from, UINT64_MAX));
    return ProspectOf({5, {true, kSystem, kNoon, 500, 100}, Intervals(Interval(0, copied))}, outlook);
  };
  EXPECT_EQ(prospect(100, 100, 600), Prospect::kReady);
  EXPECT_EQ(prospect(50, 50, 600), Prospect::kArriving);
  EXPECT_EQ(prospect(100, 0, 601), Prospect::kDeadEnd);
  EXPECT_EQ(prospect(50, 51, 600), Prospect::kHopeless);
}

TEST(SeedOrderTest, WholeCopiesComeNewestFirstThenSiblingsThenTheRest) {
  Outlook outlook{HeardBeacon{TestBeacon(1, 1)},
                  {.runs = {Log(0, 200), HeldCopy(2, kNoon - 3h, 100, 50, 50),
                            HeldCopy(3, kNoon - 2h, 400, 50, 50), HeldCopy(4, kNoon - 1h, 500, 50, 50),
                            HeldCopy(5, kNoon, 550, 50, 10), HeldCopy(6, kNoon - 4h, 450, 50, 10)}}};
  outlook.catalog.runs[0].held.add(Interval(300, 600));
  outlook.heard->beacon.copy = {.run = 5};
  outlook.heard->beacon.plant->held = Intervals(Interval(600, UINT64_MAX));
  EXPECT_THAT(SeedOrder(outlook, 1, false), ElementsAre(Copy(4), Copy(3), kSibling, Copy(5), Copy(2)));
  EXPECT_THAT(SeedOrder(outlook, 0, true), ElementsAre(Copy(4), Copy(3), Copy(5)));
  outlook.heard->beacon.copy = {.run = 3};  // The plant's clock has been set back.
  EXPECT_THAT(SeedOrder(outlook, 0, true), ElementsAre(Copy(3), Copy(4)));
}

TEST(SeedOrderTest, SiblingsComeFirstOnceTheWalSinceACopyExceedsBothItsSizeAndAGibibyte) {
  const auto order = [](uint64_t size, Lsn since, bool reseed = false) {
    return SeedOrder({.catalog = {.runs = {Log(0, 500 + since), HeldCopy(5, kNoon, 500, size, size)}}}, 1,
                     reseed);
  };
  EXPECT_THAT(order(100, kGiB), ElementsAre(Copy(5), kSibling));
  EXPECT_THAT(order(100, kGiB + 1), ElementsAre(kSibling, Copy(5)));
  EXPECT_THAT(order(9 * kGiB, 9 * kGiB), ElementsAre(Copy(5), kSibling));
  EXPECT_THAT(order(9 * kGiB, 9 * kGiB + 1), ElementsAre(kSibling, Copy(5)));
  EXPECT_THAT(order(100, kGiB + 1, true), ElementsAre(Copy(5), kSibling));
}

TEST(SeedOrderTest, NoExportIsAskedForThatEndsAtAbandonedWal) {
  RunSummary abandoned{2, {.system_id = kSystem, .time = kNoon - 1h}, Intervals(Interval(0x700, 0x800))};
  Outlook outlook{HeardBeacon{TestBeacon(1, 1)},
                  {.runs = {Log(0, 0x600), abandoned, HeldCopy(5, kNoon, 0x500, 100, 100)}}};
  outlook.heard->beacon.run = 1;
  outlook.heard->beacon.copy = {.run = 5};
  outlook.heard->beacon.forked_at = kNoon - 1min;
  EXPECT_EQ(WalThatAnImportLacks(outlook), std::nullopt);
  outlook.catalog.runs[0].held.add(Interval(0x900, 0xA00));
  EXPECT_THAT(WalThatAnImportLacks(outlook).value_or(""), ::testing::HasSubstr("--from 0/600 --to 0/900"));
}

TEST(SeedOrderTest, WhatAMirrorHasFetchedOfACopyNeedNoLongerBeHeld) {
  Outlook outlook{HeardBeacon{TestBeacon(1, 1)}, {.runs = {Log(0, 600), HeldCopy(5, kNoon, 500, 100, 10)}}};
  outlook.heard->beacon.copy = {.run = 5, .first_held = 40};
  outlook.heard->beacon.plant->held = Intervals(Interval(600, UINT64_MAX));
  EXPECT_FALSE(CannotFinish(5, 39, outlook)) << "no receiver has answered";
  outlook.answering = 1;
  EXPECT_TRUE(CannotFinish(5, 39, outlook));
  EXPECT_FALSE(CannotFinish(5, 40, outlook));
}

}  // namespace
}  // namespace pgdiode
