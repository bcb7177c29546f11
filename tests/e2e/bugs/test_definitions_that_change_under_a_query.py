"""The plant changes a function or a label while a query waits or runs, or changes what a name means."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from test_readers_the_guard_misses import BEGIN, count, start
from verdict import open_bug, promise

from lab import wait_for

PATIENCE = 120
PRICED = """CREATE OR REPLACE FUNCTION priced(n int) RETURNS int STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN n * (SELECT rate FROM tariff) * {}; END'""".format
SCALED = "CREATE OR REPLACE FUNCTION scaled(int) RETURNS int LANGUAGE sql AS 'SELECT $1 / {}'".format
TABLES = f"""
CREATE TYPE state AS ENUM ('open', 'shut');
CREATE TABLE valves AS SELECT id, 1 AS n, 'open'::state AS state FROM generate_series(1, 4) id;
CREATE TABLE tariff AS SELECT 1 AS rate;
CREATE TABLE days (day int, n int) PARTITION BY LIST (day);
CREATE TABLE first PARTITION OF days FOR VALUES IN (1);
CREATE TABLE second PARTITION OF days FOR VALUES IN (2);
INSERT INTO days VALUES (1, 3), (2, 4); ANALYZE days;
{PRICED(1)}; {SCALED(1)};
CREATE FUNCTION scaled(bigint) RETURNS int LANGUAGE sql AS 'SELECT $1::int * 10';
CREATE FUNCTION latest() RETURNS int STABLE LANGUAGE sql AS 'SELECT max(day) FROM days';
CREATE FUNCTION report() RETURNS bigint LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT sum(scaled(n)) FROM days); END';
CREATE SCHEMA api; CREATE FUNCTION api.kwh(int) RETURNS int LANGUAGE sql AS 'SELECT $1';
CREATE SCHEMA next; CREATE FUNCTION next.kwh(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 10';
GRANT USAGE ON SCHEMA api, next TO reader"""
UPDATE = "UPDATE valves SET n = 2"
RELOAD = "TRUNCATE first, second; INSERT INTO days VALUES (1, 30), (2, 40)"
WAITS = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"

UNDER_WAY = open_bug("definitions are checked as a query starts, but it hears of later changes", race=True)


@pytest.fixture
def sides(start_lab):
    """The historian and a reader. The plant prunes no catalog, which would end a query by chance."""
    h, mirror = start(start_lab, TABLES)
    with closing(h.primary.connect()) as keeper:
        keeper.execute(f"{BEGIN}; SELECT 1")
        h.sync(PATIENCE)
        with closing(mirror.connect()) as reader:
            yield h, reader


def wait_until_blocked(h, query):
    wait_for(lambda: query.done() or h.mirrors[0].value(WAITS), "the query to wait for a lock", PATIENCE)


def answer_behind(h, reader, migration, sql):
    """Of a query that waits for the migration's locks, or None if it fails."""
    with ThreadPoolExecutor() as pool:
        with h.primary.connect() as plant:
            plant.execute(f"BEGIN; {migration}")
            h.primary.sql("SELECT pg_logical_emit_message(true, 'test', '')")
            h.sync(PATIENCE)
            query = pool.submit(count, reader, sql)
            wait_until_blocked(h, query)
            plant.execute("COMMIT")
        return query.result()


@UNDER_WAY
def test_a_running_query_has_one_version_of_a_function_or_fails(sides):
    h, reader = sides
    sql = """SELECT sum(priced(n)) FROM valves
        WHERE CASE WHEN id = 2 THEN pg_advisory_xact_lock(2)::text = '' ELSE true END"""
    with ThreadPoolExecutor() as pool:
        with closing(h.mirrors[0].connect()) as holder:
            holder.execute("SELECT pg_advisory_lock(2)")
            query = pool.submit(count, reader, sql)
            wait_until_blocked(h, query)
            h.primary.sql(PRICED(10))
            h.sync(PATIENCE)
        answer = query.result()
    promise(answer in (4, None), f"{answer} for 4, which is 40 with the new function")


@pytest.mark.parametrize(
    "change",
    [
        pytest.param(PRICED(10), marks=UNDER_WAY, id="function"),
        pytest.param("ALTER TYPE state RENAME VALUE 'open' TO 'ajar'", marks=UNDER_WAY, id="label"),
        pytest.param("SELECT", id="rows only"),
    ],
)
def test_a_cursor_keeps_its_definitions_or_fails(sides, change):
    h, reader = sides
    reader.execute("BEGIN; DECLARE c CURSOR FOR SELECT concat(state, priced(n)) FROM valves; FETCH c")
    h.primary.sql(f"{change}; {UPDATE}")
    h.sync(PATIENCE)
    row = count(reader, "FETCH c")
    promise(row in ("open1", None), f"{row} for open1")


@open_bug("a plan is made again only for other children, so it keeps an inlined function", race=True)
def test_a_query_that_waits_for_a_partition_has_the_function_that_goes_with_its_rows(sides):
    """The total is the same before and after the migration's one commit."""
    answer = answer_behind(*sides, f"{RELOAD}; {SCALED(10)}", "SELECT sum(scaled(n)) FROM days")
    promise(answer in (7, None), f"{answer} for 7")


@pytest.mark.parametrize(
    "change, call",
    [
        pytest.param(
            "ALTER SCHEMA api RENAME TO past; ALTER SCHEMA next RENAME TO api", "api.kwh", id="schema"
        ),
        pytest.param("DROP FUNCTION scaled(int)", "scaled", id="overload"),
    ],
)
@open_bug("a function whose own row is old passes, though the name meant another", race=True)
def test_a_report_calls_the_function_that_its_snapshot_names_or_fails(sides, change, call):
    h, reader = sides
    reader.execute(f"{BEGIN}; SELECT 1")
    h.primary.sql(f"{change}; {UPDATE}")
    h.sync(PATIENCE)
    answer = count(reader, f"SELECT sum({call}(n)) FROM valves")
    promise(answer in (4, None), f"{answer} for 4, which is 80 after the change")


@pytest.mark.parametrize(
    "migration, sql, expected",
    [
        pytest.param("DROP TABLE first", "SELECT sum(n) FROM days WHERE day = latest()", 4, id="estimate"),
        pytest.param(f"LOCK days; {RELOAD}; {SCALED(10)}", "SELECT report()", 7, id="volatile"),
    ],
)
@open_bug("the planner's work is checked against a snapshot that the query will not run under", race=True)
def test_a_query_under_read_committed_answers_once_a_migration_has_ended(sides, migration, sql, expected):
    answer = answer_behind(*sides, migration, sql)
    promise(answer == expected, f"{answer} for {expected}")
