"""A report finds the rows that its snapshot's catalogs lead to, or fails. A harmless change fails none."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from plant_tools import PATIENCE
from psycopg.errors import SerializationFailure

from lab import wait_for

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"
WAITS = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"
DETACH = "ALTER TABLE days DETACH PARTITION first"
TABLES = """
DROP SCHEMA IF EXISTS s, next, aside CASCADE;
CREATE SCHEMA s; CREATE SCHEMA next; CREATE TABLE next.staged (n int); SET search_path = s;
CREATE TABLE days (day int, n int) PARTITION BY RANGE (day);
CREATE TABLE first PARTITION OF days FOR VALUES FROM (1) TO (2);
CREATE TABLE later PARTITION OF days FOR VALUES FROM (2) TO (4) PARTITION BY LIST (day);
CREATE TABLE second PARTITION OF later FOR VALUES IN (2);
CREATE TABLE rest PARTITION OF days DEFAULT;
INSERT INTO days VALUES (1, 1), (2, 2), (9, 4);
CREATE TABLE staged AS SELECT 5 AS day, 8 AS n;
CREATE TABLE spare (LIKE days);
CREATE TABLE parent (LIKE days); CREATE TABLE child () INHERITS (parent); INSERT INTO child VALUES (1, 16);
CREATE VIEW shown AS TABLE first"""
ATTACH = "ALTER TABLE days ATTACH PARTITION {} FOR VALUES FROM ({}) TO ({})".format
# The plant's commits, what the report then sums, and its answer before them.
HARMFUL = {
    "attached": ([ATTACH("staged", 5, 6)], "days", 7),
    "attached below a view": (["CREATE VIEW v AS TABLE days", ATTACH("staged", 5, 6)], "v", 7),
    "detached a level down": (["ALTER TABLE later DETACH PARTITION second"], "days", 7),
    "given other bounds": (
        ["ALTER TABLE days DETACH PARTITION first; UPDATE first SET day = 0;" + ATTACH("first", 0, 1)],
        "days WHERE day = 1",
        1,
    ),
    "moved out of the default": (
        ["INSERT INTO spare TABLE rest; DELETE FROM rest;" + ATTACH("spare", 9, 10)],
        "days WHERE day = 9",
        4,
    ),
    "updated out of a new range": (
        ["UPDATE rest SET day = 8", ATTACH("spare", 9, 10)],
        "days WHERE day = 9",
        4,
    ),
    "truncated out of a new range": (["TRUNCATE rest", ATTACH("spare", 9, 10)], "days WHERE day = 9", 4),
    "loaded frozen": (
        [
            "CREATE TABLE f (LIKE days); COPY f FROM PROGRAM 'echo 5,8' (FORMAT csv, FREEZE)",
            ATTACH("f", 5, 6),
        ],
        "days",
        7,
    ),
    "made anew": (["DROP TABLE staged", "CREATE TABLE staged AS SELECT 8 AS n"], "staged", 8),
    "child dropped": (["DROP TABLE child"], "parent", 16),
    "inherited": (["ALTER TABLE staged INHERIT parent"], "parent", 16),
    "disinherited": (["ALTER TABLE child NO INHERIT parent", "ANALYZE parent"], "parent", 16),
    "tables swapped": (
        ["ALTER TABLE staged RENAME TO aside; ALTER TABLE spare RENAME TO staged"],
        "staged",
        8,
    ),
    "columns swapped": (
        ["ALTER TABLE staged RENAME n TO old; ALTER TABLE staged RENAME day TO n"],
        "staged",
        8,
    ),
    "schemas swapped": (["ALTER SCHEMA s RENAME TO aside; ALTER SCHEMA next RENAME TO s"], "staged", 8),
    "view replaced": (["CREATE OR REPLACE VIEW shown AS TABLE spare"], "shown", 1),
}
HARMLESS = {
    "altered": (["ALTER TABLE days ADD note text", "ALTER TABLE days DROP note"], "days", 7),
    "column dropped": (["ALTER TABLE staged DROP day, ADD note int DEFAULT 1"], "staged", 8),
    "renamed": (["ALTER TABLE first RENAME TO old", "ALTER TABLE staged RENAME TO first"], "days", 7),
    "analyzed": (["ANALYZE days, parent"], "days", 7),
    "granted": (["GRANT SELECT ON days, first, shown TO PUBLIC"], "shown", 1),
    "new partition": (
        ["CREATE TABLE p PARTITION OF days FOR VALUES FROM (5) TO (6)", "INSERT INTO days VALUES (5, 8)"],
        "days",
        7,
    ),
    "new partition by name": (["CREATE TABLE p PARTITION OF later FOR VALUES IN (3)"], "p", None),
    "empty table attached": ([ATTACH("spare", 5, 6), "INSERT INTO days VALUES (5, 8)"], "days", 7),
    "attached out of range": ([ATTACH("staged", 5, 6)], "days WHERE day = 1", 1),
    "new child": (["CREATE TABLE c () INHERITS (parent); INSERT INTO c VALUES (1, 1)"], "parent", 16),
    "only the parent": (["DROP TABLE child"], "ONLY parent", None),
    "default updated": (["UPDATE rest SET n = 5", ATTACH("spare", 5, 6)], "days", 7),
    "default emptied": (["DELETE FROM rest", ATTACH("spare", 5, 6)], "days WHERE day = 5", None),
    "catalogs rebuilt": (
        [
            "ALTER TABLE spare RENAME TO other; ALTER TABLE staged ADD note text",
            "VACUUM FULL pg_class, pg_attribute, pg_namespace, pg_rewrite",
            "GRANT SELECT ON first TO PUBLIC",
        ],
        "shown",
        1,
    ),
    "rolled back": (["BEGIN; ALTER TABLE days DETACH PARTITION first; ROLLBACK", "ANALYZE days"], "days", 7),
}


@contextlib.contextmanager
def keeping_old_rows(start_lab):
    """The plant prunes no catalog, which would end a report by chance."""
    h = start_lab(primary_settings={"autovacuum": "off"}).historian
    with contextlib.closing(h.primary.connect()) as keeper:
        keeper.execute(f"{BEGIN}; SELECT 1")
        yield h


@pytest.fixture
def h(start_lab):
    with keeping_old_rows(start_lab) as h:
        yield h


def connect(node):
    return contextlib.closing(node.connect(options="-c search_path=s"))


@contextlib.contextmanager
def report_before(h, commands, first="SELECT 1", tables=TABLES):
    h.primary.sql(tables)
    h.sync(PATIENCE)
    with connect(h.primary) as plant, connect(h.mirrors[0]) as report:
        report.execute(first)
        report.execute(f"{BEGIN}; SELECT 1")
        for command in commands:
            plant.execute(command)
        h.sync(PATIENCE)
        yield report


def total(report, source):
    try:
        return report.execute(f"SELECT sum(n) FROM {source}").fetchone()[0]
    except SerializationFailure:
        return "fails"


def totals(h, cases, tables=TABLES):
    found = {}
    for name, (commands, source, _) in cases.items():
        with report_before(h, commands, tables=tables) as report:
            found[name] = total(report, source)
    return found


def rebuilt(start_lab, cases, catalogs, tables=TABLES):
    """The totals if each named case is followed by a rebuild of a catalog, which drops the older rows."""
    h = start_lab(primary_settings={"autovacuum": "off"}).historian
    found = {}
    for name, catalog in catalogs.items():
        commands, source, _ = cases[name]
        h.primary.sql(tables)
        h.primary.sql("VACUUM")  # So that the commands seldom prune a catalog, which ends the report.
        try:
            with report_before(h, [*commands, f"VACUUM FULL {catalog}"], tables="SELECT") as report:
                found[name] = total(report, source)
        except psycopg.OperationalError as error:
            assert "conflict with recovery" in str(error)
            found[name] = "fails"
    return found


def test_a_report_is_not_led_to_other_rows(h):
    assert totals(h, HARMFUL) == dict.fromkeys(HARMFUL, "fails")


def test_a_harmless_change_fails_no_report(h):
    assert totals(h, HARMLESS) == {name: case[2] for name, case in HARMLESS.items()}


def test_no_other_way_to_read_gets_past_that(h):
    with report_before(h, [DETACH], "PREPARE p AS TABLE days; EXECUTE p") as report:
        snapshot = report.execute("SELECT pg_export_snapshot()").fetchone()[0]
        with connect(h.mirrors[0]) as worker:
            worker.execute(f"{BEGIN}; SET TRANSACTION SNAPSHOT '{snapshot}'")
            assert total(worker, "days") == "fails"
        with pytest.raises(SerializationFailure):
            report.execute("EXECUTE p")
        report.execute("ROLLBACK")
        assert total(report, "days") == 6
    with report_before(h, HARMFUL["tables swapped"][0]) as report, pytest.raises(SerializationFailure):
        with report.cursor().copy("COPY staged TO STDOUT") as copy:
            list(copy)


def test_a_detach_is_noticed_though_a_rebuilt_catalog_has_no_trace_of_it(start_lab):
    h = start_lab(primary_settings={"autovacuum": "off"}).historian
    with report_before(h, [DETACH, "VACUUM FULL pg_inherits"]) as report:
        with pytest.raises(psycopg.OperationalError, match="conflict with recovery"):
            report.execute("TABLE days")


def test_a_rebuilt_catalog_hides_no_change_of_tables(start_lab):
    catalogs = {
        "made anew": "pg_class",
        "tables swapped": "pg_class",
        "columns swapped": "pg_attribute",
        "schemas swapped": "pg_namespace",
        "view replaced": "pg_rewrite",
        "disinherited": "pg_inherits",
    }
    assert rebuilt(start_lab, HARMFUL, catalogs) == dict.fromkeys(catalogs, "fails")


def test_a_range_that_an_unlogged_default_had_is_read_by_the_next_snapshot(h):
    """The mirror cannot tell whether it had rows there."""
    tables = f"{TABLES}; ALTER TABLE rest SET UNLOGGED"
    with report_before(h, [ATTACH("spare", 5, 6)], tables=tables) as report:
        assert total(report, "days WHERE day = 1") == 1
        assert total(report, "days WHERE day = 5") == "fails"
        report.execute("ROLLBACK")
        assert total(report, "days WHERE day = 5") is None


def after_waiting(h, migration, read, tables=TABLES):
    """What `read` returns, which begins while the plant has the migration's locks."""
    h.primary.sql(tables)
    mirror = h.mirrors[0]
    with ThreadPoolExecutor() as pool, connect(mirror) as reader, connect(h.primary) as plant:
        plant.execute(f"BEGIN; {migration}")
        h.primary.sql("SELECT pg_logical_emit_message(true, 'test', '')")
        h.sync(PATIENCE)
        answer = pool.submit(read, reader)
        wait_for(lambda: answer.done() or mirror.value(WAITS), "the query to wait for a lock", PATIENCE)
        plant.execute("COMMIT")
        return answer.result()


