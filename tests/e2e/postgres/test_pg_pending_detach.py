"""The plant's DETACH CONCURRENTLY waits for its own readers between two steps, and not for a mirror's."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from plant_tools import PATIENCE
from psycopg.errors import SerializationFailure

from lab import wait_for

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
TABLES = """
CREATE TABLE days (n int) PARTITION BY LIST (n);
CREATE TABLE first PARTITION OF days FOR VALUES IN (5);
CREATE TABLE second PARTITION OF days FOR VALUES IN (2);
INSERT INTO days VALUES (5), (2)"""


def total(report):
    try:
        return report.execute("SELECT sum(n) FROM days").fetchone()[0]
    except SerializationFailure:
        return "fails"


@pytest.mark.three_versions
def test_a_pending_detach_goes_by_the_snapshot_and_outlasts_a_restart(start_lab):
    h = start_lab(lambda h: h.primary.sql(TABLES), primary_settings={"autovacuum": "off"}).historian
    mirror = h.mirrors[0]
    with ThreadPoolExecutor() as pool, closing(h.primary.connect()) as reader:
        # Its snapshot also keeps the plant from pruning a catalog, which would end a report by chance.
        reader.execute(f"{BEGIN}; TABLE days")
        with closing(mirror.connect()) as report:
            report.execute(BEGIN)
            detach = pool.submit(h.primary.sql, "ALTER TABLE days DETACH PARTITION second CONCURRENTLY")
            pending = "SELECT bool_or(inhdetachpending) FROM pg_inherits"
            wait_for(lambda: mirror.value(pending), "the first step", PATIENCE)
            assert total(report) == 7
        h.primary.sql("CHECKPOINT")
        h.sync(PATIENCE)
        mirror.stop()
        mirror.start()
        wait_for(mirror.answers, "the mirror to open", PATIENCE)
        with closing(mirror.connect()) as report:
            report.execute(BEGIN)
            assert total(report) == 5
            reader.execute("COMMIT")
            detach.result()
            h.sync(PATIENCE)
            assert total(report) in (5, "fails")
