"""A standby that starts from a shutdown checkpoint has none of the locks of prepared transactions."""

from contextlib import closing

import psycopg
import pytest
from small_labs import FOR_READERS, bring_up
from steps import ask, within
from verdict import promise

from lab import plant, wait_for

PATIENCE = 120
COUNT = "SELECT count(*) FROM readings"
RELOAD = """BEGIN; TRUNCATE readings; INSERT INTO readings SELECT generate_series(1, 200);
    PREPARE TRANSACTION 'reload'"""


@pytest.mark.long
@pytest.mark.parametrize("role", ["live", "audit"])
def test_a_query_that_spans_the_commit_of_a_prepared_reload_is_right_or_fails(new_lab, cleanup, role):
    lab = new_lab(
        FOR_READERS,
        mirrors=int(role == "live"),
        audit_mirrors=int(role == "audit"),
        primary_settings={"max_prepared_transactions": 2},
    )
    h, (mirror,) = lab.historian, lab.historian.mirrors
    h.primary.sql("CREATE TABLE readings AS SELECT generate_series(1, 100) n")
    bring_up(lab)
    h.primary.sql(RELOAD)
    before = h.primary.lsn()
    mirror.wait_for_lsn(before, PATIENCE)
    h.primary.stop()
    passed = f"SELECT redo_lsn >= '{before}' FROM pg_control_checkpoint()"
    wait_for(lambda: ask(mirror, passed)[0], "a restartpoint at the shutdown", PATIENCE)
    mirror.stop()
    mirror.start()
    wait_for(mirror.answers, "the mirror to open", PATIENCE)

    reader = cleanup.enter_context(closing(mirror.connect()))
    try:
        reader.execute(f"BEGIN; DECLARE report CURSOR FOR {COUNT}")
        plant.start(h.primary)
        h.primary.sql("COMMIT PREPARED 'reload'")
        committed = h.primary.lsn()
        within(20, lambda: mirror.has_replayed(committed))  # An audit may hold it back.
        (seen,) = reader.execute("FETCH report").fetchone()
    except psycopg.OperationalError as error:
        seen = str(error)
    promise(
        seen in (100, 200) or isinstance(seen, str),
        f"the table has had 100 rows or 200, and it answers {seen}",
    )
