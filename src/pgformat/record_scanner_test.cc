#include "pgformat/record_scanner.h"

#include <gmock/gmock.h>

#include <random>
#include <sstream>

#include "pgformat/native.h"
#include "pgformat/versions.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

constexpr uint32_t kSegment = 1 << 20;

// Real WAL, in small segments, is judged by PostgreSQL's own reader.
class RecordScannerTest : public ::testing::Test {
 protected:
  RecordScannerTest() {
    server.Sql("CREATE TABLE t (n int PRIMARY KEY, pad text)");
    server.Sql("SELECT pg_switch_wal()");
    start = layout.SegmentStart(InsertPosition());
  }

  Lsn InsertPosition() const { return ParseLsn(server.Sql("SELECT pg_current_wal_insert_lsn()")).value(); }

  // Writes one record with `size` bytes of payload, and returns its end.
  Lsn Emit(uint64_t size) const {
    return ParseLsn(
               server.Sql(fmt::format("SELECT pg_logical_emit_message(false, '', repeat('x', {}))", size)))
        .value();
  }

  // Ends the log with a segment switch, and returns all of it from `start`.
  std::string FinishAndRead() {
    Emit(1);
    const Lsn end =
        layout.SegmentStart(ParseLsn(server.Sql("SELECT pg_switch_wal()")).value() - 1) + kSegment;
    std::string wal;
    for (Lsn at = start; at < end; at += kSegment) wal += RealDisk().ReadFile(SegmentFile(at)).value();
    return wal;
  }

  Path SegmentFile(Lsn lsn) const { return server.data_directory() / "pg_wal" / layout.FileName(1, lsn); }

  using Summary = std::vector<std::tuple<Lsn, uint32_t, uint32_t>>;  // Start, length and xid.

  Summary Dump(Lsn from, Lsn to) const {
    std::istringstream lines(RunPostgresTool("pg_waldump", {"-p", server.data_directory() / "pg_wal", "-s",
                                                            FormatLsn(from), "-e", FormatLsn(to)})
                                 .value_or("pg_waldump failed"));
    Summary summary;
    for (std::string line; std::getline(lines, line);) {
      if (!line.starts_with("rmgr:")) continue;
      const size_t lsn = line.find("lsn: ") + 5;
      summary.emplace_back(ParseLsn(line.substr(lsn, line.find(',', lsn) - lsn)).value(),
                           std::stoul(line.substr(line.find('/', line.find("): ")) + 1)),
                           std::stoul(line.substr(line.find("tx: ") + 4)));
    }
    return summary;
  }

  // Scans `wal` from each of its segments, in pieces of many sizes.
  void ExpectSameAsDump(const std::string& wal) const {
    const Lsn end = start + wal.size();
    std::mt19937 random(1);
    for (Lsn from = start; from < end; from += kSegment) {
      const Summary expected = Dump(from, end);
      ASSERT_FALSE(expected.empty());
      for (const size_t longest : {7, 300, 100000}) {
        RecordScanner scanner(layout, from);
        scanner.Prove(1);
        scanner.Gather(SIZE_MAX);
        Summary found;
        while (scanner.position() < end) {
          const auto piece = std::string_view(wal).substr(scanner.position() - start, 1 + random() % longest);
          const Result<> fed = scanner.Feed(AsBytes(piece), [&](const WalRecord& record) {
            const ByteView whole = scanner.bytes();
            ASSERT_EQ(whole.size(), record.total_length);
            EXPECT_EQ(RecordCrc(whole), LoadNative<RecordHeader>(whole, 0).crc);
            found.emplace_back(record.start, record.total_length, record.xid);
          });
          ASSERT_TRUE(fed) << fed.error().Text();
          ASSERT_LE(scanner.record_end(), scanner.position());
        }
        ASSERT_EQ(found, expected) << "from " << FormatLsn(from);
        ASSERT_EQ(scanner.record_end(), end);
      }
    }
  }

  PostgresServer server{{.settings = {{"wal_keep_size", "1GB"}, {"autovacuum", "off"}},
                         .initdb_arguments = {"--wal-segsize=1"}}};
  WalLayout layout{std::stoull(server.Sql("SELECT system_identifier FROM pg_control_system()")), kSegment};
  Lsn start = 0;
};

TEST_F(RecordScannerTest, FindsWhatPgWaldumpFinds) {
  server.Sql("INSERT INTO t SELECT n, repeat('x', n % 97) FROM generate_series(1, 8000) n");
  server.Sql("SELECT pg_switch_wal()");
  server.Sql("CHECKPOINT");
  Emit(2 * kSegment + 5);
  server.Sql("UPDATE t SET pad = '' WHERE n % 50 = 0");
  ExpectSameAsDump(FinishAndRead());
}

