"""A report on an imported snapshot keeps its rows through a rebuild, or fails."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from kits.audits import BEGIN, BUILD, COUNT, DELETE, TABLES, count, let_replay, start
from verdict import promise

from lab import wait_for


def count_in(worker, snapshot):
    try:
        worker.execute(f"{BEGIN}; SET TRANSACTION SNAPSHOT '{snapshot}'")
    except psycopg.Error:
        return None
    return count(worker, COUNT)


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
def test_a_snapshot_whose_exporter_waited_for_a_lock_keeps_its_rows(start_lab, level):
    h, mirror = start(start_lab, TABLES)
    with (
        ThreadPoolExecutor() as pool,
        contextlib.closing(mirror.connect()) as leader,
        contextlib.closing(mirror.connect()) as worker,
        h.primary.connect() as migration,
    ):
        leader.execute(f"BEGIN ISOLATION LEVEL {level}")
        (snapshot,) = leader.execute("SELECT pg_export_snapshot()").fetchone()
        h.primary.sql(DELETE)
        migration.execute("BEGIN; LOCK other")
        let_replay(h)
        waiting = pool.submit(count, leader, "SELECT count(*) FROM other")
        wait_for(
            lambda: mirror.value("SELECT count(*) FROM pg_locks WHERE NOT granted"), "the leader to wait"
        )
        migration.execute(f"{BUILD}; COMMIT")
        let_replay(h)
        waiting.result()
        rows = count_in(worker, snapshot)
    promise(rows in (100, None), f"{rows} rows for 100")


@pytest.mark.parametrize("tracked", ["off", "on"])
def test_an_untracked_report_that_imports_a_snapshot_keeps_its_rows(start_lab, tracked):
    h, mirror = start(start_lab, f"{TABLES}; ALTER ROLE reader SET track_activities = {tracked}", "audit")
    with mirror.connect() as leader, contextlib.closing(
        mirror.connect()
    ) as worker, h.primary.connect() as build:
        leader.execute(BEGIN)
        (snapshot,) = leader.execute("SELECT pg_export_snapshot()").fetchone()
        h.primary.sql(DELETE)
        build.execute(BUILD)
        time.sleep(2)
        worker.execute(f"{BEGIN}; SET TRANSACTION SNAPSHOT '{snapshot}'")
        leader.execute("COMMIT")
        let_replay(h)
        rows = count(worker, COUNT)
    promise(rows in (100, None), f"{rows} rows for 100")
