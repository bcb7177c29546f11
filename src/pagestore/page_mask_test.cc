#include "pagestore/page_mask.h"

#include <gtest/gtest.h>

#include "pagestore/stamps.h"
#include "pgformat/native.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

constexpr size_t kTuple = kPageBytes - 32;

// A table's page with one row of 28 bytes, which is its own latest version.
Bytes OneRow(uint16_t block = 0) {
  Bytes page(kPageBytes);
  StoreNative<std::array<uint16_t, 4>>(page, 12, {28, kTuple, kPageBytes, kPageBytes | 4});
  StoreNative<uint32_t>(page, 24, kTuple | 1 << 15 | 28 << 17);
  StoreNative<std::array<uint16_t, 3>>(page, kTuple + 12, {0, block, 1});
  return page;
}

TEST(PageMaskTest, JustTheBitsThatReplayRestoresCount) {
  const auto in = [](size_t at, size_t from, size_t size) { return at >= from && at < from + size; };
  const PageDigest sound = DigestPage(OneRow(), 0).value();
  for (size_t at = 0; at < kPageBytes; ++at) {
    const bool unlogged = at < 12 || in(at, 20, 4) || in(at, 28, kTuple - 28) || in(at, kTuple + 8, 4) ||
                          in(at, kTuple + 28, 4);
    const uint8_t hints = unlogged ? 0xFF : at == kTuple + 20 ? 0x20 : at == kTuple + 21 ? 0x0F : 0;
    for (uint8_t bit = 1; bit != 0; bit <<= 1) {
      Bytes page = OneRow();
      page[at] ^= bit;
      ASSERT_EQ(DigestPage(page, 0) == sound, (hints & bit) != 0) << at << " " << int{bit};
    }
  }
  Bytes frozen = OneRow();
  frozen[kTuple + 21] = 3;
  EXPECT_NE(DigestPage(frozen, 0), sound);
}

TEST(PageMaskTest, AnUpsertsTokenStandsForTheRowsOwnPlace) {
  Bytes unconfirmed = OneRow();
  StoreNative<std::array<uint16_t, 3>>(unconfirmed, kTuple + 12, {12, 34, 0xFFFE});
  EXPECT_EQ(DigestPage(unconfirmed, 9), DigestPage(OneRow(9), 9));
}

TEST(PageMaskTest, APiecesDigestCoversTheChosenPagesAndTheirPlaces) {
  Bytes piece = OneRow();
  ByteWriter(piece).Raw(OneRow());
  piece.resize(3 * kPageBytes);
  const PageDigest first = DigestPiece(piece, 0, 0b01).value();
  EXPECT_NE(DigestPiece(piece, 0, 0b10).value(), first);
  EXPECT_FALSE(DigestPiece(piece, 0, 0b0101)) << "a page of zeros";
  EXPECT_FALSE(DigestPiece(piece, 0, 0b1001)) << "a page beyond the end";
  const PageDigest both = DigestPiece(piece, 0, 0b11).value();
  piece[kPageBytes + kTuple + 24] = 1;
  EXPECT_EQ(DigestPiece(piece, 0, 0b01), first);
  EXPECT_NE(DigestPiece(piece, 0, 0b11), both);
}

TEST(PageMaskTest, OnlyTheEvacuationFlagAndFreeSpaceOfABrinPageDoNotCount) {
  constexpr size_t kSpecial = kPageBytes - 8;
  Bytes sound(kPageBytes);
  StoreNative<std::array<uint16_t, 4>>(sound, 12, {28, kSpecial - 16, kSpecial, kPageBytes | 4});
  StoreNative<uint32_t>(sound, 24, (kSpecial - 16) | 1 << 15 | 16 << 17);
  StoreNative<uint16_t>(sound, kPageBytes - 2, 0xF093);
  const PageDigest digest = DigestPage(sound, 2).value();
  for (size_t at = 0; at < kPageBytes; ++at) {
    Bytes page = sound;
    page[at] ^= 1;
    const bool unlogged = at < 12 || (at >= 20 && at < 24) || (at >= 28 && at < kSpecial - 16);
    ASSERT_EQ(DigestPage(page, 2) == digest, unlogged || at == kPageBytes - 4) << at;
  }
}

struct PageCounts {
  size_t compared = 0;
  size_t equal_only_when_masked = 0;
};

