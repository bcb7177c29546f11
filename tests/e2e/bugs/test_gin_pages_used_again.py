"""A GIN scan goes on from the leaf that it last read, which the plant may have freed and filled again."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_cursors_beside_a_vacuum import wait_for_snapshots
from test_readers_the_guard_misses import count, start
from verdict import open_bug, promise

from lab import wait_for

TABLES = """
CREATE TABLE events (id int, tags int[]);
INSERT INTO events SELECT generate_series(1, 600000), '{1}';
CREATE INDEX by_tag ON events USING gin (tags) WITH (fastupdate = off);
CREATE EXTENSION pg_buffercache;
GRANT pg_monitor TO reader"""
BY_INDEX = "SET enable_seqscan = off; SET max_parallel_workers_per_gather = 0"
# Each entry of the index is held against every tag, so the scan takes seconds.
SEARCH = "SELECT count(*) FROM events WHERE tags && (1 || ARRAY(SELECT generate_series(100, 30000)))"
PINNED = """SELECT count(*) FROM pg_buffercache
    WHERE relfilenode = pg_relation_filenode('by_tag') AND pinning_backends > 0 AND relblocknumber > 10"""
REUSED = open_bug("PostgreSQL logs no conflict when it uses a GIN index's page again", race=True)
CASES = [pytest.param(role, True, marks=REUSED) for role in ("live", "audit")] + [("live", False)]


@pytest.mark.parametrize("role, reused", CASES)
def test_a_search_keeps_its_rows_when_the_plant_uses_a_page_again(start_lab, role, reused):
    h, mirror = start(start_lab, TABLES, role)
    h.primary.sql("DELETE FROM events WHERE id BETWEEN 1001 AND 599000")
    wait_for_snapshots(h.primary)
    h.sync()
    with ThreadPoolExecutor() as pool, contextlib.closing(mirror.connect()) as report:
        report.execute(BY_INDEX)
        search = pool.submit(count, report, SEARCH)
        wait_for(lambda: search.done() or mirror.value(PINNED), "the scan to reach the deleted rows")
        h.primary.sql("VACUUM events")
        if reused:  # Only a later vacuum offers the deleted pages.
            h.primary.sql("SELECT pg_current_xact_id()")
            wait_for_snapshots(h.primary)
            h.primary.sql("VACUUM events")
        h.primary.sql("INSERT INTO events SELECT -i, ARRAY[2 + i % 20] FROM generate_series(1, 200000) i")
        rows = search.result()
    assert rows is not None or role == "live", "an audit was ended"
    promise(rows in (2000, None), f"{rows} rows for 2000")
