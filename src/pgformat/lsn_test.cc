#include "pgformat/lsn.h"

#include <gtest/gtest.h>

namespace pgdiode {
namespace {

TEST(Lsn, IsWrittenAsPostgresWritesIt) {
  EXPECT_EQ(FormatLsn(0), "0/0");
  EXPECT_EQ(FormatLsn(0x2A7F000000), "2A/7F000000");
  EXPECT_EQ(FormatLsn(UINT64_MAX), "FFFFFFFF/FFFFFFFF");
}

TEST(Lsn, IsReadInEitherCaseAndWithLeadingZeros) {
  EXPECT_EQ(ParseLsn("2a/7f000000").value(), 0x2A7F000000);
  EXPECT_EQ(ParseLsn("1/00000028").value(), 0x100000028);
  EXPECT_EQ(ParseLsn("FFFFFFFF/FFFFFFFF").value(), UINT64_MAX);
}

TEST(Lsn, MalformedTextIsRefused) {
  for (const char* text : {"", "/", "1/", "/1", "12", "1/2/3", "-1/0", " 1/0", "1/G", "100000000/0"}) {
    EXPECT_FALSE(ParseLsn(text)) << text;
  }
}

TEST(WalLayout, FileNamesFollowTheSegmentSize) {
  EXPECT_EQ(WalLayout{}.FileName(1, 0x2A7F000028), "000000010000002A0000007F");
  EXPECT_EQ(WalLayout{.segment_bytes = 1 << 20}.FileName(10, 0x2A7F100028), "0000000A0000002A000007F1");
  EXPECT_EQ(WalLayout{.segment_bytes = 1 << 30}.SegmentStart(0x2A7F100028), 0x2A40000000);
}

}  // namespace
}  // namespace pgdiode
