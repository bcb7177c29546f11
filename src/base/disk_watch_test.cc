#include "base/disk_watch.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

TEST(DiskWatch, ADiskThatAnswersOthersIsOnlyBusy) {
  const Instant start = Instant() + 1h;
  DiskWatch watch;
  watch.Begin(start);
  EXPECT_FALSE(watch.Answers("mirror", start + 6s));
  watch.NoteAnswer(start + 20s);
  EXPECT_TRUE(watch.Answers("mirror", start + 24s));
  EXPECT_FALSE(watch.Answers("mirror", start + 26s));
  watch.NoteAnswer(start + 60s);
  EXPECT_FALSE(watch.Answers("mirror", start + 61s));
  watch.End();
  EXPECT_TRUE(watch.Answers("mirror", start + 1h));
}

}  // namespace
}  // namespace pgdiode
