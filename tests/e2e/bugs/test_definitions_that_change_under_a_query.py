"""The plant changes a function or a label while a query waits or runs, or changes what a name means."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from test_deposed_primary import bin_dir_of
from test_readers_the_guard_misses import BEGIN, count, start
from verdict import open_bug, promise

from lab import wait_for

PATIENCE = 120
PRICED = """CREATE OR REPLACE FUNCTION priced(n int) RETURNS int STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN n * (SELECT rate FROM tariff) * {}; END'""".format
SCALED = "CREATE OR REPLACE FUNCTION scaled(int) RETURNS int LANGUAGE sql AS 'SELECT $1 / {}'".format
RATED = """CREATE OR REPLACE FUNCTION rated(int) RETURNS int STABLE LANGUAGE sql
    AS 'SELECT $1 * rate * {} FROM tariff'""".format
PATIENT = """DECLARE n int; BEGIN PERFORM pg_advisory_xact_lock(2);
    BEGIN n := wrapped(0) / 0; EXCEPTION WHEN division_by_zero THEN NULL; END;
    n := scaled(70); PERFORM scaled(v.n) FROM valves v;"""
TABLES = f"""
CREATE TYPE state AS ENUM ('open', 'shut');
CREATE TABLE valves AS SELECT id, 1 AS n, 'open'::state AS state FROM generate_series(1, 4) id;
CREATE TABLE tariff AS SELECT 1 AS rate;
CREATE TABLE days (day int, n int) PARTITION BY LIST (day);
CREATE TABLE first PARTITION OF days FOR VALUES IN (1);
CREATE TABLE second PARTITION OF days FOR VALUES IN (2);
INSERT INTO days VALUES (1, 3), (2, 4); ANALYZE days;
{PRICED(1)}; {SCALED(1)}; {RATED(1)};
CREATE FUNCTION wrapped(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN scaled(n); END';
CREATE FUNCTION outers(n int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN wrapped(n); END';
CREATE FUNCTION outerv(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN wrapped(n); END';
CREATE FUNCTION rising(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + $2';
CREATE AGGREGATE rise(int) (sfunc = rising, stype = int, initcond = 0, finalfunc = wrapped);
CREATE FUNCTION steady() RETURNS bigint STABLE LANGUAGE plpgsql
    AS 'BEGIN PERFORM pg_advisory_xact_lock(2); RETURN (SELECT sum(scaled(n)) FROM valves); END';
CREATE FUNCTION patient() RETURNS int LANGUAGE plpgsql AS '{PATIENT} RETURN n; END';
CREATE PROCEDURE patiently(INOUT n int) LANGUAGE plpgsql AS '{PATIENT.replace("n int;", "")} END';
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
RENAME = "ALTER TYPE state RENAME VALUE 'open' TO 'ajar'"


@pytest.fixture
def sides(start_lab, request):
    """The historian and a reader. The plant prunes no catalog, which would end a query by chance."""
    options = {"pg_bin": bin_dir_of(18)} if request.node.name.endswith(("[window]", "on_18")) else {}
    h, mirror = start(start_lab, TABLES, **options)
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


def answer_across(h, reader, change, sql):
    """Of a statement that takes advisory lock 2, and gets it after the change. None if it fails."""
    with ThreadPoolExecutor() as pool:
        with closing(h.mirrors[0].connect()) as holder:
            holder.execute("SELECT pg_advisory_lock(2)")
            query = pool.submit(count, reader, sql)
            wait_until_blocked(h, query)
            h.primary.sql(change)
            h.sync(PATIENCE)
        return query.result()


PAUSING = "FROM valves WHERE CASE WHEN id = 2 THEN pg_advisory_xact_lock(2)::text = '' ELSE true END"


@pytest.mark.parametrize(
    "change, sql",
    [
        pytest.param(PRICED(10), f"SELECT sum(priced(n)) {PAUSING}", id="function"),
        pytest.param(RATED(10), f"SELECT sum(rated(n) * priced(1)) {PAUSING}", id="in SQL"),
        pytest.param(SCALED(10), f"SELECT sum(wrapped(n) * priced(1)) {PAUSING}", id="helper"),
        pytest.param(SCALED(10), f"SELECT sum(outers(n) * priced(1)) {PAUSING}", id="nested in stable"),
        pytest.param(
            SCALED(10),
            f"SELECT sum(outerv(n) * priced(1)) {PAUSING}",
            id="nested in volatile",
            marks=open_bug("the inner statement has a new snapshot", race=True),
        ),
        pytest.param(
            "CREATE OR REPLACE FUNCTION rising(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + $2 * 10'",
            f"SELECT max(x) FROM (SELECT rise(priced(n)) OVER (ROWS UNBOUNDED PRECEDING) x {PAUSING}) s",
            id="window",
        ),
        pytest.param(f"{SCALED(10)}; {UPDATE}", "SELECT steady()", id="stable"),
        pytest.param(RENAME, f"SELECT sum(priced(n) * (state::text = 'open')::int) {PAUSING}", id="label"),
    ],
)
def test_a_running_query_has_one_version_of_a_definition_or_fails(sides, change, sql):
    answer = answer_across(*sides, change, sql)
    promise(answer in (4, None), f"{answer} for 4")


def test_a_compiled_query_has_one_version_of_a_function_or_fails_on_18(sides):
    h, reader = sides
    if not reader.execute("SELECT pg_jit_available()").fetchone()[0]:
        pytest.skip("this PostgreSQL has no JIT")
    reader.execute("SET jit_above_cost = 0")
    sql = f"SELECT sum(rated(n) * priced(1)) {PAUSING}"
    assert answer_across(h, reader, f"{RATED(1)}; {UPDATE}; UPDATE valves SET n = 1", sql) == 4
    answer = answer_across(h, reader, RATED(10), sql)
    promise(answer in (4, None), f"{answer} for 4")


def test_a_running_query_outlasts_changes_that_leave_its_answer(sides):
    change = f"{PRICED(1)}; {RATED(1)}; {SCALED(10)}; {RENAME}; {UPDATE}; ANALYZE"
    assert answer_across(*sides, change, f"SELECT sum(priced(n) * rated(n)) {PAUSING}") == 4


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param("SELECT patient()", id="function"),
        pytest.param("CALL patiently(0)", id="procedure"),
        pytest.param(f"SELECT 7; DO '{PATIENT} ASSERT n = 7; END'", id="block"),
    ],
)
def test_each_statement_of_volatile_code_has_the_newest_helper(sides, sql):
    assert answer_across(*sides, SCALED(10), sql) == 7


@pytest.mark.parametrize("begin", ["BEGIN", BEGIN])
@pytest.mark.parametrize(
    "change, fails",
    [
        pytest.param(PRICED(10), True, id="function"),
        pytest.param(RENAME, True, id="label"),
        pytest.param(f"{PRICED(1)}; ALTER TYPE state ADD VALUE 'stuck'", False, id="harmless"),
    ],
)
def test_a_cursor_keeps_its_definitions_or_fails(sides, begin, change, fails):
    h, reader = sides
    reader.execute(f"{begin}; DECLARE c CURSOR FOR SELECT concat(state, priced(n)) FROM valves; FETCH c")
    h.primary.sql(f"{change}; {UPDATE}")
    h.sync(PATIENCE)
    row = count(reader, "FETCH c")
    promise(row == "open1" or (fails and row is None), f"{row} for open1")


def test_a_query_that_waits_for_a_partition_has_the_function_that_goes_with_its_rows(sides):
    """The total is the same before and after each migration's one commit."""
    h, reader = sides
    answer = answer_behind(h, reader, f"{RELOAD}; {SCALED(10)}", "SELECT sum(scaled(n)) FROM days")
    promise(answer == 7, f"{answer} for 7")
    migration = f"{RELOAD.replace('0)', '00)')}; {SCALED(100)}; DROP FUNCTION api.kwh"
    assert answer_behind(h, reader, migration, "SELECT sum(api.kwh(scaled(n))) FROM days") is None


@pytest.mark.parametrize(
    "change, call",
    [
        pytest.param(
            "ALTER SCHEMA api RENAME TO past; ALTER SCHEMA next RENAME TO api", "api.kwh", id="schema"
        ),
        pytest.param("DROP FUNCTION scaled(int)", "scaled", id="overload"),
    ],
)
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
        pytest.param(
            "DROP TABLE first",
            "SELECT sum(n) FROM days WHERE day = latest()",
            4,
            marks=open_bug("an estimate is held to a snapshot that the query will not run under", race=True),
            id="estimate",
        ),
        pytest.param(f"LOCK days; {RELOAD}; {SCALED(10)}", "SELECT report()", 7, id="volatile"),
    ],
)
def test_a_query_under_read_committed_answers_once_a_migration_has_ended(sides, migration, sql, expected):
    answer = answer_behind(*sides, migration, sql)
    promise(answer == expected, f"{answer} for {expected}")
