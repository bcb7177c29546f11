#include "sender/copy_pass.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

// CREATE DATABASE may have been copying the file, and then the rest has pages that look old.
TEST(SentFilesTest, APieceThatHasGrownSinceItWasSentDoesNotCount) {
  const std::string path = "base/5/100";
  for (const uint64_t bytes : {size_t{0}, 8 * kPageBytes, CopyPiece::kBytes + 8 * kPageBytes}) {
    const auto index = static_cast<uint32_t>(bytes / CopyPiece::kBytes);
    const CopyPiece piece{path, bytes, index};
    const SentFiles sent{.pages = {{path, SentFiles::PagesThrough(piece)}}};
    EXPECT_TRUE(sent.Covers(piece));
    EXPECT_FALSE(sent.Covers({path, bytes + kPageBytes, index}));
    EXPECT_EQ(sent.Covers({path, 3 * CopyPiece::kBytes, 0}), index > 0);
    EXPECT_FALSE(sent.Covers({"base/5/101", bytes, index}));
  }
}

}  // namespace
}  // namespace pgdiode
