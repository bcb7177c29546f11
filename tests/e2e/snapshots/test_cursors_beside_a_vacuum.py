"""A cursor on an index alone keeps a leaf's entries, and the plant's vacuum does not wait for it."""

import contextlib

import psycopg
import pytest
from kits.audits import let_replay, start
from verdict import promise

# The index has one leaf, on which tag 2 comes last. Its rows have pages of the table to themselves.
TABLES = """
CREATE TABLE samples (tag int, at int, note char(500) DEFAULT '', PRIMARY KEY (tag, at));
INSERT INTO samples SELECT 2, generate_series(1, 30);
INSERT INTO samples SELECT 1, generate_series(1, 300)"""
BY_INDEX = "SET enable_seqscan = off; SET enable_bitmapscan = off"


@pytest.mark.parametrize("role, vacuumed", [("live", True), ("audit", True), ("audit", False)])
def test_a_cursor_gives_no_row_that_was_deleted_before_it_began(start_lab, role, vacuumed):
    h, mirror = start(start_lab, TABLES, role)
    h.primary.vacuum("samples")
    h.primary.sql("DELETE FROM samples WHERE tag = 2")
    h.primary.wait_for_snapshots()
    let_replay(h)
    with contextlib.closing(mirror.connect()) as report, h.primary.connect() as collector:
        report.execute(f"{BY_INDEX}; BEGIN")
        assert report.execute("SELECT count(*) FROM samples").fetchone() == (300,)
        report.execute("DECLARE rows CURSOR FOR SELECT tag, at FROM samples ORDER BY tag, at")
        rows = report.execute("FETCH 10 FROM rows").fetchall()
        # This splits the leaf, and the deleted entries go to the new one.
        collector.execute("BEGIN; INSERT INTO samples SELECT 1, generate_series(301, 500)")
        if vacuumed:
            h.primary.sql("VACUUM samples")
        collector.execute("COMMIT")
        let_replay(h)
        try:
            rows += report.execute("FETCH ALL FROM rows").fetchall()
        except psycopg.OperationalError:
            assert role == "live", "an audit was ended"
            return
    deleted = [row for row in rows if row[0] == 2]
    promise(len(rows) == 300, f"{len(rows)} rows for 300, of which {len(deleted)} had been deleted")
