"""The plant renames a label or replaces a function while a dump or a cursor is part-way through its rows."""

import subprocess
from collections import Counter
from contextlib import closing
from pathlib import Path

import pytest
from test_readers_the_guard_misses import BEGIN, count, start
from verdict import promise

PATIENCE = 120
SCALED = (
    "CREATE OR REPLACE FUNCTION scaled(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * {}'".format
)
TABLES = f"""
CREATE TYPE state AS ENUM ('open', 'shut');
CREATE TABLE valves AS SELECT 1 AS n, 'open'::state AS state FROM generate_series(1, 4);
CREATE TABLE waves (state state, wave text); ALTER TABLE waves ALTER wave SET STORAGE EXTERNAL;
{SCALED(1)};
CREATE FUNCTION priced(n int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN scaled(n); END';
CREATE FUNCTION all_valves() RETURNS SETOF valves STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN QUERY TABLE valves; END';
CREATE FUNCTION opened() RETURNS refcursor LANGUAGE plpgsql
    AS 'DECLARE c refcursor := ''c''; BEGIN OPEN c FOR SELECT state FROM all_valves(); RETURN c; END'"""
RENAME = "ALTER TYPE state RENAME VALUE 'open' TO 'ajar'"
HARMLESS = "ALTER TYPE state ADD VALUE 'stuck'"


@pytest.fixture
def h(start_lab):
    """The plant prunes no catalog, which would end a query by chance."""
    historian, _ = start(start_lab, TABLES)
    with closing(historian.primary.connect()) as keeper:
        keeper.execute(f"{BEGIN}; SELECT 1")
        historian.sync(PATIENCE)
        yield historian


@pytest.mark.long
@pytest.mark.parametrize("change", [RENAME, HARMLESS], ids=["rename", "harmless"])
def test_a_dump_has_one_version_of_a_label_or_fails(h, change):
    """The table is the last of the dump, so no later COPY fails in its place."""
    h.primary.sql("INSERT INTO waves SELECT 'open', repeat('x', 4000) FROM generate_series(1, 12000)")
    h.sync(PATIENCE)
    command = [Path(h.primary.bin_dir, "pg_dump"), h.mirrors[0].dsn]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dump:
        labels = (line[:4] for line in dump.stdout if "\txxx" in line)
        seen = Counter([next(labels)])
        h.primary.sql(change)
        h.sync(PATIENCE)
        seen.update(labels)
    failed = dump.returncode != 0
    promise((seen == {"open": 12000} and not failed) or (failed and change == RENAME), str(seen))


@pytest.mark.long
@pytest.mark.parametrize(
    "between", ["SELECT priced(n) FROM valves", "SELECT 1"], ids=["called", "not called"]
)
def test_a_cursor_keeps_a_function_that_a_later_statement_calls_too_or_fails(h, between):
    with closing(h.mirrors[0].connect()) as reader:
        reader.execute("BEGIN; DECLARE c CURSOR FOR SELECT priced(n) FROM valves; FETCH c")
        h.primary.sql(f"{SCALED(10)}; UPDATE valves SET n = 2")
        h.sync(PATIENCE)
        answer = count(reader, between) and count(reader, "FETCH c")
    promise(answer in (1, None), f"{answer} for 1, which is 20 after the change")


@pytest.mark.long
def test_a_cursor_outlasts_later_statements_that_call_newer_functions(h):
    """Its own helper is replaced with the same words. The others are more than a session keeps track of."""
    others = [f"other{n}" for n in range(70)]
    with closing(h.mirrors[0].connect()) as reader:
        reader.execute("BEGIN; DECLARE c CURSOR FOR SELECT priced(n) FROM valves; FETCH c")
        h.primary.sql(f"{SCALED(1)}; UPDATE valves SET n = 2")
        for name in others:
            h.primary.sql(SCALED(10).replace("scaled", name))
        h.sync(PATIENCE)
        for called in ([], others[:1], others):
            total = " + ".join(f"{name}(n)" for name in ["priced", *called])
            assert count(reader, f"SELECT {total} FROM valves") == 2 + 20 * len(called)
            assert count(reader, "FETCH c") == 1


HELD = "DECLARE c CURSOR WITH HOLD FOR SELECT {} FROM valves".format
OF_FUNCTION = "BEGIN; DECLARE c CURSOR FOR SELECT {} FROM all_valves()".format
# How each is opened, and what its rows are.
CURSORS = {
    f"{HELD('state')}; FETCH c": "open",
    HELD("state"): "open",
    HELD("ARRAY[valves]"): '{"(1,open)"}',
    f"{HELD('ROW(state)')}; FETCH c": "(open)",
    f"{OF_FUNCTION('state')}; FETCH c": "open",
    "BEGIN; SELECT opened(); FETCH c": "open",
}
SWAP = f"{RENAME}; ALTER TYPE state RENAME VALUE 'shut' TO 'open'"


def fetched(reader, binary=False):
    return reader.execute("FETCH c", binary=binary).pgresult.get_value(0, 0).decode()


@pytest.mark.long
@pytest.mark.parametrize("change", [SWAP, HARMLESS], ids=["rename", "harmless"])
def test_a_cursor_that_reads_no_table_keeps_its_labels(h, cleanup, change):
    readers = {declare: cleanup.enter_context(closing(h.mirrors[0].connect())) for declare in CURSORS}
    for declare, reader in readers.items():
        reader.execute(declare)
    h.primary.sql(change)
    h.sync(PATIENCE)
    for declare, reader in readers.items():
        rows = {fetched(reader)}
        assert count(reader, "SELECT state FROM valves") == ("ajar" if change == SWAP else "open")
        rows.add(fetched(reader, binary=CURSORS[declare] == "open"))
        promise(rows == {CURSORS[declare]}, f"{rows} from {declare}")
        reader.execute(f"CLOSE c; {HELD('state')}")
        assert fetched(reader) == ("ajar" if change == SWAP else "open")


@pytest.mark.long
@pytest.mark.parametrize("change", [RENAME, HARMLESS], ids=["rename", "harmless"])
def test_a_cursor_that_casts_a_functions_labels_keeps_them_or_fails(h, change):
    with closing(h.mirrors[0].connect()) as reader:
        reader.execute(f"{OF_FUNCTION('state::text')}; FETCH c")
        h.primary.sql(change)
        h.sync(PATIENCE)
        label = count(reader, "FETCH c")
    promise(label == "open" or (label is None and change == RENAME), f"{label} for open")
