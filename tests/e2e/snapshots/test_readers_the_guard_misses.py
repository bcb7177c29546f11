"""A report keeps its rows through a rebuild, or fails, however it came by its snapshot."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from story import during
from verdict import promise

from lab import wait_for

TABLES = """
CREATE TABLE other (n int);
CREATE TABLE meters (id int) WITH (fillfactor = 50);
INSERT INTO meters SELECT generate_series(1, 20000);
ANALYZE meters"""
BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"
DELETE = "DELETE FROM meters WHERE id <= 40"
BUILD = "CREATE INDEX ON meters (id)"
COUNT = "SELECT count(*) FROM meters WHERE id BETWEEN 1 AND 100"


def start(start_lab, sql, role="live", **options):
    h = start_lab(
        lambda h: h.primary.sql(sql),
        receivers=1,
        mirrors=int(role == "live"),
        audit_mirrors=int(role == "audit"),
        primary_settings={"autovacuum": "off"},
        **options,
    ).historian
    return h, h.mirrors[0]


def let_replay(h):
    """Until the mirror has replayed all that the plant has written, or has had the time to."""
    h.primary.sql("SELECT pg_logical_emit_message(true, 'test', '')")
    lsn = h.primary.lsn()
    for _ in during(5):
        if h.mirrors[0].has_replayed(lsn):
            return


def count(report, query):
    try:
        return report.execute(query).fetchone()[0]
    except psycopg.OperationalError:
        return None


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
