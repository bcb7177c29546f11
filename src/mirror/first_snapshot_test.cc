#include "pgformat/first_snapshot.h"

#include <gtest/gtest.h>

#include "pgformat/native.h"
#include "tests/fakes/wal_history.h"

namespace pgdiode {
namespace {

class FirstSnapshotTest : public ::testing::Test {
 protected:
  void ListRunning(bool overflowed, uint32_t oldest, uint32_t next) {
    Bytes record(2 + 24);
    record[0] = 255;  // Short main data.
    record[1] = 24;
    StoreNative<uint32_t>(record, 2, 1);
    record[2 + 8] = overflowed;
    StoreNative(record, 2 + 12, next);
    StoreNative(record, 2 + 16, oldest);
    wal.Append(8, record, 0x10);
  }
  bool FoundFrom(Lsn redo) const {
    FirstSnapshot snapshot(wal.layout(), redo);
    EXPECT_TRUE(snapshot.Feed(wal.Read(snapshot.position(), wal.end())));
    return snapshot.found();
  }

  WalHistory wal{{.system_id = 1, .segment_bytes = 1 << 20}};
};

TEST_F(FirstSnapshotTest, NeedsACompleteListAfterTheRedoPoint) {
  ListRunning(false, 5, 9);
  const Lsn redo = wal.end();
  ListRunning(true, 5, 100);
  EXPECT_TRUE(FoundFrom(wal.begin()));
  EXPECT_FALSE(FoundFrom(redo));
  ListRunning(false, 5, 200);
  EXPECT_TRUE(FoundFrom(redo));
}

TEST_F(FirstSnapshotTest, OrTheEndOfAllThatRanAtTheFirst) {
  ListRunning(true, UINT32_MAX - 100, 50);
  ListRunning(true, UINT32_MAX - 1, 200);
  ListRunning(true, 49, 300);
  EXPECT_FALSE(FoundFrom(wal.begin()));
  ListRunning(true, 50, 400);
  EXPECT_TRUE(FoundFrom(wal.begin()));
}

TEST_F(FirstSnapshotTest, OrAShutdown) {
  ListRunning(true, 5, 100);
  wal.Append(WalHistory::kXlog, Bytes(16), pg::kXlogCheckpointShutdown);
  EXPECT_TRUE(FoundFrom(wal.begin()));
}

}  // namespace
}  // namespace pgdiode
