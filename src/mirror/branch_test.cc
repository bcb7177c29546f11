#include "mirror/branch.h"

#include <gtest/gtest.h>

#include "link/wire/unknown_hash.h"

namespace pgdiode {
namespace {

// After a kill, a mirror advances by the headers in its spool, and compares the tip with the bytes there.
TEST(BranchTest, ABackfillsFrameLeavesThePreviousHashKnown) {
  constexpr Lsn kSegment = 1 << 20;
  const auto digest_after = [](Lsn tip) {
    Branch branch{.legs = {{1, 0}}, .tip = {{1, tip, {{1}, {2}}}}};
    branch.layout.segment_bytes = kSegment;
    FrameHeader header;
    header.digest = {kUnknownHash, {3}};
    branch.Advance(header, {});
    return branch.tip.point.digest;
  };
  EXPECT_EQ(digest_after(kSegment + 100), (LogDigest{{1}, {3}}));
  EXPECT_EQ(digest_after(2 * kSegment), (LogDigest{{2}, {3}}));
}

}  // namespace
}  // namespace pgdiode
