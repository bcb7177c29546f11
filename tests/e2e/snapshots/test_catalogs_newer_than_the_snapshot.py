"""A statement has the catalogs of its snapshot or fails, and does not fail for nothing."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from test_readers_the_guard_misses import BEGIN, count, start
from verdict import promise

from lab import wait_for

PATIENCE = 120
TABLES = """
CREATE TABLE days (day int, n int) PARTITION BY RANGE (day);
CREATE TABLE first PARTITION OF days FOR VALUES FROM (1) TO (2);
CREATE TABLE rest PARTITION OF days DEFAULT;
INSERT INTO days VALUES (1, 3), (9, 4);
CREATE TABLE spare (LIKE days);
CREATE TABLE parent (LIKE days); CREATE TABLE child () INHERITS (parent); INSERT INTO child VALUES (1, 16);
CREATE TYPE state AS ENUM ('open', 'shut');
CREATE FUNCTION scaled(int) RETURNS int LANGUAGE sql AS 'SELECT $1';
CREATE TABLE valves AS SELECT 'open'::state AS state, 8 AS n;
ALTER TABLE valves ENABLE ROW LEVEL SECURITY; CREATE POLICY shown ON valves USING (true);
CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int, initcond = 0);
CREATE OPERATOR === (function = int4eq, leftarg = int, rightarg = int);
CREATE TABLE staged AS SELECT 5 AS day, 8 AS n"""
SWAP = "ALTER TABLE staged RENAME TO aside; ALTER TABLE spare RENAME TO staged"
WAITS = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"
NEW_PARTITION = "CREATE TABLE fifth PARTITION OF days FOR VALUES FROM (5) TO (6)"


def answer_after(start_lab, commands, query, keep_old_rows=True, tables=TABLES):
    """Of a report that began before the commands, or "fails"."""
    h, mirror = start(start_lab, tables)
    h.primary.sql("VACUUM")  # So that the commands prune no catalog, which would end the report by chance.
    h.sync(PATIENCE)
    with contextlib.closing(h.primary.connect()) as keeper, contextlib.closing(mirror.connect()) as report:
        if keep_old_rows:
            keeper.execute(f"{BEGIN}; SELECT 1")
        report.execute(f"{BEGIN}; SELECT 1")
        for command in commands:
            h.primary.sql(command)
        h.sync(PATIENCE)
        try:
            return report.execute(query).fetchone()[0]
        except psycopg.OperationalError:
            return "fails"


@pytest.mark.parametrize(
    "change",
    [
        pytest.param(
            "CREATE OR REPLACE FUNCTION scaled(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 10';"
            "UPDATE valves SET n = 1",
            id="function",
        ),
        pytest.param(
            "ALTER TYPE state RENAME VALUE 'open' TO 'old'; ALTER TYPE state RENAME VALUE 'shut' TO 'open';"
            "UPDATE valves SET state = 'open'",
            id="type",
        ),
        pytest.param("ALTER POLICY shown ON valves USING (n > 8); UPDATE valves SET n = 9", id="policy"),
        pytest.param("UPDATE valves SET n = 9", id="rows only"),
    ],
)
def test_a_report_has_the_definitions_of_its_snapshot_or_fails(start_lab, change):
    answer = answer_after(start_lab, [change], "SELECT sum(scaled(n)) FROM valves WHERE state = 'open'")
    promise(answer in (8, "fails"), f"{answer} for 8")


@pytest.mark.parametrize(
    "commands",
    [
        pytest.param([SWAP, "VACUUM FULL pg_class"], id="rebuilt"),
        pytest.param([SWAP], id="not"),
    ],
)
def test_a_swap_of_names_is_noticed_though_the_catalog_is_rebuilt(start_lab, commands):
    answer = answer_after(start_lab, commands, "SELECT sum(n) FROM staged", keep_old_rows=False)
    promise(answer in (8, "fails"), f"{answer} for 8")


@pytest.mark.parametrize(
    "commands, query, expected",
    [
        pytest.param(["DROP TABLE child"], "SELECT count(*) FROM ONLY parent", 0, id="only the parent"),
        pytest.param(
            ["UPDATE rest SET n = 5", NEW_PARTITION], "SELECT sum(n) FROM days", 7, id="row updated"
        ),
    ],
)
def test_a_report_whose_rows_are_where_they_were_does_not_fail(start_lab, commands, query, expected):
    answer = answer_after(start_lab, commands, query)
    promise(answer == expected, f"{answer} for {expected}")


@pytest.mark.parametrize(
    "migration, table, expected",
    [
        pytest.param(
            "INSERT INTO spare TABLE rest; DELETE FROM rest;"
            "ALTER TABLE days ATTACH PARTITION spare FOR VALUES FROM (9) TO (10)",
            "days",
            7,
            id="attached",
        ),
        pytest.param(
            "ALTER TABLE child NO INHERIT parent; INSERT INTO parent TABLE child",
            "parent",
            16,
            id="disinherited",
        ),
        pytest.param("INSERT INTO parent TABLE child; DROP TABLE child", "parent", 16, id="dropped"),
    ],
)
def test_a_query_that_waits_for_a_migration_has_each_row_once_or_fails(start_lab, migration, table, expected):
    """The total is the same before and after the migration's one commit."""
    h, mirror = start(start_lab, TABLES)
    with ThreadPoolExecutor() as pool, contextlib.closing(mirror.connect()) as reader:
        with h.primary.connect() as plant:
            plant.execute(f"BEGIN; {migration}")
            h.primary.sql("SELECT pg_logical_emit_message(true, 'test', '')")
            h.sync(PATIENCE)
            query = pool.submit(count, reader, f"SELECT sum(n) FROM {table}")
            wait_for(lambda: query.done() or mirror.value(WAITS), "the query to wait for a lock", PATIENCE)
            plant.execute("COMMIT")
        answer = query.result()
    promise(answer in (expected, None), f"{answer} for {expected}")