// Stops both servers, and expects the same digest of each page of each main fork. The result is by path.
std::map<std::string, PageCounts> ComparePages(PostgresServer& primary, PostgresServer& standby) {
  primary.Stop();  // It waits for the standby to have all WAL.
  EXPECT_TRUE(Eventually(
      [&] { return standby.Sql("SELECT pg_last_wal_receive_lsn() <= pg_last_wal_replay_lsn()") == "t"; }));
  standby.Stop();
  std::map<std::string, PageCounts> counts;
  const FileStamps files = ReadStamps(standby.data_directory()).value();
  for (const auto& [path, stamp] : files) {
    if (!IsMainFork(path)) continue;
    const std::string ours = RealDisk().ReadFile(standby.data_directory() / path, INT32_MAX).value();
    const std::string theirs = RealDisk().ReadFile(primary.data_directory() / path, INT32_MAX).value();
    for (uint32_t block = 0; block < std::min(ours.size(), theirs.size()) / kPageBytes; ++block) {
      const ByteView one = AsBytes(ours).subspan(block * kPageBytes, kPageBytes);
      const ByteView other = AsBytes(theirs).subspan(block * kPageBytes, kPageBytes);
      // SP-GiST makes an empty page anew without WAL, and so with no LSN. ComparePieces() skips that too.
      if (PageLsn(other) == 0 && LoadNative<uint16_t>(other, kPageBytes - 2) == 0xFF82) continue;
      const auto digest = DigestPage(one, block);
      EXPECT_EQ(digest, DigestPage(other, block)) << path << " " << block;
      counts[path].compared += digest.has_value();
      counts[path].equal_only_when_masked +=
          digest && !std::ranges::equal(one.subspan(kPageHeaderBytes), other.subspan(kPageHeaderBytes));
    }
  }
  return counts;
}

// No page is logged whole, so replay makes each one from its records.
TEST(PageMaskTest, APrimaryAndItsStandbyAgreeOnEveryPage) {
  PostgresServer primary({.settings = {{"full_page_writes", "off"}, {"autovacuum", "off"}}});
  PostgresServer standby(StandbyOf(primary));
  primary.Sql(R"(
      CREATE TABLE t (id int PRIMARY KEY, n int, words text, span int4range) WITH (fillfactor = 80);
      CREATE INDEX ON t (n);
      CREATE INDEX by_hash ON t USING hash (n);
      CREATE INDEX by_gist ON t USING gist (span);
      CREATE INDEX by_brin ON t USING brin (n);
      CREATE SEQUENCE counter;
      SELECT nextval('counter');
      CREATE TABLE child (id int REFERENCES t))");
  for (int round = 0; round < 4; ++round) {
    primary.Sql(R"(
        BEGIN;
        INSERT INTO t SELECT k, k % 50, repeat('x', k % 37), int4range(k, k + 9) FROM generate_series(1, 9000) k
            ON CONFLICT (id) DO UPDATE SET words = t.words || 'y' WHERE t.id % 3 = 0;
        UPDATE t SET n = n + 1 WHERE id % 7 = 0;
        INSERT INTO child SELECT id FROM t WHERE id % 11 = 0 AND id < 2000;
        SAVEPOINT s;
        UPDATE t SET words = 'z' WHERE id % 5 = 0;
        SELECT FROM t WHERE id % 13 = 0 FOR SHARE;
        DELETE FROM t WHERE id BETWEEN 3000 AND 6000;
        COMMIT)");
    primary.Sql("BEGIN; UPDATE t SET n = 0 WHERE id % 17 = 0; ROLLBACK");
    if (round < 3) primary.Sql(round == 1 ? "VACUUM FREEZE" : "VACUUM");
    primary.Sql("SET enable_seqscan = off; SELECT FROM t WHERE n < 9 AND id > 0 FOR KEY SHARE");
  }
  const std::string sequence = primary.Sql("SELECT pg_relation_filepath('counter')");
  size_t hidden = 0;
  for (const auto& [path, pages] : ComparePages(primary, standby)) {
    EXPECT_FALSE(pages.compared > 0 && path == sequence) << path;
    hidden += pages.equal_only_when_masked;
  }
  EXPECT_GT(hidden, 100);
}

