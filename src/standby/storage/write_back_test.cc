#include "standby/storage/write_back.h"

#include <gtest/gtest.h>

#include <sstream>

namespace pgdiode {
namespace {

TEST(WriteBack, HurriesWellBeforeTheKernelWouldFlush) {
  const auto with = [](const std::string& dirty) {
    return KernelMaySoonFlush(
        std::istringstream("nr_free_pages 9\nnr_dirty " + dirty +
                           "\nnr_dirty_threshold 127649\nnr_dirty_background_threshold 63746\n"));
  };
  EXPECT_FALSE(with("629"));
  EXPECT_TRUE(with("5000"));
  EXPECT_FALSE(KernelMaySoonFlush(std::istringstream()));  // Some sandboxes hide the file.
}

TEST(WriteBack, PausesForEachRequestThatTheDiskHasCompleted) {
  EXPECT_EQ(PauseAfterPiece(1000, 1001), 2ms);    // Neighbouring pages.
  EXPECT_EQ(PauseAfterPiece(1000, 1064), 128ms);  // Every other page.
  EXPECT_EQ(PauseAfterPiece(0, 1'000'000), 500ms);
  EXPECT_EQ(PauseAfterPiece(0, 0), 0ms);     // The file system names no device.
  EXPECT_EQ(PauseAfterPiece(1000, 0), 0ms);  // The file has been dropped.
}

}  // namespace
}  // namespace pgdiode
