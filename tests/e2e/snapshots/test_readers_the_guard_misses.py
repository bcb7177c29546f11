"""A report keeps its rows through a rebuild, or fails, however it came by its snapshot."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from kits.audits import BEGIN, BUILD, COUNT, DELETE, TABLES, count, let_replay, start
from verdict import promise

from lab import wait_for


@pytest.mark.parametrize("role, tracked", [("live", "off"), ("audit", "off"), ("live", "on")])
def test_a_report_whose_activity_is_not_tracked_keeps_its_rows(start_lab, role, tracked):
    h, mirror = start(start_lab, f"{TABLES}; ALTER ROLE reader SET track_activities = {tracked}", role)
    with contextlib.closing(mirror.connect()) as report:
        report.execute(f"{BEGIN}; SELECT FROM other")
        h.primary.sql(DELETE)
        h.primary.sql(BUILD)
        let_replay(h)
        rows = count(report, COUNT)
    promise(rows in (100, None), f"{rows} rows for 100")


def test_a_report_on_an_imported_snapshot_keeps_its_rows(start_lab):
    h, mirror = start(start_lab, TABLES)
    with mirror.connect() as leader, contextlib.closing(mirror.connect()) as worker:
        leader.execute(BEGIN)
        (snapshot,) = leader.execute("SELECT pg_export_snapshot()").fetchone()
        h.primary.sql(DELETE)
        with h.primary.connect() as build:
            build.execute(f"BEGIN; {BUILD}")
            let_replay(h)
            time.sleep(1)
            worker.execute(f"{BEGIN}; SET TRANSACTION SNAPSHOT '{snapshot}'")
            leader.execute("COMMIT")
            build.execute("COMMIT")
        let_replay(h)
        rows = count(worker, COUNT)
    promise(rows in (100, None), f"{rows} rows for 100")


@pytest.mark.parametrize("attach", [True, False])
def test_a_report_keeps_a_partition_that_is_detached_while_another_is_attached(start_lab, attach):
    h, mirror = start(
        start_lab,
        """CREATE TABLE days (n int) PARTITION BY LIST (n);
        CREATE TABLE day1 PARTITION OF days FOR VALUES IN (1);
        CREATE TABLE day2 PARTITION OF days FOR VALUES IN (2);
        INSERT INTO days VALUES (1), (2)""",
    )
    waits = "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'virtualxid' AND NOT granted)"
    with (
        ThreadPoolExecutor() as pool,
        contextlib.closing(mirror.connect()) as report,
        h.primary.connect() as plant,
    ):
        for session in (report, plant):
            session.execute(f"{BEGIN}; SELECT FROM days WHERE n = 1")
        detach = pool.submit(h.primary.sql, "ALTER TABLE days DETACH PARTITION day2 CONCURRENTLY")
        wait_for(lambda: h.primary.value(waits), "the command to wait")
        if attach:
            h.primary.sql(
                "CREATE TABLE day3 (LIKE days); ALTER TABLE days ATTACH PARTITION day3 FOR VALUES IN (3)"
            )
        plant.execute("COMMIT")
        detach.result()
        let_replay(h)
        rows = count(report, "SELECT count(*) FROM days")
    promise(rows in (2, None), f"{rows} rows for 2")
