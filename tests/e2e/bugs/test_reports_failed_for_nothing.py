"""A transaction fails on a mirror, though the manual says that it goes on."""

import psycopg
import pytest
from files_tools import settle
from small_labs import FOR_PLANT, FOR_READERS, bring_up
from steps import add_readings, filler, restart_cleanly
from story import commit
from verdict import open_bug, promise

from lab.plant import PATIENCE

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
TABLES = """
CREATE TABLE parts (id int, value int) PARTITION BY RANGE (id);
CREATE TABLE part_1 PARTITION OF parts FOR VALUES FROM (0) TO (100);
INSERT INTO parts SELECT n, n FROM generate_series(0, 99) n;
CREATE TABLE part_2 AS SELECT n AS id, n AS value FROM generate_series(100, 199) n;
CREATE TABLE tags AS SELECT ('tag' || n)::varchar(20) AS name FROM generate_series(1, 100) n;
CREATE INDEX ON parts (value);
CREATE INDEX ON tags (lower(name))
"""


def promise_100_rows(report, source):
    try:
        (got,) = report.execute(f"SELECT count(*) FROM {source}").fetchone()
    except psycopg.OperationalError as error:
        got = f"{error.sqlstate}: {error}"
    promise(got == 100, got)


@open_bug("a commit that builds an index fails older snapshots on all of its tables")
@pytest.mark.parametrize(
    "change, source",
    [
        ("parts ATTACH PARTITION part_2 FOR VALUES FROM (100) TO (200)", "parts WHERE id < 100"),
        ("tags ALTER name TYPE varchar(40)", "tags"),
    ],
    ids=["attach", "widen"],
)
def test_a_report_outlasts_a_command_that_builds_an_index_on_the_way(new_lab, change, source):
    lab = new_lab(FOR_READERS, primary_settings={"autovacuum": "off"})
    h = lab.historian
    h.primary.sql(TABLES)
    bring_up(lab)
    with h.mirrors[0].connect() as report:
        report.execute(BEGIN)
        commit(h)
        h.primary.sql(f"ALTER TABLE {change}")
        h.sync(PATIENCE)
        promise_100_rows(report, source)


@open_bug("a start at a stand-in has not seen the command's first records")
def test_a_report_outlasts_a_reindex_during_which_the_mirror_restarted(new_lab):
    lab = new_lab(FOR_PLANT, initdb_args=["--wal-segsize=1"])
    h, mirror = lab.historian, lab.historian.mirrors[0]
    add_readings(h)
    bring_up(lab)
    settle(h)
    with h.primary.connect() as admin:
        admin.execute("BEGIN; REINDEX TABLE readings")
        filler(h, 3)
        h.sync(PATIENCE)
        restart_cleanly(mirror)
        with mirror.connect() as report:
            report.execute(BEGIN)
            admin.execute("COMMIT")
            h.sync(PATIENCE)
            promise_100_rows(report, "readings")
