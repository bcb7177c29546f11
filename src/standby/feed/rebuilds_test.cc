#include "standby/feed/rebuilds.h"

#include "standby/feed/wal_filter.h"
#include "tests/fixtures/standby_fixture.h"

namespace pgdiode {
namespace {

class RebuildsTest : public StandbyTest {
 protected:
  RebuildsTest() {
    plant_.Sql(R"(
        CREATE TABLE tags (id int PRIMARY KEY, name text); INSERT INTO tags VALUES (1, 'a');
        CREATE TABLE bare AS SELECT 1 AS n; CREATE MATERIALIZED VIEW copied AS TABLE bare;
        CREATE TABLE r (day int PRIMARY KEY, tag int REFERENCES tags, note text) PARTITION BY LIST (day);
        CREATE INDEX ON r (tag); CREATE INDEX ON r USING brin (day);
        CREATE TABLE r1 PARTITION OF r FOR VALUES IN (1); CREATE TABLE r2 PARTITION OF r FOR VALUES IN (2))");
    Find({});
    BeginAnew();
  }

  // As a standby that starts here. A checkpoint lists the transactions that are running.
  void BeginAnew() {
    finder_.emplace(inventory_.version / 10000);
    Find({"CHECKPOINT"});
  }

  std::vector<Rebuild> Find(const std::vector<std::string>& commands) {
    for (const std::string& command : commands) EXPECT_TRUE(session_.Query(command)) << command;
    Ship();
    std::vector<Rebuild> found;
    while (const auto chunk = feed_->Read(filter_.position(), Now(), {}).value()) {
      const std::vector<WalFilter::Piece> pieces = filter_.Feed(chunk->bytes).value();
      for (const WalFilter::Piece& piece : pieces) {
        if (!piece.rebuild) continue;
        EXPECT_EQ(piece.start, piece.rebuild->after);
        EXPECT_LE(piece.rebuild->safe_from, piece.rebuild->after);
        found.push_back(*piece.rebuild);
      }
    }
    return found;
  }