TEST_F(RecordScannerTest, RecordEndIsWhereAStandbyStops) {
  const PostgresServer standby(StandbyOf(server));
  std::vector<Lsn> replayed;
  for (const char* sql : {"INSERT INTO t VALUES (1, 'odd')", "SELECT pg_switch_wal()", "CHECKPOINT"}) {
    server.Sql(sql);
    const std::string flushed = server.Sql("SELECT pg_current_wal_flush_lsn()");
    ASSERT_TRUE(Eventually(
        [&] { return standby.Sql("SELECT pg_last_wal_replay_lsn() >= '" + flushed + "'") == "t"; }));
    replayed.push_back(ParseLsn(standby.Sql("SELECT pg_last_wal_replay_lsn()")).value());
  }
  const std::string wal = FinishAndRead();
  for (const Lsn end : replayed) {
    RecordScanner scanner(layout, start);
    ASSERT_TRUE(scanner.Feed(AsBytes(wal).first(end - start - 1)));
    EXPECT_LT(scanner.record_end(), end - 1);
    RecordScanner copy = scanner;
    ASSERT_TRUE(copy.Feed(AsBytes(wal).subspan(end - start - 1, 20)));
    EXPECT_EQ(copy.record_end(), end);
  }
}

TEST_F(RecordScannerTest, SwitchRecordMayStraddleTwoSegments) {
  // The server may slip in a record of its own at any time, so aim until the switch lands right.
  const bool straddled = Eventually([&] {
    const Lsn boundary = layout.SegmentStart(InsertPosition()) + kSegment;
    while (InsertPosition() + 8000 < boundary) Emit((boundary - InsertPosition()) / 2);
    const Lsn before = InsertPosition();
    const uint64_t overhead = Emit(304) - before - 304;
    Emit(std::clamp<uint64_t>(boundary - 8 - InsertPosition() - overhead, 0, 8000));
    return ParseLsn(server.Sql("SELECT pg_switch_wal()")).value() == boundary + 40 + 16;
  });
  ASSERT_TRUE(straddled);
  const std::string wal = FinishAndRead();
  const Lsn tail = start + wal.size() - 2 * kSegment;
  for (const Lsn from : {start, tail}) {
    RecordScanner scanner(layout, from);
    scanner.Prove(1);
    ASSERT_TRUE(scanner.Feed(AsBytes(wal).subspan(from - start, tail + kSegment - from)));
    EXPECT_EQ(scanner.record_end(), tail + kSegment);
    ASSERT_TRUE(scanner.Feed(AsBytes(wal).last(kSegment)));
    EXPECT_EQ(scanner.record_end(), tail + 2 * kSegment);
  }
}

TEST_F(RecordScannerTest, RecordAbandonedByACrashIsSkipped) {
  const Lsn end = Emit(2 * kSegment + 5000);
  server.Sql("INSERT INTO t VALUES (1, '')");
  server.Crash();
  std::filesystem::remove(SegmentFile(end));  // As if the crash had come before it was written.
  server.Start();
  const std::string wal = FinishAndRead();
  ASSERT_TRUE(wal[layout.SegmentStart(end) - start + 2] &
              pg::FormatOfWalPage(LoadNative<uint16_t>(AsBytes(wal), 0)).xlp_first_is_overwrite_contrecord)
      << "no record was abandoned";
  ExpectSameAsDump(wal);
}

TEST_F(RecordScannerTest, BytesThatDoNotFitAreRefused) {
  const Lsn second = Emit(100);
  Emit(20000);
  const std::string wal = FinishAndRead();
  const auto complaint = [&](size_t damaged) {
    std::string copy = wal;
    copy[damaged] ^= 0x10;
    RecordScanner scanner(layout, start);
    const Result<> fed = scanner.Feed(AsBytes(copy));
    EXPECT_FALSE(scanner.Feed({}));
    return fed ? "" : fed.error().message;
  };
  EXPECT_THAT(complaint(24), HasSubstr("the segment is from system"));
  EXPECT_THAT(complaint(8192 + 8), HasSubstr("the page says that it is"));
  EXPECT_THAT(complaint(8192 + 16), HasSubstr("the page continues a record"));
  EXPECT_THAT(complaint(second - start + 8), HasSubstr("a record follows the one at"));
  EXPECT_FALSE(RecordScanner(layout, start + 8).Feed({}));
  EXPECT_FALSE(RecordScanner({.segment_bytes = 0}, 0).Feed({}));
}

}  // namespace
}  // namespace pgdiode
