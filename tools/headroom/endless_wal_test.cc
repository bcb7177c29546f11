#include "tools/headroom/endless_wal.h"

#include <gtest/gtest.h>

#include <fstream>

#include "pgformat/record_scanner.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode::headroom {
namespace {

TEST(EndlessWalTest, IsValidAcrossLapsAndItsSegmentsGiveTheSampleBack) {
  Sample sample;
  for (const uint32_t length : {24, 61, 20'000, 104}) {
    const RecordHeader header{.total_length = length, .xid = length, .rmid = pg::kRmXactId};
    const size_t at = sample.records.size();
    sample.records.resize(at + (length + kRecordAlignment - 1) / kRecordAlignment * kRecordAlignment, 7);
    std::memcpy(&sample.records[at], &header, sizeof header);
  }
  EndlessWal wal(sample);
  RecordScanner scanner(EndlessWal::kLayout, EndlessWal::kBegin);
  const ByteView segment = wal.Next(EndlessWal::kLayout.segment_bytes);
  ASSERT_TRUE(scanner.Feed(segment));
  const ScratchDirectory directory;
  std::ofstream(directory.path() / EndlessWal::kLayout.FileName(1, EndlessWal::kBegin)) << AsText(segment);
  EXPECT_TRUE(scanner.Feed(wal.Next(100'001)));

  // Only records with the right CRC are read.
  const Sample again = Sample::Read(directory.path()).value();
  EXPECT_GT(again.records.size(), EndlessWal::kLayout.segment_bytes / 100 * 99);
}

}  // namespace
}  // namespace pgdiode::headroom
