"""A GIN scan goes on from the leaf that it last read, which the plant may have freed and filled again."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
from kits.audits import BEGIN, count, let_replay, start
from verdict import promise

from lab import wait_for

TABLES = """
CREATE TABLE events (id int, tags int[]);
INSERT INTO events SELECT generate_series(1, 600000), '{1}';
CREATE INDEX by_tag ON events USING gin (tags) WITH (fastupdate = off);
CREATE EXTENSION pg_buffercache;
GRANT pg_monitor TO reader"""
BY_INDEX = "SET enable_seqscan = off; SET max_parallel_workers_per_gather = 0"
# Each entry of the index is held against every tag, so the scan is slow enough to be caught.
SEARCH = "SELECT count(*) FROM events WHERE tags && (1 || ARRAY(SELECT generate_series(100, 2000)))"
PINNED = """SELECT count(*) FROM pg_buffercache
    WHERE relfilenode = pg_relation_filenode('by_tag') AND pinning_backends > 0 AND relblocknumber > 10"""
# A transaction must end before the plant uses the pages again. It need not commit.
CASES = [(role, end) for role in ("live", "audit") for end in ("COMMIT", "ROLLBACK")] + [("live", None)]


@contextlib.contextmanager
def search_held_among_deleted_rows(mirror, report):
    """The search's future, while its process is stopped with one of those leaves pinned."""
    backend = psutil.Process(report.info.backend_pid)
    with ThreadPoolExecutor() as pool, contextlib.closing(mirror.connect()) as watcher:
        for _ in range(10):
            search = pool.submit(count, report, SEARCH)
            wait_for(lambda: search.done() or count(watcher, PINNED), "the scan to reach the deleted rows")
            backend.suspend()
            try:
                wait_for(lambda: backend.status() == psutil.STATUS_STOPPED, "the scan to stop")
                if count(watcher, PINNED):
                    yield search
                    return
            finally:
                backend.resume()
            assert search.result() == 2000
    pytest.fail("the scan was never caught")


@pytest.mark.parametrize("role, end", CASES)
def test_a_search_keeps_its_rows_when_the_plant_uses_a_page_again(start_lab, role, end):
    h, mirror = start(start_lab, TABLES, role)
    h.primary.sql("DELETE FROM events WHERE id BETWEEN 1001 AND 599000")
    h.primary.wait_for_snapshots()
    h.sync()
    with contextlib.closing(mirror.connect()) as report:
        report.execute(BY_INDEX)
        with search_held_among_deleted_rows(mirror, report) as search:
            h.primary.sql("VACUUM events")
            if end:  # Only a later vacuum offers the deleted pages.
                h.primary.sql(f"BEGIN; SELECT pg_current_xact_id(); {end}")
                h.primary.vacuum("events")
            h.primary.sql("INSERT INTO events SELECT -i, ARRAY[2 + i % 20] FROM generate_series(1, 200000) i")
            let_replay(h)
        rows = search.result()
    h.sync()
    assert rows is not None or (role == "live" and end), "the search was cancelled"
    promise(rows in (2000, None), f"{rows} rows for 2000")


def test_a_report_outlives_insertions_that_use_the_pending_list_again(start_lab):
    tables = """CREATE TABLE events (tags int[]);
        CREATE INDEX ON events USING gin (tags) WITH (gin_pending_list_limit = 64)"""
    load = "INSERT INTO events SELECT ARRAY[i % 5] FROM generate_series(1, 30000) i"
    search = "SELECT count(*) FROM events WHERE tags && '{1}'"
    h, mirror = start(start_lab, f"{tables}; {load}")
    with contextlib.closing(mirror.connect()) as report:
        report.execute(f"{BY_INDEX}; {BEGIN}")
        for _ in range(3):
            assert count(report, search) == 6000
            h.primary.sql(load)
            h.sync()
        assert count(report, search) == 6000
