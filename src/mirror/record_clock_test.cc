#include "mirror/record_clock.h"

#include <gtest/gtest.h>

#include "wire/wire_fixture.h"

namespace pgdiode {
namespace {

Shown OverTheChannel(const Shown& shown) { return *Catalog::Parse(Catalog{.shown = shown}.Encode())->shown; }

TEST(RecordClockTest, ARecordSupersedesTheLastThoughTheClockIsSetBack) {
  RecordClock clock;
  const Shown first = OverTheChannel({clock.Next(kNoon)});
  EXPECT_EQ(first.at, kNoon);
  EXPECT_TRUE(OverTheChannel({clock.Next(kNoon - 3h)}).Supersedes(first));
  EXPECT_EQ(clock.Next(kNoon + 1s), kNoon + 1s);
}

TEST(RecordClockTest, AfterAStartItGoesOnFromTheReceiversRecord) {
  const Catalog catalog{.shown = Shown{kNoon}};
  RecordClock clock;
  clock.Hear(catalog);
  EXPECT_TRUE(OverTheChannel({clock.Next(kNoon - 3h)}).Supersedes(*catalog.shown));
}

}  // namespace
}  // namespace pgdiode
