#include "pagestore/manifest.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

class FileMemoTest : public ::testing::Test {
 protected:
  static constexpr const char* kPath = "base/5/16384";

  void Apply(const Effect& effect) {
    manifest.Apply(effect, end += 8);
    manifest.Advance(end);
  }
  void Write(uint32_t page) { Apply(effect::Page{.path = kPath, .index = page, .memo = &memo}); }

  Manifest manifest;
  FileMemo memo;
  Lsn end = 0;
};

TEST_F(FileMemoTest, AWriteAfterASaveIsInTheNextSave) {
  Write(0);
  Manifest saved;
  ASSERT_TRUE(saved.Merge(manifest.EncodeChanges()));
  manifest.ForgetChanges();
  Write(1);
  ASSERT_TRUE(saved.Merge(manifest.EncodeChanges()));
  EXPECT_EQ(saved.EncodeWhole(), manifest.EncodeWhole());
}

TEST_F(FileMemoTest, AFileThatWasDroppedBeginsAgain) {
  Write(7);
  Apply(effect::Drop{kPath});
  Write(0);
  ASSERT_NE(manifest.Find(kPath), nullptr);
  EXPECT_EQ(manifest.Find(kPath)->tags.size(), 1);
}

}  // namespace
}  // namespace pgdiode
