"""A report that is older than a drop keeps that table's rows or fails, however it reaches them."""

import contextlib

import pytest
from test_readers_the_guard_misses import BEGIN, count, start
from verdict import promise

INHERITED = """
CREATE TABLE readings (day int);
CREATE TABLE first () INHERITS (readings);
INSERT INTO first SELECT generate_series(1, 100)"""
PLAIN = "CREATE TABLE readings AS SELECT generate_series(1, 100) AS day"
DROP = "DROP TABLE readings"


@pytest.mark.parametrize(
    "tables, commands",
    [
        pytest.param(INHERITED, ["DROP TABLE first"], id="child dropped"),
        pytest.param(INHERITED, ["TRUNCATE first"], id="child truncated"),
        pytest.param(PLAIN, [DROP, PLAIN], id="replaced in two commits"),
        pytest.param(PLAIN, [f"{DROP}; {PLAIN}"], id="replaced in one"),
    ],
)
def test_a_report_keeps_the_rows_of_a_dropped_table_or_fails(start_lab, tables, commands):
    h, mirror = start(start_lab, f"CREATE TABLE other (n int); {tables}")
    with contextlib.closing(mirror.connect()) as report:
        report.execute(f"{BEGIN}; SELECT FROM other")
        for command in commands:
            h.primary.sql(command)
        h.sync(120)
        rows = count(report, "SELECT count(*) FROM readings")
    promise(rows in (100, None), f"{rows} rows for 100")
