"""A GIN scan goes on from the leaf that it last read, which the plant may have freed and filled again."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_readers_the_guard_misses import BEGIN, count, start
from verdict import promise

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
# A transaction must end before the plant uses the pages again. It need not commit.
CASES = [(role, end) for role in ("live", "audit") for end in ("COMMIT", "ROLLBACK")] + [("live", None)]


@pytest.mark.parametrize("role, end", CASES)
def test_a_search_keeps_its_rows_when_the_plant_uses_a_page_again(start_lab, role, end):
    h, mirror = start(start_lab, TABLES, role)
    h.primary.sql("DELETE FROM events WHERE id BETWEEN 1001 AND 599000")
    h.primary.wait_for_snapshots()
    h.sync()
    with ThreadPoolExecutor() as pool, contextlib.closing(mirror.connect()) as report:
        report.execute(BY_INDEX)
        search = pool.submit(count, report, SEARCH)
        wait_for(lambda: search.done() or mirror.value(PINNED), "the scan to reach the deleted rows")
        h.primary.sql("VACUUM events")
        if end:  # Only a later vacuum offers the deleted pages.
            h.primary.sql(f"BEGIN; SELECT pg_current_xact_id(); {end}")
            h.primary.vacuum("events")
        h.primary.sql("INSERT INTO events SELECT -i, ARRAY[2 + i % 20] FROM generate_series(1, 200000) i")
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