  Connection session_ = Connection::Open(plant_.Conninfo()).value();
  const Lsn start_ = config_.layout.SegmentStart(feed_->end().lsn);
  std::optional<RebuildFinder> finder_{std::in_place, inventory_.version / 10000};
  WalFilter filter_{config_.layout, inventory_.version / 10000, start_, start_, &*finder_};
};

TEST_F(RebuildsTest, RepackIsOne) {
  if (inventory_.version < 190000) GTEST_SKIP() << "needs PostgreSQL 19 or later";
  const std::vector<Rebuild> plain = Find({"REPACK tags"});
  ASSERT_EQ(plain.size(), 1);
  EXPECT_TRUE(plain[0].only_copies);
  EXPECT_EQ(Find({"REPACK (CONCURRENTLY) tags"}).size(), 1);
}

TEST_F(RebuildsTest, OrdinaryChangesAreNone) {
  for (const char* command : {
           "CREATE TABLE r3 PARTITION OF r FOR VALUES IN (3)",
           "CREATE TABLE r4 PARTITION OF r FOR VALUES IN (4)",
           "DO 'BEGIN CREATE TABLE r5 PARTITION OF r FOR VALUES IN (5); EXCEPTION WHEN OTHERS THEN END'",
           "CREATE TABLE r6 (LIKE r INCLUDING ALL); ALTER TABLE r ATTACH PARTITION r6 FOR VALUES IN (6)",
           "ALTER TABLE r DETACH PARTITION r6",
           "ALTER TABLE r ATTACH PARTITION r6 FOR VALUES IN (6)",
           "CREATE TABLE a (id serial PRIMARY KEY, code text UNIQUE, tag int REFERENCES tags)",
           "ALTER SEQUENCE a_id_seq RESTART",
           "CREATE TABLE c () INHERITS (tags); ALTER TABLE c ADD PRIMARY KEY (id); CREATE INDEX ON c (name)",
           "CREATE TABLE d AS SELECT generate_series(1, 1000) n; CREATE INDEX ON d (n); ANALYZE d",
           "DROP INDEX d_n_idx",
           "DROP TABLE r1",
           "CREATE TABLE r7 PARTITION OF r FOR VALUES IN (7); DROP TABLE r2",
           "CREATE TABLE n AS TABLE d; DROP TABLE d; ALTER TABLE n RENAME TO d",
           "ALTER TABLE bare ADD COLUMN note text DEFAULT 'x'",
           "GRANT SELECT ON ALL TABLES IN SCHEMA public TO alice",
           "CREATE TEMP TABLE batch (n int PRIMARY KEY)",
           "TRUNCATE batch",
           "CREATE TEMP TABLE once (n int PRIMARY KEY, note text) ON COMMIT DROP",
           "CREATE UNLOGGED TABLE scratch (n int PRIMARY KEY)",
           "TRUNCATE scratch",
           "BEGIN; REINDEX TABLE tags; ROLLBACK",
           "BEGIN; SAVEPOINT s; REINDEX TABLE tags; ROLLBACK TO s; CREATE TABLE b (n int); COMMIT",
           "VACUUM ANALYZE",
           "CREATE DATABASE other",
       }) {
    EXPECT_EQ(Find({command}).size(), 0) << command;
  }
}

TEST_F(RebuildsTest, ANewFileForOldRowsIsOne) {
  for (const char* command : {
           "VACUUM FULL tags",
           "VACUUM FULL bare",
           "VACUUM FULL pg_largeobject",
           "CLUSTER tags USING tags_pkey",
           "REINDEX TABLE tags",
           "CREATE INDEX ON bare (n)",
           "CREATE INDEX ON r (note)",
           "ALTER TABLE tags ADD UNIQUE (name)",
           "CREATE TABLE a (n int PRIMARY KEY); CREATE INDEX ON bare (n); CREATE TABLE b (n int PRIMARY KEY)",
           "LOCK pg_description; CREATE INDEX ON bare (n)",
           "DO 'BEGIN REINDEX TABLE tags; EXCEPTION WHEN OTHERS THEN END'",
           "BEGIN; LOCK tags; ALTER TABLE tags OWNER TO alice; SAVEPOINT s; REINDEX INDEX tags_pkey; COMMIT",
           "REFRESH MATERIALIZED VIEW copied",
           "ALTER TABLE tags ALTER name TYPE varchar(9)",
           "TRUNCATE bare",
           "ALTER TABLE bare ADD id serial",
       }) {
    const std::vector<Rebuild> found = Find({command});
    ASSERT_EQ(found.size(), 1) << command;
    EXPECT_FALSE(found[0].plans) << command;
  }
  EXPECT_EQ(Find({"BEGIN; REINDEX TABLE tags; PREPARE TRANSACTION 'p'"}).size(), 0);
  EXPECT_EQ(Find({"COMMIT PREPARED 'p'"}).size(), 1);
}

TEST_F(RebuildsTest, AnIndexOnATableThatHasNeverLostARowIsNone) {
  Find({"CREATE TABLE r3 (LIKE r)", "INSERT INTO r3 VALUES (3)", "UPDATE bare SET n = 2", "VACUUM r3"});
  EXPECT_EQ(Find({"ALTER TABLE r ATTACH PARTITION r3 FOR VALUES IN (3)"}).size(), 0);
  EXPECT_EQ(Find({"CREATE INDEX ON r (note)"}).size(), 1);
  EXPECT_EQ(Find({"CREATE INDEX ON bare (n); CREATE INDEX ON r3 (note)"}).size(), 1);
  EXPECT_EQ(Find({"CREATE INDEX ON r3 (note); CREATE INDEX ON bare (n)"}).size(), 1);
  for (const std::vector<std::string>& past : std::vector<std::vector<std::string>>{
           {"DELETE FROM y"},
           {"UPDATE y SET n = 2"},
           {"INSERT INTO y VALUES (1) ON CONFLICT (n) DO UPDATE SET n = 2"},
           {"VACUUM FULL y", "DELETE FROM y"},
           {"TRUNCATE y", "INSERT INTO y VALUES (1)", "DELETE FROM y"},
           {"ALTER TABLE y SET UNLOGGED", "ALTER TABLE y SET LOGGED", "DELETE FROM y"},
           {"DROP TABLE y; CREATE TABLE y AS SELECT 1 n; ALTER TABLE y ALTER n TYPE int8", "DELETE FROM y"},
           {"ALTER TABLE y REPLICA IDENTITY FULL", "BEGIN; SAVEPOINT s; DELETE FROM y; COMMIT"},
       }) {
    Find({"CREATE TABLE y (n int UNIQUE); INSERT INTO y VALUES (1)"});
    Find(past);
    EXPECT_EQ(Find({"CREATE INDEX ON y (n)"}).size(), 1) << past[0];
    Find({"DROP TABLE y"});
  }
}

TEST_F(RebuildsTest, ReplayNeverWaitsWithTheRebuildOfACatalog) {
  const std::vector<Rebuild> found = Find(
      {"VACUUM FULL pg_authid, pg_proc, pg_class, pg_index, pg_description", "REINDEX TABLE pg_attribute"});
  ASSERT_EQ(found.size(), 6);
  EXPECT_EQ(found[0].database, kAnyDatabase);
  for (const Rebuild& rebuild : found) {
    EXPECT_EQ(rebuild.safe_from, 0);
    EXPECT_FALSE(rebuild.relations.empty());
  }
}

TEST_F(RebuildsTest, ARewriteThatBeganBeforeTheFirstRecordMustBeSeen) {
  Find({"BEGIN; ALTER TABLE tags ALTER name TYPE varchar(9); SELECT pg_switch_wal()"});
  BeginAnew();
  const std::vector<Rebuild> found = Find({"COMMIT"});
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found[0].must_see, found[0].author);
  EXPECT_EQ(Find({"DROP INDEX r_tag_idx"}).size(), 0);
}

TEST_F(RebuildsTest, OnlyACommitThatTakesTheOldRowsAwayMustItselfBeSeen) {
  for (const auto& [command, must_be_seen] : {
           std::pair{"VACUUM FULL tags", false},
           {"VACUUM FULL bare", false},
           {"CLUSTER tags USING tags_pkey", false},
           {"REINDEX TABLE tags", false},
           {"CREATE INDEX ON r (note)", false},
           {"ALTER TABLE tags ALTER name TYPE varchar(9)", true},
           {"REFRESH MATERIALIZED VIEW copied", true},
           {"TRUNCATE r1", true},
           {"TRUNCATE bare; INSERT INTO bare VALUES (2)", true},
           {"TRUNCATE tags CASCADE; INSERT INTO tags VALUES (2); CLUSTER tags", true},
           {"ALTER TABLE bare ADD id serial PRIMARY KEY", true},
       }) {
    const std::vector<Rebuild> found = Find({command});
    ASSERT_EQ(found.size(), 1) << command;
    EXPECT_EQ(found[0].must_see == found[0].author, must_be_seen) << command;
  }
}

TEST_F(RebuildsTest, ASummaryOrASplitIsOneOnlyAfterADeletionThatItCouldLeaveOut) {
  Find({R"(CREATE TABLE ranged (n int) WITH (autovacuum_enabled = off); CREATE TABLE hashed (LIKE ranged);
      CREATE INDEX by_range ON ranged USING brin (n) WITH (pages_per_range = 8);
      CREATE INDEX ON hashed USING hash (n); INSERT INTO hashed VALUES (0))"});
  const std::string append = "INSERT INTO ranged SELECT generate_series(1, 20000)";
  const std::string summarize =
      "SELECT brin_summarize_new_values('by_range'), pg_logical_emit_message(true, '', '')";
  const std::string split = "INSERT INTO hashed SELECT generate_series(1, 20000)";
  const std::string remove = "DELETE FROM ranged WHERE n = 19000";
  EXPECT_EQ(
      Find({append, "UPDATE bare SET n = 2", "BEGIN;" + remove + "; ROLLBACK", summarize, split}).size(), 0);
  EXPECT_EQ(Find({remove, "INSERT INTO ranged VALUES (-1)", split}).size(), 0);
  EXPECT_EQ(Find({append, "BEGIN; SAVEPOINT s;" + remove + "; COMMIT", summarize}).size(), 1);
  EXPECT_EQ(Find({append, "UPDATE ranged SET n = 0 WHERE n = 19000", "CHECKPOINT", summarize}).size(), 1);
  EXPECT_EQ(Find({"DELETE FROM hashed WHERE n = 0", split, split}).size(), 1);
}

// From 17.11 and 18.6, the first change to an all-visible page also names the visibility map's page.
TEST_F(RebuildsTest, ASummaryIsOneAfterTheFirstChangeToAnAllVisiblePage) {
  for (const auto& [fillfactor, change] : {std::pair{100, "DELETE FROM ranged"},
                                           {100, "UPDATE ranged SET n = 0"},
                                           {50, "UPDATE ranged SET n = 0"}}) {
    Find({fmt::format(R"(CREATE TABLE ranged (n int) WITH (autovacuum_enabled = off, fillfactor = {});
              INSERT INTO ranged SELECT generate_series(1, 20000))",
                      fillfactor),
          "CREATE INDEX by_range ON ranged USING brin (n) WITH (pages_per_range = 8)",
          "VACUUM FREEZE ranged"});
    BeginAnew();
    const std::vector<Rebuild> found = Find({
        fmt::format("{} WHERE n = 10000", change),
        fmt::format("SELECT brin_desummarize_range('by_range', {})", fillfactor == 100 ? 44 : 88),
        "SELECT brin_summarize_new_values('by_range'), pg_logical_emit_message(true, '', '')",
    });
    EXPECT_EQ(found.size(), 1) << change << " at a fillfactor of " << fillfactor;
    Find({"DROP TABLE ranged"});
  }
}

TEST_F(RebuildsTest, SoAreTheStepsThatWaitForThePlantsOwnReaders) {
  for (const auto& [command, steps] : {std::pair{"CREATE INDEX CONCURRENTLY by_n ON bare (n)", 2},
                                       {"REINDEX INDEX CONCURRENTLY by_n", 3},
                                       {"DROP INDEX CONCURRENTLY by_n", 2},
                                       {"ALTER TABLE r DETACH PARTITION r2 CONCURRENTLY", 1}}) {
    EXPECT_GE(std::ranges::count_if(Find({command}), &Rebuild::plans), steps) << command;
  }
}

TEST_F(RebuildsTest, AConcurrentDetachIsFoundAmongAnyNumberOfMarkedTables) {
  // Partitioned tables are cheap, since they have no files.
  std::vector<std::string> many;
  for (int first = 0; first < 10'500; first += 500) {
    const std::string each =
        fmt::format("DO $$BEGIN FOR n IN {}..{} LOOP EXECUTE format", first, first + 499);
    many.push_back(each + "('CREATE TABLE t%s (n int) PARTITION BY LIST (n)', n); END LOOP; END$$");
    many.push_back(each + "('ALTER TABLE t%s ALTER n SET STATISTICS 5', n); END LOOP; END$$");
  }
  EXPECT_EQ(Find(many).size(), 0);
  const std::vector<Rebuild> found = Find({"ALTER TABLE r DETACH PARTITION r2 CONCURRENTLY"});
  ASSERT_EQ(std::ranges::count_if(found, &Rebuild::plans), 1);
  EXPECT_GT(found.back().safe_from, found.back().after - 100'000) << "it goes by its own first step";
}

}  // namespace
}  // namespace pgdiode
