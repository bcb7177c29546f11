#include "link/spool/segment_index.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "link/spool/segment_file.h"

namespace pgdiode {
namespace {

RC_GTEST_PROP(SegmentIndexTest, HoldsExactlyWhatWasAddedInAnyOrder, (const std::vector<uint8_t>& frames)) {
  RC_PRE(!frames.empty());
  SegmentIndex added;
  Intervals symbols;
  for (const uint32_t frame : frames) {
    const uint32_t first = frame % 32 * 3;
    added.Add({.place = {{1, 0}, first, 3, kMinSymbolSize}, .start = first * 10, .end = first * 10 + 30});
    symbols.add(Interval(first, first + 3));
  }
  const SegmentIndex index = SegmentIndex::Parse(added.Encode()).value();
  RC_ASSERT(index.Symbols() == symbols);
  RC_ASSERT(index.stretches.size() == symbols.iterative_size());
  for (const Stretch& stretch : index.stretches)
    RC_ASSERT(stretch.start == stretch.first * 10 && stretch.stop == stretch.end * 10);
  for (uint32_t first = 0; first < 100; ++first) {
    const size_t held = (symbols & Interval(first, first + 4)).size();
    RC_ASSERT(index.Holds(first, first + 4) == (held == 4));
    RC_ASSERT(index.Overlaps(first, first + 4) == (held > 0));
  }
}

TEST(SegmentFileTest, OnlyOurOwnSpellingOfANameIsASegment) {
  EXPECT_EQ(ParseSegmentFileName("00000000000000ab-0000000c.seg"), (SegmentId{0xab, 0xc}));
  for (const char* name : {"00000000000000AB-0000000C.seg", "00000000000000ab-0000000c.bak", "ab-c.seg", ""})
    EXPECT_FALSE(ParseSegmentFileName(name)) << name;
}

}  // namespace
}  // namespace pgdiode
