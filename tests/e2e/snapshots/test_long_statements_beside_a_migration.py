"""New operators that a report does not use neither fail it nor slow it."""

import contextlib

import psutil
import pytest
from test_catalogs_newer_than_the_snapshot import PATIENCE, answer_after
from test_readers_the_guard_misses import BEGIN, start
from verdict import promise

pytestmark = pytest.mark.long

TABLES = """
CREATE TABLE meters AS SELECT 1 AS id, 8 AS n;
CREATE FUNCTION reading() RETURNS int LANGUAGE plpgsql STABLE
    AS $$ DECLARE n int; BEGIN EXECUTE 'SELECT n FROM meters WHERE id = 1' INTO n; RETURN n; END $$"""
OPERATORS = "CREATE EXTENSION citext"
NO_OPERATORS = "CREATE TABLE unrelated ()"
LONG = f"SELECT n FROM meters WHERE id IN ({','.join(['1'] * 20_000)})"


@pytest.mark.parametrize("change", [OPERATORS, NO_OPERATORS])
def test_a_long_statement_does_not_fail_for_nothing(start_lab, change):
    answer = answer_after(start_lab, [change], LONG, tables=TABLES)
    promise(answer == 8, f"{answer} for 8")


def cpu_seconds_after(h, mirror, change):
    with contextlib.closing(mirror.connect()) as report:
        report.execute(f"{BEGIN}; SELECT 1")
        h.primary.sql(change)
        h.sync(PATIENCE)
        backend = psutil.Process(report.info.backend_pid)
        before = backend.cpu_times().user
        report.execute("SELECT sum(reading()) FROM generate_series(1, 5000)")
        return backend.cpu_times().user - before


def test_new_operators_do_not_slow_each_statement(start_lab):
    h, mirror = start(start_lab, TABLES)
    h.primary.sql("VACUUM")
    h.sync(PATIENCE)
    with contextlib.closing(h.primary.connect()) as keeper:
        keeper.execute(f"{BEGIN}; SELECT 1")
        usual = cpu_seconds_after(h, mirror, NO_OPERATORS)
        beside = cpu_seconds_after(h, mirror, OPERATORS)
    promise(beside < 10 * usual + 0.5, f"{beside:.2f} s against {usual:.2f} s")