TEST(PageMaskTest, TheyAgreeOnBrinAndSpgistPagesAlsoInACopiedDatabase) {
  PostgresServer primary({.settings = {{"full_page_writes", "off"}, {"autovacuum", "off"}}});
  PostgresServer standby(StandbyOf(primary));
  // The range map outgrows its first page, so the summaries on the next one are evacuated.
  primary.Sql(R"(
      CREATE TABLE t (n int, words text, spot point, wide char(600) DEFAULT '') WITH (fillfactor = 20);
      CREATE INDEX by_range ON t USING brin (n, words) WITH (pages_per_range = 1);
      CREATE INDEX by_prefix ON t USING spgist (words);
      CREATE INDEX by_spot ON t USING spgist (spot) INCLUDE (n))");
  for (int round = 0; round < 3; ++round) {
    primary.Sql(R"(
        INSERT INTO t SELECT k, nullif(repeat(md5(k::text), k % 4), ''), point(k % 97, k % 89)
            FROM generate_series(1, 1500) k;
        SELECT brin_summarize_new_values('by_range');
        UPDATE t SET n = n + 1, words = 'z' || words WHERE n % 7 = 0;
        SELECT brin_desummarize_range('by_range', k) FROM generate_series(0, 900, 11) k;
        DELETE FROM t WHERE n % 5 = 0)");
    if (round < 2) primary.Sql("VACUUM t");
  }
  std::vector<std::string> paths;
  for (const char* name : {"by_range", "by_prefix", "by_spot"})
    paths.push_back(primary.Sql(fmt::format("SELECT pg_relation_filepath('{}')", name)));
  primary.Sql("CREATE DATABASE copied TEMPLATE postgres");
  const auto files = ComparePages(primary, standby);
  for (const std::string& path : paths) EXPECT_GT(files.at(path).compared, 10) << path;
}

TEST(PageMaskTest, TheyAgreeOnHashGinAndGistPagesAlsoInACopiedDatabase) {
  PostgresServer primary({.settings = {{"full_page_writes", "off"}, {"autovacuum", "off"}}});
  PostgresServer standby(StandbyOf(primary));
  // Common values make overflow pages and posting trees. Whole ranges are deleted, so pages are too.
  primary.Sql(R"(
      CREATE TABLE t (k int, n int, tags int[], span int4range);
      CREATE INDEX by_hash ON t USING hash (n);
      CREATE INDEX by_gin ON t USING gin (tags) WITH (fastupdate = off);
      CREATE INDEX by_list ON t USING gin (tags) WITH (gin_pending_list_limit = 256);
      CREATE INDEX by_gist ON t USING gist (span) INCLUDE (n))");
  for (int round = 0; round < 4; ++round) {
    primary.Sql(R"(
        INSERT INTO t SELECT k, CASE WHEN k % 3 = 0 THEN k % 4 ELSE k END, ARRAY[0, k % 2, k % 50, k],
            int4range(k, k + 9) FROM generate_series(1, 20000) k;
        UPDATE t SET n = n + 1 WHERE k % 7 = 0;
        DELETE FROM t WHERE k % 5 = 0)");
    if (round == 1) primary.Sql("DELETE FROM t WHERE k > 500");
    primary.Sql("BEGIN; UPDATE t SET n = 0 WHERE k % 17 = 0; ROLLBACK");
    if (round == 1 || round == 2) primary.Sql("VACUUM t");
    if (round == 2) {
      primary.Sql(R"(CREATE INDEX ON t USING hash (n); CREATE INDEX ON t USING gin (tags);
          CREATE INDEX ON t USING gist (point(k, n)); CREATE INDEX ON t USING gist (span) WITH (buffering = on))");
    }
    primary.Sql(R"(SET enable_seqscan = off; SET enable_bitmapscan = off;
        SELECT sum(k) FROM t WHERE n = 1; SELECT sum(k) FROM t WHERE span && '[1,9000)')");
  }
  std::vector<std::string> paths;
  for (const char* name : {"by_hash", "by_gin", "by_list", "by_gist"})
    paths.push_back(primary.Sql(fmt::format("SELECT pg_relation_filepath('{}')", name)));
  primary.Sql("CREATE DATABASE copied TEMPLATE postgres");
  const auto files = ComparePages(primary, standby);
  for (const std::string& path : paths) EXPECT_GT(files.at(path).compared, 100) << path;
}

}  // namespace
}  // namespace pgdiode
