"""A mirror notes insertions once it has seen a hash index's record, which COPY writes after its rows."""

import contextlib

import pytest
from kits.audits import BEGIN, count, let_replay, start
from verdict import promise

# Pages with room are not pruned, which would be a conflict.
TABLES = """
CREATE TABLE loads (n int PRIMARY KEY);
INSERT INTO loads VALUES (1);
CREATE TABLE hashed (key int, copy int) WITH (fillfactor = 50);
INSERT INTO hashed SELECT i, i FROM generate_series(1, 1200) i;
ANALYZE hashed;
CREATE INDEX ON hashed USING hash (key)"""
BY_INDEX = "SET enable_seqscan = off; SET enable_bitmapscan = off"
LOOK_UP = "SELECT sum((SELECT count(*) FROM hashed WHERE key = k))::int FROM generate_series(1, 1200) k"


@pytest.mark.parametrize("updates", [True, False])
def test_an_audit_keeps_its_rows_when_a_load_splits_the_first_bucket(start_lab, updates):
    h, mirror = start(start_lab, TABLES, "audit")
    with contextlib.closing(mirror.connect()) as report, h.primary.connect() as plant:
        report.execute(f"{BY_INDEX}; {BEGIN}; SELECT FROM loads")
        plant.execute(f"{BY_INDEX}; DELETE FROM hashed WHERE copy % 10 = 0")
        h.primary.wait_for_snapshots()
        plant.execute(LOOK_UP)  # That marks their entries as dead.
        with plant.transaction():
            if updates:
                plant.execute("UPDATE loads SET n = n + 1")
            with plant.cursor().copy("COPY hashed FROM STDIN") as load:
                for key in range(2000, 2900):
                    load.write_row((key, key))
        let_replay(h)
        rows = count(report, LOOK_UP)
    assert rows is not None, "the audit was ended"
    promise(rows == 1200, f"{rows} rows for 1200")