@pytest.mark.parametrize(
    "change",
    [
        "CREATE OR REPLACE AGGREGATE total(int) (sfunc = int4pl, stype = int, initcond = 100)",
        "DROP OPERATOR === (int, int);"
        "CREATE OPERATOR === (function = int4ne, leftarg = int, rightarg = int)",
    ],
    ids=["aggregate", "operator"],
)
def test_a_report_has_the_operators_and_aggregates_of_its_snapshot_or_fails(start_lab, change):
    commands = [f"{change}; UPDATE valves SET n = 1"]
    answer = answer_after(start_lab, commands, "SELECT total(n) FROM valves WHERE n === 8")
    promise(answer in (8, "fails"), f"{answer} for 8")


def test_a_report_has_a_cast_that_is_dropped_since_or_fails(start_lab):
    cast = """
    CREATE FUNCTION said(state) RETURNS text RETURN 'on'; CREATE CAST (state AS text) WITH FUNCTION said"""
    commands = ["DROP CAST (state AS text); UPDATE valves SET n = 1"]
    answer = answer_after(
        start_lab, commands, "SELECT state::text || n FROM valves", tables=f"{TABLES}; {cast}"
    )
    promise(answer in ("on8", "fails"), f"{answer} for on8")


def test_a_finished_plan_has_a_partition_that_is_attached_before_it_runs(start_lab):
    """Up to version 17, a function in SQL plans all its statements before it runs the first."""
    sums = """
    DROP TABLE rest;
    CREATE FUNCTION summed() RETURNS bigint LANGUAGE sql
    AS 'SELECT pg_advisory_xact_lock(2); SELECT coalesce(sum(n), 0) FROM days'"""
    h, mirror = start(start_lab, f"{TABLES}; {sums}")
    with ThreadPoolExecutor() as pool, contextlib.closing(mirror.connect()) as reader:
        with contextlib.closing(mirror.connect()) as holder, h.primary.connect() as keeper:
            keeper.execute(f"{BEGIN}; SELECT 1")
            holder.execute("SELECT pg_advisory_lock(2)")
            query = pool.submit(count, reader, "SELECT summed()")
            wait_for(lambda: mirror.value(WAITS), "the function to wait", PATIENCE)
            h.primary.sql(
                "INSERT INTO spare VALUES (5, 3); DELETE FROM first;"
                "ALTER TABLE days ATTACH PARTITION spare FOR VALUES FROM (5) TO (6)"
            )
            h.sync(PATIENCE)
            holder.execute("SELECT pg_advisory_unlock(2)")
            answer = query.result()
    promise(answer in (3, None), f"{answer} for 3")
