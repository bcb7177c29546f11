"""The workers of `pg_dump -j` import their leader's snapshot, and must all see what it sees."""

import os
from contextlib import closing

import pytest
from small_labs import FOR_READERS, bring_up
from steps import ask
from verdict import promise

from lab import Options, wait_for

PATIENCE = 120
BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"
COUNT = "SELECT count(*) FROM readings"
EXPORT = "SELECT pg_export_snapshot()"
JIT = "SET jit = on; SET jit_above_cost = 0"
BIN_DIRS = (os.environ.get("PGDIODE_PG_BINS") or Options.pg_bin).split(":")


@pytest.mark.long
@pytest.mark.parametrize("pg_bin", BIN_DIRS)
@pytest.mark.parametrize("audit", [0, 1], ids=["live", "audit"])  # A live mirror has no JIT.
def test_an_imported_snapshot_sees_no_later_commit(new_lab, cleanup, pg_bin, audit):
    """PostgreSQL keeps 64 subtransactions of a transaction. With more, a snapshot is overflowed."""
    lab = new_lab(FOR_READERS, mirrors=1 - audit, audit_mirrors=audit, pg_bin=pg_bin)
    h, (mirror,) = lab.historian, lab.historian.mirrors
    h.primary.sql("CREATE TABLE readings (n int)")
    bring_up(lab)
    plain, nested = (cleanup.enter_context(closing(h.primary.connect())) for _ in range(2))
    leader, worker, second = (cleanup.enter_context(closing(mirror.connect())) for _ in range(3))

    def catch_up():
        ((rows,),) = h.primary.sql(COUNT)
        wait_for(lambda: ask(mirror, COUNT)[0] == rows, "the rows", PATIENCE)
        return rows

    for parts, setting in ((3, "SET jit = off"), (150, "SET jit = off"), (150, JIT), (0, JIT)):
        for writer in (plain, nested):
            writer.execute("BEGIN; INSERT INTO readings VALUES (1)")
        for _ in range(parts):
            nested.execute("SAVEPOINT part; INSERT INTO readings VALUES (1)")
        h.primary.sql("INSERT INTO readings VALUES (2)")
        rows = catch_up()
        leader.execute(setting)
        leader.execute(BEGIN)
        (snapshot,) = leader.execute(EXPORT).fetchone()
        for writer in (plain, nested):
            writer.execute("COMMIT")
        assert catch_up() == rows + parts + 2
        worker.execute(f"{BEGIN}; SET TRANSACTION SNAPSHOT '{snapshot}'")
        (passed_on,) = worker.execute(EXPORT).fetchone()
        second.execute(f"{BEGIN}; SET TRANSACTION SNAPSHOT '{passed_on}'")
        seen = [reader.execute(COUNT).fetchone()[0] for reader in (leader, worker, second)]
        promise(seen == [rows] * 3, f"{parts} subtransactions, {setting}: they see {seen} rows, not {rows}")
        for reader in (leader, worker, second):
            reader.execute("COMMIT")
            assert reader.execute(COUNT).fetchone()[0] == rows + parts + 2
