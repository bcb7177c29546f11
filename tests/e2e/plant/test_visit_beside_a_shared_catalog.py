"""The session that holds a database's lock for a visit also keeps its locks on the shared catalogs."""

import contextlib
import time

import pytest
from small_labs import FOR_READERS, bring_up
from steps import missed, repeating, within
from verdict import promise

from lab import plant

# The sender holds the lock of the database, and its visitor has yet to log in.
BEFORE_THE_LOGIN = """
    SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid)
    WHERE usename = 'pgdiode' AND state = 'idle in transaction' AND classid = 'pg_database'::regclass
      AND now() - xact_start < '1 s'"""


@pytest.mark.timed
def test_a_visit_does_not_hold_up_the_rebuilding_of_a_shared_catalog(new_lab):
    """The visitor's login waits for the command, and so does every other login to the plant."""
    lab = new_lab(FOR_READERS, mirrors=0)
    primary = lab.historian.primary
    primary.sql("CREATE DATABASE trial")
    bring_up(lab)
    lab.historian.sender.wait_for_state("live", timeout=120)
    with contextlib.closing(primary.connect()) as admin, primary.connect(dbname="trial") as inside:
        plant.reload(primary, pre_auth_delay=2)  # It only widens the moment.
        with repeating(lambda: inside.execute("CREATE TABLE t (); DROP TABLE t"), 0.5):
            met = within(40, lambda: admin.execute(BEFORE_THE_LOGIN).fetchone()[0], 0.02)
        if not met:
            missed("no visit was seen")
        began = time.monotonic()
        admin.execute("VACUUM FULL pg_database")
        took = time.monotonic() - began
    promise(took < 5, f"VACUUM FULL took {took:.1f} s")
