"""What a statement's check of its snapshot's catalogs misses, and where it fails a statement for nothing."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from test_readers_the_guard_misses import BEGIN, count, start
from verdict import open_bug, promise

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
CREATE TABLE staged AS SELECT 5 AS day, 8 AS n"""
SWAP = "ALTER TABLE staged RENAME TO aside; ALTER TABLE spare RENAME TO staged"
NEW_PARTITION = "CREATE TABLE fifth PARTITION OF days FOR VALUES FROM (5) TO (6)"

NEWEST = open_bug("functions, types and policies count as they are now", race=True)
REBUILT = open_bug("a rebuilt catalog has no trace of the older names", race=True)
PLANNED = open_bug("a plan lists the children before it waits for their locks", race=True)
NEEDLESS = open_bug("the check does not look at what the statement reads", race=True)


def answer_after(start_lab, commands, query, keep_old_rows=True):
    """Of a report that began before the commands, or "fails"."""
    h, mirror = start(start_lab, TABLES)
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
            marks=NEWEST,
            id="function",
        ),
        pytest.param(
            "ALTER TYPE state RENAME VALUE 'open' TO 'old'; ALTER TYPE state RENAME VALUE 'shut' TO 'open';"
            "UPDATE valves SET state = 'open'",
            marks=NEWEST,
            id="type",
        ),
        pytest.param(
            "ALTER POLICY shown ON valves USING (n > 8); UPDATE valves SET n = 9", marks=NEWEST, id="policy"
        ),
        pytest.param("UPDATE valves SET n = 9", id="rows only"),
    ],
)
def test_a_report_has_the_definitions_of_its_snapshot_or_fails(start_lab, change):
    answer = answer_after(start_lab, [change], "SELECT sum(scaled(n)) FROM valves WHERE state = 'open'")
    promise(answer in (8, "fails"), f"{answer} for 8")


@pytest.mark.parametrize(
    "commands",
    [
        pytest.param([SWAP, "VACUUM FULL pg_class"], marks=REBUILT, id="rebuilt"),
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
@NEEDLESS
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
            marks=PLANNED,
            id="attached",
        ),
        pytest.param(
            "ALTER TABLE child NO INHERIT parent; INSERT INTO parent TABLE child",
            "parent",
            16,
            marks=PLANNED,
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
            waits = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"
            wait_for(lambda: query.done() or mirror.value(waits), "the query to wait for a lock", PATIENCE)
            plant.execute("COMMIT")
        answer = query.result()
    promise(answer in (expected, None), f"{answer} for {expected}")
