#include "base/disk_watch.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

TEST(DiskWatch, ADiskThatAnswersOthersIsOnlyBusy) {
  const Instant start = Instant() + 1h;
  DiskWatch watch;
  watch.Begin(start);
  EXPECT_FALSE(watch.Answers("mirror", start + 6s));
  watch.LookForProgress(start + 20s, [] { return 1; });
  watch.LookForProgress(start + 23s, [] { return 1; });
  EXPECT_TRUE(watch.Answers("mirror", start + 24s));
  EXPECT_FALSE(watch.Answers("mirror", start + 26s));
  watch.LookForProgress(start + 60s, [] { return 2; });
  EXPECT_FALSE(watch.Answers("mirror", start + 61s));
  watch.End();
  EXPECT_TRUE(watch.Answers("mirror", start + 1h));
}

}  // namespace
}  // namespace pgdiode
