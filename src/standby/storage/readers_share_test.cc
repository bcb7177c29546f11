#include "pgext/shared/readers_share.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

using enum ReadersShare::Replay;

constexpr int64_t kMs = 1'000'000, kStart = 5000 * kMs;

TEST(ReadersShare, AppliesOnlyWhileReplayIsBehindAndHasLatelyWaitedForTheDisk) {
  ReadersShare share{};
  EXPECT_FALSE(share.Applies(kWorking, false, kStart));
  EXPECT_TRUE(share.Applies(kAtDisk, false, kStart));
  EXPECT_TRUE(share.Applies(kWorking, true, kStart + 900 * kMs));
  EXPECT_FALSE(share.Applies(kCurrent, false, kStart + 900 * kMs));
  EXPECT_FALSE(share.Applies(kBlocked, false, kStart + 900 * kMs));  // It may want this reader's buffer.
  EXPECT_FALSE(share.Applies(kWorking, false, kStart + 1100 * kMs));
}

TEST(ReadersShare, AppliesWhileTheMirrorReadsThoughReplayHasNoWal) {
  ReadersShare share{};
  share.NoteOwnRead(kStart);
  EXPECT_TRUE(share.Applies(kCurrent, false, kStart + 400 * kMs));
  EXPECT_FALSE(share.Applies(kBlocked, false, kStart + 400 * kMs));
  EXPECT_FALSE(share.Applies(kCurrent, false, kStart + 600 * kMs));
}

TEST(ReadersShare, NoIoWorkerHoldsUpACancelledReader) {
  ReadersShare share{};
  share.NoteCancelling(kStart);
  EXPECT_TRUE(share.Applies(kWorking, /*io_worker=*/false, kStart));
  EXPECT_FALSE(share.Applies(kAtDisk, /*io_worker=*/true, kStart));
}

TEST(ReadersShare, ReadersQueueByRequestsOrBytesForASecondAtMost) {
  ReadersShare share{};
  EXPECT_EQ(share.Spend(8192, kStart), kStart + 4 * kMs);
  EXPECT_EQ(share.Spend(1'000'000, kStart), kStart + 44 * kMs);
  EXPECT_EQ(share.Spend(100'000'000, kStart), kStart + 1000 * kMs);
  EXPECT_FALSE(share.Applies(kCurrent, false, kStart));
  EXPECT_EQ(share.Spend(8192, kStart), kStart + 4 * kMs);
}

}  // namespace
}  // namespace pgdiode