def test_a_statement_that_waits_for_a_migration_has_each_row_once(h):
    def last(sql):
        return lambda reader: [reader.execute(part) for part in sql.split(" / ")][-1].fetchone()[0]

    moved = HARMFUL["moved out of the default"][0][0]
    query = "SELECT sum(n) FROM days"
    ways = [
        query,
        f"BEGIN / DECLARE c CURSOR FOR {query} / FETCH c",
        f"PREPARE p AS {query} / EXECUTE p",
        f"{BEGIN} / {query}",
        "SELECT summed()",
    ]
    summed = f"CREATE FUNCTION summed() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN ({query}); END'"
    found = {way: after_waiting(h, moved, last(way), f"{TABLES}; {summed}") for way in ways}
    assert found == dict.fromkeys(ways, 7)
    assert after_waiting(h, moved, lambda reader: reader.execute(query, prepare=True).fetchone()) == (7,)
    left = "ALTER TABLE child NO INHERIT parent; INSERT INTO parent TABLE child"
    assert after_waiting(h, left, last("SELECT sum(n) FROM parent")) == 16
    twice = "CREATE OR REPLACE FUNCTION f(n int) RETURNS int RETURN n * {}".format
    replaced = f"ALTER TABLE staged ADD note text; {twice(2)}"
    assert after_waiting(h, replaced, last("SELECT f(n) FROM staged"), f"{TABLES}; {twice(1)}") == 16


