"""An incremental extract notes `pg_current_snapshot()`, and next takes the rows that it did not see."""

from contextlib import closing

import pytest
from small_labs import FOR_READERS, bring_up
from steps import ask
from verdict import promise

from lab import wait_for

PATIENCE = 120
EXTRACT = """SELECT pg_current_snapshot()::text, ARRAY(
    SELECT n FROM readings WHERE NOT pg_visible_in_snapshot(writer, %s::pg_snapshot))"""


@pytest.mark.long
def test_an_extract_by_snapshots_gets_a_row_that_commits_out_of_order(new_lab, cleanup):
    lab = new_lab(FOR_READERS)
    h, (mirror,) = lab.historian, lab.historian.mirrors
    h.primary.sql("CREATE TABLE readings (n int, writer xid8 DEFAULT pg_current_xact_id())")
    bring_up(lab)
    marks = {h.primary: "1:1:", mirror: "1:1:"}
    taken = {h.primary: [], mirror: []}

    def extract(rows):
        wait_for(lambda: ask(mirror, "SELECT count(*) FROM readings")[0] == rows, "the rows", PATIENCE)
        for server in marks:
            ((marks[server], new),) = server.sql(EXTRACT, marks[server])
            taken[server] += new

    slow = cleanup.enter_context(closing(h.primary.connect()))
    slow.execute("BEGIN; INSERT INTO readings VALUES (1)")
    h.primary.sql("INSERT INTO readings VALUES (2)")
    extract(rows=1)
    slow.execute("COMMIT")
    extract(rows=2)
    assert taken[h.primary] == [2, 1]
    promise(
        taken[mirror] == [2, 1], f"it has taken {taken[mirror]} from the mirror, and both rows from the plant"
    )


@pytest.mark.long
@pytest.mark.parametrize("audit", [0, 1], ids=["live", "audit"])
def test_a_snapshot_lists_what_runs_however_it_is_asked_for(new_lab, cleanup, audit):
    """One of the transactions has more subtransactions than a snapshot keeps. A live mirror has no JIT."""
    lab = new_lab(FOR_READERS, mirrors=1 - audit, audit_mirrors=audit)
    h, (mirror,) = lab.historian, lab.historian.mirrors
    h.primary.sql("CREATE TABLE readings (n int)")
    bring_up(lab)
    running, ended = set(), set()
    for parts in (0, 3, 150):
        slow = cleanup.enter_context(closing(h.primary.connect()))
        slow.execute("BEGIN; INSERT INTO readings VALUES (1)")
        for _ in range(parts):
            slow.execute("SAVEPOINT part; INSERT INTO readings VALUES (1)")
        running.add(slow.execute("SELECT txid_current()").fetchone()[0])
        ended.add(h.primary.sql("INSERT INTO readings VALUES (2) RETURNING txid_current()")[0][0])
    wait_for(lambda: ask(mirror, "SELECT count(*) FROM readings")[0] == len(ended), "the rows", PATIENCE)
    reader = cleanup.enter_context(closing(mirror.connect()))
    for setting in ("SET jit = off", "SET jit = on; SET jit_above_cost = 0", "SET jit_inline_above_cost = 0"):
        reader.execute(setting)
        for function in ("pg_current_snapshot", "txid_current_snapshot"):
            query = f"SELECT txid_snapshot_xip({function}()::text::txid_snapshot) FROM readings"
            listed = {xid for (xid,) in reader.execute(query)}
            promise(running <= listed and not ended & listed, f"{setting}: {listed} for {running}")
