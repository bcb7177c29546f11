#include "primary/timeline_history.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

using Spans = std::vector<TimelineSpan>;

TEST(TimelineHistory, FirstTimelineHoldsEverything) {
  EXPECT_EQ(ParseTimelineHistory(1, "").value(), (Spans{{1, 0, TimelineSpan::kOpen}}));
}

TEST(TimelineHistory, SwitchPointBelongsToTheNewerTimeline) {
  const Spans spans =
      ParseTimelineHistory(5, "1\t0/100\tno recovery target\n\n  # note\n3\t1/8\tbefore 7\n").value();
  EXPECT_EQ(spans, (Spans{{1, 0, 0x100}, {3, 0x100, 0x100000008}, {5, 0x100000008}}));
  EXPECT_EQ(SpanHolding(spans, 0xFF).timeline, 1);
  EXPECT_EQ(SpanHolding(spans, 0x100).timeline, 3);
  EXPECT_EQ(SpanHolding(spans, UINT64_MAX).timeline, 5);
}

TEST(TimelineHistory, TimelineLeftBeforeItBeganHoldsNothing) {
  const Spans spans = ParseTimelineHistory(3, "1\t0/200\n2\t0/100\n").value();
  EXPECT_EQ(spans, (Spans{{1, 0, 0x100}, {2, 0x100, 0x100}, {3, 0x100}}));
  EXPECT_EQ(SpanHolding(spans, 0x100).timeline, 3);
}

TEST(TimelineHistory, MalformedLinesAreRefused) {
  for (const char* text : {"1", "x\t0/1", "1\t01", "0\t0/1", "3\t0/1", "2\t0/1\n1\t0/2", "4294967297\t0/1"}) {
    EXPECT_FALSE(ParseTimelineHistory(3, text)) << text;
  }
}

}  // namespace
}  // namespace pgdiode
