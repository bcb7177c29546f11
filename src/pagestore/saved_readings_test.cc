#include "pagestore/saved_readings.h"

#include <gtest/gtest.h>

#include "tests/fixtures/table_pages.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

constexpr FileStamp kStamp{1, 2, 3};
constexpr FileStamp kLaterStamp{1, 4, 3};

PieceReading ReadingOf(size_t pages, uint8_t value) {
  return PieceReading::Of(TablePages(pages, 2000, value), 0, 3000);
}

Bytes Encoded(const std::optional<PieceReading>& reading) {
  Bytes bytes;
  ByteWriter out(bytes);
  if (reading) reading->Write(out);
  return bytes;
}

class SavedReadingsTest : public testing::Test {
 protected:
  SavedReadingsTest() {
    CHECK(saved_.Add("a", 0, kStamp, ReadingOf(kPagesPerPiece, 1)));
    CHECK(saved_.Add("a", 1, kStamp, ReadingOf(3, 2)));
    CHECK(saved_.Add("b", 0, kStamp, ReadingOf(1, 3)));
  }

  ScratchDirectory scratch_;
  const std::shared_ptr<File> file_ =
      RealDisk().Open(scratch_.path() / "readings", Disk::Mode::kWrite).value();
  SavedReadings saved_{file_};
};

TEST_F(SavedReadingsTest, EachPieceComesBackAsItWasSaved) {
  EXPECT_EQ(Encoded(saved_.Find("a", 0, kStamp)), Encoded(ReadingOf(kPagesPerPiece, 1)));
  EXPECT_EQ(Encoded(saved_.Find("a", 1, kStamp)), Encoded(ReadingOf(3, 2)));
  EXPECT_EQ(Encoded(saved_.Find("b", 0, kStamp)), Encoded(ReadingOf(1, 3)));
  EXPECT_FALSE(saved_.Find("a", 2, kStamp));
  EXPECT_FALSE(saved_.Find("c", 0, kStamp));
}

TEST_F(SavedReadingsTest, NothingIsKnownOfAFileThatHasChanged) {
  EXPECT_FALSE(saved_.Find("a", 0, kLaterStamp));
  ASSERT_TRUE(saved_.Add("a", 0, kLaterStamp, ReadingOf(2, 4)));
  EXPECT_EQ(Encoded(saved_.Find("a", 0, kLaterStamp)), Encoded(ReadingOf(2, 4)));
  EXPECT_FALSE(saved_.Find("a", 1, kLaterStamp));
  EXPECT_FALSE(saved_.Find("a", 1, kStamp));
}

TEST_F(SavedReadingsTest, APieceOutOfOrderIsRefused) {
  EXPECT_EQ(saved_.Add("a", 2, kStamp, {}).error().message, "MiB 2 of a is out of order");
  EXPECT_FALSE(saved_.Add("b", 2, kStamp, {}));
  EXPECT_FALSE(saved_.Add("b", 1, kLaterStamp, {}));
}

TEST_F(SavedReadingsTest, ADamagedReadingIsNotBelieved) {
  ASSERT_TRUE(file_->Write(20, Bytes(8)));
  EXPECT_FALSE(saved_.Find("a", 0, kStamp));
  EXPECT_TRUE(saved_.Find("a", 1, kStamp));
}

}  // namespace
}  // namespace pgdiode
