"""The plant puts a view earlier in the search path while a cursor is part-way through its rows."""

from contextlib import closing

import pytest
from test_readers_the_guard_misses import BEGIN, count, start
from verdict import open_bug, promise

PATIENCE = 120
TABLES = """
CREATE TABLE valves AS SELECT 1 AS n FROM generate_series(1, 4);
CREATE SCHEMA site; CREATE VIEW factors AS SELECT 1 AS factor;
CREATE FUNCTION scaled(n int) RETURNS int STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN n * (SELECT factor FROM factors); END';
CREATE FUNCTION replaced(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 1'"""
CHANGE = """
CREATE VIEW site.factors AS SELECT 10 AS factor;
CREATE OR REPLACE FUNCTION replaced(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION unrelated(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'"""


@pytest.mark.long
@pytest.mark.parametrize(
    "between",
    [
        pytest.param("SELECT unrelated(n) FROM valves", id="called"),
        pytest.param(
            "SELECT replaced(n) FROM valves",
            marks=open_bug("a call of a replaced function has all stored plans parsed again", race=True),
            id="replaced",
        ),
        pytest.param("SELECT n FROM valves", id="not called"),
    ],
)
def test_a_cursor_keeps_its_names_when_its_session_calls_a_new_function_or_fails(start_lab, between):
    h, mirror = start(start_lab, TABLES)
    with closing(h.primary.connect()) as keeper, closing(mirror.connect()) as reader:
        keeper.execute(f"{BEGIN}; SELECT 1")  # The plant prunes no catalog.
        reader.execute("SET search_path = site, public")
        reader.execute("BEGIN; DECLARE c CURSOR FOR SELECT scaled(n) FROM valves")
        assert count(reader, "FETCH c") == 1
        h.primary.sql(CHANGE)
        h.sync(PATIENCE)
        assert count(reader, between) == 1
        row = count(reader, "FETCH c")
    promise(row in (1, None), f"{row} for 1")
