"""Guarding readers from the plant's rebuilds neither holds a mirror up nor harms those who lose nothing."""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from story import LOSSLESS, PROMISED, during
from verdict import promise

from lab import wait_for

TABLES = "CREATE TABLE other AS SELECT 1 n; CREATE TABLE meters AS SELECT generate_series(1, 100) n"
OPTIONS = {"receivers": 1, "diode_args": LOSSLESS, "primary_settings": {"autovacuum": "off"}}
REPORT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM other"


@contextlib.contextmanager
def readers(mirror, work):
    """Eight clients do `work(session)` over and over. Yields a list of the error, or None, of each time."""
    stop = threading.Event()
    outcomes = []

    def read(seed):
        pauses = random.Random(seed)
        while not stop.wait(pauses.random() / 20):
            try:
                with mirror.connect() as session:
                    while not stop.wait(pauses.random() / 20):
                        work(session)
                        outcomes.append(None)
            except psycopg.OperationalError as error:
                outcomes.append(error)

    with ThreadPoolExecutor(8) as pool:
        clients = [pool.submit(read, seed) for seed in range(8)]
        try:
            wait_for(lambda: len(outcomes) >= 8, "the readers to begin")
            yield outcomes
        finally:
            stop.set()
    for client in clients:
        client.result()


@pytest.mark.timed
def test_a_live_mirror_keeps_up_with_a_reindex_of_many_tables(start_lab):
    def prepare(h):
        h.primary.sql(f"{TABLES}; CREATE SCHEMA many")
        h.primary.sql(";".join(f"CREATE TABLE many.t{n} (n int PRIMARY KEY)" for n in range(300)))

    def report(session):
        session.execute(REPORT)
        time.sleep(0.3)
        session.execute("COMMIT")

    h = start_lab(prepare, **OPTIONS).historian
    (mirror,) = h.mirrors
    with readers(mirror, report):
        h.primary.sql("REINDEX SCHEMA CONCURRENTLY many")
        h.primary.sql("INSERT INTO meters VALUES (0)")
        lsn, began = h.primary.lsn(), time.monotonic()
        for _ in during(5 * PROMISED):
            if mirror.has_replayed(lsn):
                break
        lag = time.monotonic() - began
    promise(lag < PROMISED, f"the next commit took {lag:.1f} s or more")


def test_a_short_query_outlives_the_truncation_of_another_table(start_lab):
    h = start_lab(lambda h: h.primary.sql(TABLES), **OPTIONS).historian
    with readers(h.mirrors[0], lambda session: session.execute("SELECT pg_sleep(0.1) FROM other")) as ends:
        for _ in during(8):
            h.primary.sql("TRUNCATE meters")
            time.sleep(0.05)
    failed = sum(error is not None for error in ends)
    promise(failed <= len(ends) / 10, f"{failed} of {len(ends)} queries of 100 ms failed")


def test_a_long_report_outlives_the_rebuilds_of_another_table(start_lab):
    h = start_lab(lambda h: h.primary.sql(TABLES), **OPTIONS).historian
    with contextlib.closing(h.mirrors[0].connect()) as report, h.primary.connect() as pin:
        pin.execute("BEGIN; SELECT pg_current_xact_id()")  # The pruning of a catalog would be a conflict.
        report.execute(REPORT)
        for command in ("TRUNCATE meters", "CREATE INDEX CONCURRENTLY ON meters (n)", "VACUUM FULL meters"):
            h.primary.sql(command)
        h.sync()
        try:
            rows = report.execute("TABLE other").fetchall()
        except psycopg.OperationalError as error:
            rows = str(error)
    promise(rows == [(1,)], f"it got: {rows}")


@contextlib.contextmanager
def migration(start_lab):
    """Yields an audit mirror, and a transaction on the plant whose lock on `meters` it has replayed."""
    h = start_lab(lambda h: h.primary.sql(TABLES), mirrors=0, audit_mirrors=1, **OPTIONS).historian
    with h.primary.connect() as plant:
        plant.execute("BEGIN; ALTER TABLE meters ADD site int")
        h.primary.sql("SELECT pg_logical_emit_message(true, 'test', '')")
        h.sync()
        yield h.mirrors[0], plant


def count_meters(mirror):
    with mirror.connect() as session:
        session.execute("SET statement_timeout = '15s'")
        try:
            return session.execute("SELECT count(*) FROM meters").fetchone()[0]
        except psycopg.OperationalError as error:
            return str(error)


LAST_STEPS = [
    pytest.param("CREATE INDEX ON meters (n)", id="index"),
    pytest.param("CREATE TABLE sites (n int)", id="table"),
]


@pytest.mark.parametrize("last_step", LAST_STEPS)
def test_an_audit_keeps_nobody_from_a_table_that_a_migration_has_locked(start_lab, last_step):
    with migration(start_lab) as (mirror, plant), contextlib.closing(mirror.connect()) as audit:
        audit.execute(REPORT)
        plant.execute(f"{last_step}; COMMIT")
        rows = count_meters(mirror)
    promise(rows == 100, f"another reader got: {rows}")


@pytest.mark.parametrize("last_step", LAST_STEPS)
def test_a_query_on_an_audit_mirror_outlives_the_migration_that_it_waits_for(start_lab, last_step):
    with ThreadPoolExecutor() as pool, migration(start_lab) as (mirror, plant):
        query = pool.submit(count_meters, mirror)
        time.sleep(2)
        plant.execute(f"{last_step}; COMMIT")
        rows = query.result()
    promise(rows == 100, f"it got: {rows}")
