"""A transaction on a mirror finds every row, or fails, while the plant drops an index concurrently.

The plant stops filling the index once its own transactions on the table have ended. It knows nothing of a
mirror's, whose prepared statements go on using the index with each new snapshot.
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from story import during
from verdict import promise

from lab import wait_for

TABLES = """
CREATE TABLE meters AS SELECT i AS id FROM generate_series(1, 20000) i;
CREATE INDEX by_id ON meters (id);
CREATE TABLE total AS SELECT 20::int8 AS expected;
ANALYZE meters, total"""
BOTH = "SELECT (SELECT count(*) FROM meters WHERE id > 19980), expected FROM total"
HOLD = "BEGIN; SELECT FROM meters LIMIT 1"
WAITS = "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'virtualxid' AND NOT granted)"
GIVEN_UP = "SELECT NOT indisready FROM pg_index WHERE indexrelid = 'by_id'::regclass"


@pytest.mark.parametrize(
    "role, prepared",
    [("live", True), ("audit", True), ("live", False)],
)
def test_a_statement_finds_the_rows_of_its_snapshot(start_lab, role, prepared):
    h = start_lab(
        prepare=lambda h: h.primary.sql(TABLES),
        receivers=1,
        mirrors=int(role == "live"),
        audit_mirrors=int(role == "audit"),
        primary_settings={"autovacuum": "off"},
    ).historian
    (mirror,) = h.mirrors
    with (
        ThreadPoolExecutor() as pool,
        h.primary.connect() as first,
        h.primary.connect() as second,
        mirror.connect() as session,
    ):
        session.execute(f"PREPARE counts AS {BOTH}")
        query = "EXECUTE counts" if prepared else BOTH
        session.execute("BEGIN")
        for _ in range(2):
            assert session.execute(query).fetchall() == [(20, 20)]

        # The command waits twice for the plant's own transactions on the table.
        first.execute(HOLD)
        pool.submit(h.primary.sql, "DROP INDEX CONCURRENTLY by_id")
        wait_for(lambda: h.primary.value(WAITS), "the command to wait")
        second.execute(HOLD)
        first.execute("COMMIT")
        wait_for(lambda: h.primary.value(GIVEN_UP), "the index to be given up")
        h.primary.sql("INSERT INTO meters VALUES (20001); UPDATE total SET expected = 21")
        lsn = h.primary.lsn()
        for _ in during(5):  # An audit mirror may rightly wait for its reader.
            if mirror.has_replayed(lsn):
                break

        try:
            ((found, expected),) = session.execute(query).fetchall()
        except psycopg.errors.SerializationFailure as error:
            promise(True, f"the query failed: {error}")
        else:
            promise(found == expected, f"it counts {found} meters, where its own snapshot has {expected}")
