"""An incremental extract notes `pg_current_snapshot()`, and next takes the rows that it did not see."""

from contextlib import closing

import pytest
from small_labs import FOR_READERS, bring_up
from steps import ask
from verdict import open_bug, promise

from lab import wait_for

PATIENCE = 120
EXTRACT = """SELECT pg_current_snapshot()::text, ARRAY(
    SELECT n FROM readings WHERE NOT pg_visible_in_snapshot(writer, %s::pg_snapshot))"""


@pytest.mark.long
@open_bug("a standby's pg_current_snapshot() lists no transaction as running", race=True)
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
