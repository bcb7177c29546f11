#include "standby/feed/wal_filter.h"

#include <deque>
#include <random>

#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

class WalFilterTest : public StandbyTest {
 protected:
  // The plant's WAL from a segment's start to its end.
  Bytes Wal(Lsn from) {
    Bytes wal;
    Ship();
    while (const auto chunk = feed_->Read(from + wal.size(), Now(), {}).value()) {
      wal.insert(wal.end(), chunk->bytes.begin(), chunk->bytes.end());
    }
    return wal;
  }
  std::vector<WalFilter::Piece> Filter(ByteView wal, Lsn scan_from, Lsn send_from, size_t largest_cut) {
    WalFilter filter(config_.layout, inventory_.version / 10000, scan_from, send_from);
    std::vector<WalFilter::Piece> all;
    while (!wal.empty()) {
      const size_t size = std::min(wal.size(), 1 + random_() % largest_cut);
      const std::vector<WalFilter::Piece> pieces = filter.Feed(wal.first(size)).value();
      for (const WalFilter::Piece& piece : pieces)
        all.emplace_back(piece).bytes = kept_.emplace_back(piece.bytes.begin(), piece.bytes.end());
      wal = wal.subspan(size);
    }
    return all;
  }
  static Bytes Joined(const std::vector<WalFilter::Piece>& pieces) {
    Bytes all;
    for (const WalFilter::Piece& piece : pieces)
      all.insert(all.end(), piece.bytes.begin(), piece.bytes.end());
    return all;
  }
  Lsn InsertPosition() const { return ParseLsn(plant_.Sql("SELECT pg_current_wal_insert_lsn()")).value(); }

 private:
  std::mt19937_64 random_{1};
  std::deque<Bytes> kept_;
};

