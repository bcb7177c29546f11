"""Databases from one template have the same OIDs, and each runs its own retention."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from kits.audits import BEGIN, count, start
from steps import ask
from verdict import promise

from lab import wait_for

TABLES = """
CREATE TABLE days (n int) PARTITION BY LIST (n);
CREATE TABLE day1 PARTITION OF days FOR VALUES IN (1);
CREATE TABLE day2 PARTITION OF days FOR VALUES IN (2);
INSERT INTO days VALUES (1), (2);
GRANT SELECT ON days TO reader"""
READ = f"{BEGIN}; SELECT FROM days WHERE n = 1"
DETACH = "ALTER TABLE days DETACH PARTITION day2 CONCURRENTLY"
PENDING = "SELECT count(*) FROM pg_inherits WHERE inhdetachpending"


@pytest.mark.parametrize("detaching", [["north", "south"], ["south"]], ids="+".join)
def test_a_report_keeps_its_partition_when_a_clone_detaches_too(start_lab, detaching):
    h, mirror = start(start_lab, "CREATE DATABASE north")
    with h.primary.connect(dbname="north") as plant:
        plant.execute(TABLES)
    h.primary.sql("CREATE DATABASE south TEMPLATE north")
    h.sync()
    wait_for(lambda: ask(mirror, "SELECT true", dbname="south")[0], "the clone to admit readers")
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as sessions:

        def connect(server, database):
            return sessions.enter_context(contextlib.closing(server.connect(dbname=database)))

        report = connect(mirror, "south")
        report.execute(READ)
        waiting = []
        for database in detaching:
            # The plant's own reader keeps the command between its two steps.
            local, watcher = connect(h.primary, database), connect(h.primary, database)
            local.execute(READ)
            waiting.append((local, pool.submit(connect(h.primary, database).execute, DETACH)))
            wait_for(lambda: watcher.execute(PENDING).fetchone() == (1,), "the first step")
        for local, detach in waiting:
            local.execute("COMMIT")
            detach.result()
        h.sync()
        rows = count(report, "SELECT count(*) FROM days")
    promise(rows in (2, None), f"{rows} rows for 2")