def test_a_plan_that_waited_for_a_migration_is_not_stored_for_later_snapshots(h):
    def read(reader):
        reader.execute("PREPARE p AS SELECT sum(n) FROM days")
        reader.execute(BEGIN)
        first = reader.execute("EXECUTE p").fetchone()[0]
        reader.execute("COMMIT")
        h.sync(PATIENCE)
        return first, reader.execute("EXECUTE p").fetchone()[0]

    tables = f"{TABLES}; CREATE TABLE others PARTITION OF later DEFAULT; INSERT INTO days VALUES (3, 8)"
    moved = "INSERT INTO spare TABLE others; DELETE FROM others;"
    moved += "ALTER TABLE later ATTACH PARTITION spare FOR VALUES IN (3)"
    assert after_waiting(h, moved, read, tables) == (15, 15)


def test_a_run_of_attachments_of_empty_tables_fails_no_statement(h):
    """Each planning of the query waits in `paused` for the next attachment, which it prunes."""
    paused = """
    CREATE FUNCTION paused() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
      PERFORM set_config('test.tries', (current_setting('test.tries')::int + 1)::text, false);
      PERFORM pg_advisory_xact_lock(current_setting('test.tries')::int);
      RETURN 0;
    END $$"""
    h.primary.sql(f"{TABLES}; DROP TABLE rest; CREATE INDEX ON days (day); {paused}")
    h.sync(PATIENCE)
    mirror = h.mirrors[0]
    with ThreadPoolExecutor() as pool, connect(mirror) as reader, connect(mirror) as holder:
        holder.execute("SELECT pg_advisory_lock(generate_series(1, 10))")
        reader.execute("SET test.tries = 0")
        answer = pool.submit(total, reader, "days WHERE day = 1 + paused()")
        for tries in range(1, 11):
            wait_for(
                lambda: answer.done() or mirror.value(f"{WAITS} AND objid = {tries}"), "a plan", PATIENCE
            )
            h.primary.sql(
                f"SET search_path = s; CREATE TABLE p{tries} (LIKE days INCLUDING ALL);"
                + ATTACH(f"p{tries}", 10 + tries, 11 + tries)
            )
            h.sync(PATIENCE)
            holder.execute(f"SELECT pg_advisory_unlock({tries})")
        assert answer.result() == 1
        assert reader.execute("SHOW test.tries").fetchone() == ("10",)