TEST_F(WalFilterTest, PassesOrdinaryWalUnchangedAndCutsItOnlyWhereTheStandbyAllows) {
  const Lsn start = config_.layout.SegmentStart(feed_->end().lsn);
  plant_.Sql("INSERT INTO t SELECT generate_series(1, 20000); SELECT pg_switch_wal()");
  plant_.Sql("SELECT pg_logical_emit_message(true, '', repeat('x', 10000000))");
  const Bytes wal = Wal(start);
  const auto pieces = Filter(wal, start, start, 100'000);
  EXPECT_TRUE(Joined(pieces) == wal);
  for (const WalFilter::Piece& piece : pieces) {
    const Lsn end = piece.start + piece.bytes.size();
    EXPECT_TRUE(end == piece.record_end || end % 8192 == 0) << FormatLsn(end);
    EXPECT_FALSE(piece.commit);
  }
}

TEST_F(WalFilterTest, ACommitThatChangesARoleStartsAPiece) {
  const Lsn start = config_.layout.SegmentStart(feed_->end().lsn);
  plant_.Sql("ALTER ROLE alice SUPERUSER");
  const uint32_t alice = HashOid(std::stoul(plant_.Sql("SELECT 'alice'::regrole::oid")));
  const auto pieces = Filter(Wal(start), start, start, 1 << 30);
  ASSERT_EQ(pieces.size(), 2);
  ASSERT_TRUE(pieces[1].commit);
  EXPECT_EQ(pieces[1].commit->after, pieces[1].start);
  EXPECT_EQ(pieces[1].commit->change.roles, std::set{alice});
}

TEST_F(WalFilterTest, ACommitChangesDefinitionsUnlessItHasOnlyStatisticsOrSharedCatalogs) {
  plant_.Sql(R"(CREATE TABLE days (day int PRIMARY KEY, n int) PARTITION BY LIST (day);
      CREATE TABLE rest PARTITION OF days DEFAULT; CREATE STATISTICS s ON day, n FROM rest;
      CREATE TRIGGER x BEFORE UPDATE ON t EXECUTE FUNCTION suppress_redundant_updates_trigger();
      INSERT INTO days VALUES (0, 0); ANALYZE days)");
  // Each command finds new rows in both tables, so ANALYZE has their counts to update.
  int day = 0;
  for (const auto& [command, expected] : {
           std::pair{"ANALYZE t", false},
           {"ANALYZE rest", false},
           {"ANALYZE days", false},
           {"ANALYZE pg_authid", false},
           {"ALTER ROLE alice CONNECTION LIMIT 9", false},
           {"CREATE DATABASE spare", false},
           {"DROP DATABASE spare", false},
           {"CREATE ROLE crew IN ROLE pgdiode_readers", false},
           {"GRANT crew TO alice", true},  // A policy may name that group.
           {"REVOKE crew FROM alice", true},
           {"DROP ROLE crew", false},
           {"CREATE FUNCTION f() RETURNS int RETURN 1", true},
           {"ALTER TABLE t DISABLE TRIGGER x", true},  // It lists a relation and no row.
           {"ALTER TABLE t ENABLE TRIGGER x; ANALYZE t", true},
           {"ANALYZE t; ALTER TABLE t DISABLE TRIGGER x", true},
           {"ANALYZE t; ALTER TABLE t ENABLE ROW LEVEL SECURITY", true},
           {"ALTER TABLE rest ENABLE ROW LEVEL SECURITY; ANALYZE t", true},
       }) {
    plant_.Sql(fmt::format("INSERT INTO t VALUES (1); INSERT INTO days VALUES ({}, 1)", ++day));
    const Lsn before = InsertPosition();
    const Lsn start = config_.layout.SegmentStart(before);
    plant_.Sql(command);
    bool found = false;
    for (const WalFilter::Piece& piece : Filter(Wal(start), start, start, 1 << 30))
      found |= piece.commit && piece.commit->end > before && piece.commit->definitions;
    EXPECT_EQ(found, expected) << command;
  }
}

TEST_F(WalFilterTest, ACommitSharesNoPieceWithLaterLocks) {
  const Lsn start = config_.layout.SegmentStart(feed_->end().lsn);
  plant_.Sql("BEGIN; LOCK t; COMMIT; ALTER ROLE alice SUPERUSER; COMMIT; BEGIN; LOCK t; COMMIT");
  uint32_t locks = 0;
  for (const WalFilter::Piece& piece : Filter(Wal(start), start, start, 1 << 30)) {
    EXPECT_FALSE(piece.commit && piece.locks > 0);
    locks += piece.locks;
  }
  EXPECT_GE(locks, 2);
}

TEST_F(WalFilterTest, TheEndOfACrashCountsAsALockOnlyIfItLostTheEndOfAMove) {
  const Path location = plant_.scratch_directory() / "space";
  std::filesystem::create_directory(location);
  plant_.Sql(fmt::format("CREATE TABLESPACE space LOCATION '{}'", location.string()));
  plant_.Sql("CREATE DATABASE works");
  plant_.Set("wal_writer_delay", "10s");
  const Lsn start = config_.layout.SegmentStart(feed_->end().lsn);
  plant_.Sql("ALTER DATABASE works SET TABLESPACE space");
  for (int crashes = 0; crashes < 2; ++crashes) {
    plant_.Crash();
    plant_.Start();
  }
  const Bytes wal = Wal(start);
  std::set<Lsn> held;
  for (const WalFilter::Piece& piece : Filter(wal, start, start, 1 << 30)) {
    if (piece.lock) held.insert(piece.lock->after);
  }
  std::vector<bool> runs_held;
  bool lost = false;  // The plant may have flushed the record in time.
  Lsn after = 0;
  ASSERT_TRUE(RecordScanner(config_.layout, start).Feed(wal, [&](const WalRecord& record) {
    if (record.rmid == pg::kRmDbaseId) lost = CopiesFiles(record.rmid, record.info);
    if (BeginsRun(record.rmid, record.info)) runs_held.push_back(held.contains(after));
    after = record.end;
  }));
  ASSERT_GE(runs_held.size(), 2);
  EXPECT_EQ(runs_held.end()[-2], lost);
  EXPECT_FALSE(runs_held.back());
}

TEST_F(WalFilterTest, RewritesATablespaceRecordAcrossSegmentsTheSameWayEveryTime) {
  ASSERT_TRUE(Opens());
  const Path location = plant_.scratch_directory() / "space";
  std::filesystem::create_directory(location);
  const std::string create = fmt::format("CREATE TABLESPACE space LOCATION '{}'", location.string());
  const auto find_record = [&](Lsn from, ByteView wal) {
    Lsn found = 0;
    EXPECT_TRUE(RecordScanner(config_.layout, from).Feed(wal, [&](const WalRecord& record) {
      if (CreatesTablespace(record.rmid, record.info)) found = record.start;
    }));
    return found;
  };

  // Pad the log so that the record's CRC lands in one segment and its path in the next. The padding comes
  // from the last round, and is off while the records before it vary.
  int64_t padding = 1'040'000;
  Lsn start = 0;
  Bytes wal;
  for (int round = 0;; ++round) {
    ASSERT_LT(round, 20);
    plant_.Sql("DROP TABLESPACE IF EXISTS space");
    plant_.Sql("SELECT pg_switch_wal()");
    start = config_.layout.SegmentStart(InsertPosition());
    plant_.Sql(fmt::format("SELECT pg_logical_emit_message(false, '', repeat('x', {}))", padding));
    plant_.Sql(create);
    wal = Wal(start);
    const auto miss = static_cast<int64_t>(start + (1 << 20) - 24 - find_record(start, wal));
    if (miss == 0) break;
    padding += miss;
  }

  const Bytes sent = Joined(Filter(wal, start, start, 50));
  EXPECT_FALSE(sent == wal);
  EXPECT_TRUE(Joined(Filter(wal, start, start, 1 << 30)) == sent);
  // A new stream from the second segment reads the first again.
  EXPECT_TRUE(Joined(Filter(wal, start, start + (1 << 20), 5000)) ==
              Bytes(sent.begin() + (1 << 20), sent.end()));

  ASSERT_TRUE(Replays(feed_->end().lsn));
  standby_.reset();
  plant_.Sql("CREATE TABLE u TABLESPACE space AS SELECT 7 AS n");
  Ship();
  ASSERT_TRUE(Opens());
  EXPECT_EQ(Ask("SELECT n FROM u"), "7");
}

TEST(WalRecordsTest, AMalformedCommitMayChangeAnything) {
  EXPECT_TRUE(ParseCommit({}, 15)->unknown);
  EXPECT_TRUE(ParseCommit(Bytes(100, 0xff), 15)->unknown);
}

}  // namespace
}  // namespace pgdiode
