#include "pagestore/copy_check.h"

#include <gmock/gmock.h>

#include "tests/fixtures/table_pages.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

constexpr const char* kTable = "base/5/100";

// A copy of one table, which has been read back.
class CopyCheckTest : public testing::Test {
 protected:
  CopyCheckTest() {
    for (CopyPiece empty : {CopyPiece{"backup_label"}, CopyPiece{"global/pg_control"}})
      CHECK(store_.Put(empty, {}));
    Put(1);
    Finish();
  }

  void Put(uint8_t value) {
    CopyPiece piece{.path = kTable, .file_bytes = kPageBytes, .bytes = TablePages(1, 2000, value)};
    CHECK(store_.Put(piece, [](ByteView) { return true; }));
  }
  void Finish() {
    const uint64_t before = check_.bytes_read();
    CHECK(store_.Finish({{{"backup_label", 0}, {"global/pg_control", 0}, {kTable, kPageBytes}}}));
    CHECK(Eventually([&] { return check_.bytes_read() > before; }));
  }
  // With a sound page of the same LSN.
  void Overwrite() const {
    const auto before = ReadStamp(pgdata_ / kTable).value();
    while (ReadStamp(pgdata_ / kTable).value() == before)
      CHECK(RealDisk().Open(pgdata_ / kTable, Disk::Mode::kWrite).value()->Write(0, TablePages(1, 2000, 9)));
  }
  Result<> Prove() {
    return check_.Prove(SumsFile::Open(sums_).value().found(), [](uint64_t, uint64_t) {}, {});
  }

  ScratchDirectory scratch_;
  const Path pgdata_ = scratch_.path() / "pgdata";
  const Path sums_ = scratch_.path() / "sums";
  CopyCheck check_{pgdata_};
  CopyStore store_ = CopyStore::Open(pgdata_, sums_, check_).value();
};

TEST_F(CopyCheckTest, AFileThatWasReadBackIsNotReadAgain) {
  ASSERT_TRUE(Prove());
  EXPECT_EQ(check_.bytes_read(), kPageBytes);
  EXPECT_TRUE(check_.TakeTags().Has({kTable, kPageBytes}));
}

TEST_F(CopyCheckTest, AChangeAfterThatIsFound) {
  Overwrite();
  EXPECT_EQ(Prove().error().message, "MiB 0 of base/5/100 has changed on this disk");
}

TEST_F(CopyCheckTest, AWriteThatTheDiskGotWrongIsFound) {
  Put(2);
  Overwrite();
  Finish();
  EXPECT_EQ(Prove().error().message, "MiB 0 of base/5/100 has changed on this disk");
}

}  // namespace
}  // namespace pgdiode
