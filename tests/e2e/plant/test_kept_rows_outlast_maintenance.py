"""The rows that `keep_old_rows_s` keeps stay kept, whatever else the plant does."""

import contextlib

import psycopg
import pytest
from verdict import promise

from lab import wait_for

HORIZONS = """SELECT (SELECT count(backend_xmin) FROM pg_stat_replication)
    + (SELECT count(xmin) FROM pg_replication_slots)"""
# Enough invalidations that every idle session is made to catch up.
MAINTENANCE = (
    "DO $$ BEGIN FOR n IN 1..300 LOOP CREATE TABLE t (a text); DROP TABLE t; COMMIT; END LOOP; END $$"
)


@pytest.mark.every_version
def test_a_report_outlasts_a_burst_of_changes_to_the_catalogs(start_lab):
    h = start_lab(
        lambda h: h.primary.sql("CREATE TABLE latest AS SELECT 0 AS value FROM generate_series(1, 100)"),
        config={"sender": {"primary.keep_old_rows_s": 60}},
        primary_settings={"autovacuum": "off"},
    ).historian
    wait_for(lambda: h.primary.value(HORIZONS), "the sender to keep old rows", 120)
    h.sync()
    with contextlib.closing(h.mirrors[0].connect()) as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE latest")
        h.primary.sql(MAINTENANCE)
        h.primary.sql("UPDATE latest SET value = 1")
        h.sync()
        h.primary.sql("VACUUM (TRUNCATE false) latest")
        h.sync()
        try:
            total = report.execute("SELECT sum(value) FROM latest").fetchone()[0]
        except psycopg.OperationalError as error:
            total = error
    promise(total == 0 and h.primary.value(HORIZONS), f"the report got {total}")
