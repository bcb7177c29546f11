#include "pagestore/take_in.h"

#include <gmock/gmock.h>

#include "pagestore/control_file.h"
#include "pagestore/page.h"
#include "pagestore/page_map_file.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using testing::HasSubstr;

// A stopped server without checksums, whose table t has 200 pages.
class TakeInTest : public testing::Test {
 protected:
  TakeInTest() {
    server_.Sql("CREATE TABLE t AS SELECT generate_series(1, 45000) n; CREATE INDEX ON t (n)");
    server_.Sql("VACUUM t");
    table_ = server_.Sql("SELECT pg_relation_filepath('t')");
    server_.Stop();
    if (ReadControlFile(pgdata_).value().has_checksums)
      RunPostgresTool("pg_checksums", {"--disable", "-D", pgdata_}).value();
  }

  Result<> Run(uint64_t stop_after = UINT64_MAX) const {
    std::stop_source stop;
    const auto progress = [&](uint64_t bytes, uint64_t /*total*/) {
      if (bytes > stop_after) stop.request_stop();
    };
    return TakeIn(pgdata_, progress, stop.get_token());
  }

  PostgresServer server_;
  const Path pgdata_ = server_.data_directory();
  std::string table_;
};

TEST_F(TakeInTest, PostgresqlAcceptsEveryChecksum) {
  ASSERT_TRUE(Run());
  ASSERT_TRUE(DeclareChecksums(pgdata_));
  EXPECT_THAT(RunPostgresTool("pg_checksums", {"--check", "-D", pgdata_}).value(),
              testing::ContainsRegex("Bad checksums: +0"));
  server_.Start();
  EXPECT_EQ(server_.Sql("SHOW data_checksums"), "on");
  EXPECT_EQ(server_.Sql("SELECT count(*) FROM t"), "45000");
}

TEST_F(TakeInTest, WeAcceptPostgresqlsChecksumsAndNoFlippedBit) {
  RunPostgresTool("pg_checksums", {"--enable", "-D", pgdata_}).value();
  const std::string file = RealDisk().ReadFile(pgdata_ / table_).value();
  const ByteView sound = AsBytes(file).subspan(3 * kPageBytes, kPageBytes);
  EXPECT_EQ(StateOfPage(sound, 3), PageState::kSound);
  EXPECT_EQ(StateOfPage(sound, 4), PageState::kInvalid);
  int missed = 0;
  for (size_t at = 0; at < kPageBytes; ++at) {
    Bytes page(sound.begin(), sound.end());
    page[at] ^= 1 << at % 8;
    missed += StateOfPage(page, 3) != PageState::kInvalid;
  }
  EXPECT_LE(missed, 4);  // A checksum has 16 bits, so an eighth of one is expected.
}

TEST_F(TakeInTest, WhenInterruptedItLeavesADirectoryThatRunsAndCanBeTakenInLater) {
  EXPECT_FALSE(Run(/*stop_after=*/10 << 20));
  EXPECT_FALSE(WasTakenIn(pgdata_) || PageMapFile(RealDisk(), pgdata_).Exists());
  server_.Start();
  server_.Sql("UPDATE t SET n = 0");
  server_.Stop();

  ASSERT_TRUE(Run());
  ASSERT_TRUE(DeclareChecksums(pgdata_));
  EXPECT_TRUE(RunPostgresTool("pg_checksums", {"--check", "-D", pgdata_}));
  EXPECT_TRUE(PageMapFile(RealDisk(), pgdata_).Load().value().head().unproven);
}

TEST_F(TakeInTest, NothingIsLearnedFromBytesThatLackTheirSum) {
  PieceSums sums;
  sums.Set("pg_xact/0000", 0, Crc32c(AsBytes(RealDisk().ReadFile(pgdata_ / "pg_xact/0000").value())) ^ 1);
  const Result<> taken = TakeIn(
      pgdata_, [](uint64_t, uint64_t) {}, {}, {}, sums);
  ASSERT_FALSE(taken);
  EXPECT_EQ(taken.error().message, "MiB 0 of pg_xact/0000 has changed on this disk");
}

TEST_F(TakeInTest, APageThatIsAllVisibleOnThePlantKeepsItsBitWithoutTheFlag) {
  const std::string file = RealDisk().ReadFile(pgdata_ / table_).value();
  Bytes pages(file.begin(), file.begin() + 2 * kPageBytes);
  for (const size_t at : {size_t{0}, kPageBytes}) SetAllVisible(MutableBytes(pages).subspan(at), false);
  ASSERT_TRUE(RealDisk().Open(pgdata_ / table_, Disk::Mode::kWrite).value()->Write(0, pages));
  const OnBytes ignore = [](uint64_t, uint64_t) {};
  ASSERT_TRUE(TakeIn(pgdata_, ignore, {}, {}, {}, {{table_, {PieceMap(0b10)}}}));
  EXPECT_EQ(RealDisk().ReadFile(pgdata_ / (table_ + "_vm")).value()[kPageHeaderBytes] & 0b0101, 0b0100);
}

TEST_F(TakeInTest, ADamagedControlFileIsNotGivenAFreshChecksum) {
  ASSERT_TRUE(
      RealDisk().Open(pgdata_ / "global/pg_control", Disk::Mode::kWrite).value()->Write(42, AsBytes("xy")));
  for (const Result<>& result : {Run(), DeclareChecksums(pgdata_)}) {
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, kDamaged);
    EXPECT_THAT(result.error().message, HasSubstr("pg_control fails its checksum"));
  }
}

}  // namespace
}  // namespace pgdiode
