#include "mirror/copy_fetcher.h"

#include <gtest/gtest.h>

#include "tests/fixtures/wire_fixture.h"

namespace pgdiode {
namespace {

TEST(CopyFetcherTest, YieldsOnlyTheSignedArchiveInOrderAndThenItsBranch) {
  TestRun run{.run = 5, .kind = FrameKind::kCopy, .mark = 1 << 20};
  TestRun forger = run;
  forger.signer = Impostor();
  const Frame first = run.Next(1, {"", "inventory", 1 << 20, 8192, 7});
  run.kind = FrameKind::kCopyEnd;
  const Frame last = run.Next(1, {.consistent_at = 3 << 20});

  CopyFetcher fetcher(5, PlantVerifier());
  EXPECT_EQ(fetcher.Offer({forger.Next(1)}).error().message,
            "a frame of base copy 0000000000000005 is not signed by historian \"h1\"");
  ASSERT_TRUE(fetcher.Offer({last, TestRun{.run = 6, .kind = FrameKind::kCopy}.Next(1)}));
  EXPECT_EQ(fetcher.Take({}, {}), std::nullopt);

  ASSERT_TRUE(fetcher.Offer({first, first, last}));
  EXPECT_EQ(fetcher.Take({}, {}), first.Open()->content);
  EXPECT_EQ(fetcher.Take({}, {}), last.Open()->content);
  EXPECT_EQ(fetcher.Take({}, {}), Bytes());
  EXPECT_EQ(fetcher.branch().LegAt(1 << 20)->first, 7);
  EXPECT_EQ(fetcher.branch().pinned_until, 3 << 20);
}

}  // namespace
}  // namespace pgdiode
