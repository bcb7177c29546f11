#include "mirror/record_clock.h"

#include <gtest/gtest.h>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

WallTime OverTheChannel(WallTime at) {
  return Catalog::Parse(Catalog{.testimony = Testimony{{at}}}.Encode())->testimony.value().shown.at;
}

TEST(RecordClockTest, ARecordSupersedesTheLastThoughTheClockIsSetBack) {
  RecordClock clock;
  const WallTime first = OverTheChannel(clock.Next(kNoon));
  EXPECT_EQ(first, kNoon);
  EXPECT_GT(OverTheChannel(clock.Next(kNoon - 3h)), first);
  EXPECT_EQ(clock.Next(kNoon + 1s), kNoon + 1s);
}

TEST(RecordClockTest, AfterAStartItGoesOnFromTheReceiversRecord) {
  RecordClock clock;
  clock.Hear(Testimony{{kNoon}});
  EXPECT_GT(OverTheChannel(clock.Next(kNoon - 3h)), kNoon);
}

}  // namespace
}  // namespace pgdiode
