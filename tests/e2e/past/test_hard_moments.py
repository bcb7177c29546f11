"""A moment at which PostgreSQL cannot let anybody in is refused with the reason, and `--out` restores it."""

import pytest
from restore_tools import KEEPS_PAST, restore, wait_until_kept
from small_labs import FOR_READERS, bring_up

from lab.past import Refused


@pytest.mark.parametrize("database", ["postgres", "other"])
def test_a_moment_inside_a_transaction_that_has_locked_a_catalog(new_lab, database):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST)
    h = lab.historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE t AS SELECT 1 n")
    h.primary.sql("CREATE DATABASE other")
    bring_up(lab)
    wait_until_kept(h)
    # While this is replayed, the restore's own session logs in.
    h.primary.sql("CREATE TABLE filler AS SELECT generate_series(1, 1000000) n")
    with h.primary.connect(dbname=database) as session, h.primary.connect() as other:
        commit = "SELECT pg_logical_emit_message(true, 'test', '')"
        other.execute(commit)  # From now on it needs no catalog.
        session.execute("BEGIN; LOCK pg_class")
        other.execute(commit)  # A restore goes only as far as its last commit.
        (then,) = session.execute("SELECT clock_timestamp()").fetchone()
        session.execute("COMMIT")
    h.primary.sql("INSERT INTO t VALUES (2)")
    later = wait_until_kept(h)

    with pytest.raises(Refused, match="cannot restore.*a catalog"), restore(h, then):
        pass
    with restore(h, later) as past:
        assert past.value("SELECT max(n) FROM t") == 2
    assert "Wrote" in mirror.run("restore", f"--at={then}", f"--out={lab.site.home / 'out'}").stdout
