#include "pgformat/leaf_insert.h"

#include <gtest/gtest.h>

#include "pgformat/decoded_record.h"

namespace pgdiode::replay {
namespace {

// Fast replay leaves to PostgreSQL whatever ParseLeafInsert() refuses. So it must refuse any record that a
// minor release has given another flag, block or field.
TEST(LeafInsert, TakesOnlyRecordsOfTheOneKnownShape) {
  constexpr uint8_t kTupleBytes = 16;
  Bytes known(1024);
  StoreNative(
      known, 0,
      RecordHeader{
          .total_length = 48 + kTupleBytes, .info = pg::kXlogBtreeInsertLeaf, .rmid = pg::kRmBtreeId});
  known[25] = pg::kBkpblockHasData;
  StoreNative<uint16_t>(known, 26, kTupleBytes);
  known[44] = pg::kXlrBlockIdDataShort;
  known[45] = 2;
  LeafInsert insert{};
  ASSERT_TRUE(ParseLeafInsert(known, insert));

  for (size_t at = 0; at < LeafInsert::kTupleOffset; ++at) {
    for (int value = 0; value < 256; ++value) {
      Bytes wal = known;
      wal[at] = value;
      if (!ParseLeafInsert(wal, insert)) continue;
      SCOPED_TRACE(testing::Message() << "byte " << at << " is " << value);
      const auto header = LoadNative<RecordHeader>(wal, 0);
      ASSERT_EQ(header.rmid, pg::kRmBtreeId);
      ASSERT_EQ(header.info, pg::kXlogBtreeInsertLeaf);
      ASSERT_LE(header.total_length, wal.size());
      DecodedRecord decoded;
      ASSERT_TRUE(decoded.Decode(ByteView(wal).first(header.total_length), pg::kFormats.back().bkpimage));
      ASSERT_EQ(decoded.end() - decoded.begin(), 1);
      ASSERT_EQ(decoded.begin()->id, 0);
      ASSERT_EQ(decoded.begin()->flags, pg::kBkpblockHasData);
      ASSERT_EQ(decoded.begin()->data_bytes, insert.tuple_bytes);
      ASSERT_EQ(decoded.main_data().size(), sizeof insert.place);
    }
  }
}

}  // namespace
}  // namespace pgdiode::replay
