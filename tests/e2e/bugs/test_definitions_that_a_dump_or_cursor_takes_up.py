"""The plant renames a label or replaces a function while a dump or a cursor is part-way through its rows."""

import subprocess
from collections import Counter
from contextlib import closing
from pathlib import Path

import pytest
from test_readers_the_guard_misses import BEGIN, count, start
from verdict import open_bug, promise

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
    AS 'BEGIN RETURN QUERY TABLE valves; END'"""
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
    "between",
    [
        pytest.param(
            "SELECT priced(n) FROM valves",
            marks=open_bug("the function's stored plan has inlined the newer helper", race=True),
            id="called",
        ),
        pytest.param("SELECT 1", id="not called"),
    ],
)
def test_a_cursor_keeps_a_function_that_a_later_statement_calls_too_or_fails(h, between):
    with closing(h.mirrors[0].connect()) as reader:
        reader.execute("BEGIN; DECLARE c CURSOR FOR SELECT priced(n) FROM valves; FETCH c")
        h.primary.sql(f"{SCALED(10)}; UPDATE valves SET n = 2")
        h.sync(PATIENCE)
        answer = count(reader, between) and count(reader, "FETCH c")
    promise(answer in (1, None), f"{answer} for 1, which is 20 after the change")


@pytest.mark.long
@open_bug("only the columns of a running query's tables are checked", race=True)
@pytest.mark.parametrize(
    "declare",
    [
        pytest.param("DECLARE c CURSOR WITH HOLD FOR SELECT state FROM valves", id="held"),
        pytest.param("BEGIN; DECLARE c CURSOR FOR SELECT state FROM all_valves()", id="function"),
    ],
)
def test_a_cursor_that_reads_no_table_keeps_its_labels_or_fails(h, declare):
    with closing(h.mirrors[0].connect()) as reader:
        reader.execute(declare)
        reader.execute("FETCH c")
        h.primary.sql(RENAME)
        h.sync(PATIENCE)
        label = count(reader, "FETCH c")
    promise(label in ("open", None), f"{label} for open")