def test_a_pending_detach_goes_by_the_snapshot_and_outlasts_a_restart(h):
    mirror = h.mirrors[0]
    pending = "SELECT bool_or(inhdetachpending) FROM pg_inherits"
    with ThreadPoolExecutor() as pool, connect(h.primary) as reader:
        with report_before(h, []) as report:
            reader.execute("BEGIN; TABLE later")
            detach = pool.submit(h.primary.sql, "ALTER TABLE s.later DETACH PARTITION s.second CONCURRENTLY")
            wait_for(lambda: mirror.value(pending), "the first step", PATIENCE)
            assert total(report, "days") == 7
        h.primary.sql("CHECKPOINT")
        h.sync(PATIENCE)
        mirror.stop()
        mirror.start()
        wait_for(mirror.answers, "the mirror to open", PATIENCE)
        with connect(mirror) as report:
            report.execute(BEGIN)
            assert total(report, "days") == 5
            reader.execute("COMMIT")
            detach.result()
            h.sync(PATIENCE)
            assert total(report, "days") in (5, "fails")


@pytest.mark.parametrize("prepared", [False, True])
def test_a_later_snapshot_of_the_same_transaction_has_the_attached_rows(h, prepared):
    query = "SELECT sum(n) FROM days WHERE day < 6"
    h.primary.sql(f"{TABLES}; DROP TABLE rest")
    h.sync(PATIENCE)
    with connect(h.mirrors[0]) as report:
        report.execute("BEGIN")
        for _ in range(2):
            assert report.execute(query, prepare=prepared).fetchone() == (3,)
        h.primary.sql(f"SET search_path = s; {ATTACH('staged', 5, 6)}")
        h.sync(PATIENCE)
        assert report.execute(query, prepare=prepared).fetchone() == (11,)


def test_a_later_statement_of_the_same_function_has_the_attached_rows(h):
    """Between its two sums it waits for the attachment, with no new lock."""
    sums = """
    CREATE FUNCTION sums() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
      FOR round IN 1..2 LOOP
        RETURN NEXT (SELECT sum(n) FROM days);
        PERFORM pg_advisory_xact_lock(1);
      END LOOP;
    END $$"""
    h.primary.sql(f"{TABLES}; DROP TABLE rest; {sums}")
    h.sync(PATIENCE)
    mirror = h.mirrors[0]
    with ThreadPoolExecutor() as pool, connect(mirror) as reader, connect(mirror) as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        answer = pool.submit(lambda: reader.execute("SELECT sums()").fetchall())
        wait_for(
            lambda: mirror.value(WAITS),
            "the first sum",
            PATIENCE,
        )
        h.primary.sql(f"SET search_path = s; {ATTACH('staged', 5, 6)}")
        h.sync(PATIENCE)
        holder.execute("SELECT pg_advisory_unlock(1)")
        assert answer.result() == [(3,), (11,)]
