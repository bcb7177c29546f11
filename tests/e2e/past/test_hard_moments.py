"""A moment at which PostgreSQL cannot let anybody in is refused with the reason, and `--out` restores it."""

import pytest
from restore_tools import KEEPS_PAST, restore, wait_until_kept
from small_labs import FOR_READERS, bring_up

from lab.past import Refused


@pytest.mark.long
def test_a_moment_inside_a_transaction_that_has_locked_a_catalog(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST)
    h = lab.historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE t AS SELECT 1 n")
    bring_up(lab)
    wait_until_kept(h)
    with h.primary.connect() as session, h.primary.connect() as other:
        commit = "SELECT pg_logical_emit_message(true, 'test', '')"
        other.execute(commit)  # From now on it needs no catalog.
        session.execute("BEGIN; LOCK pg_class; INSERT INTO t VALUES (2)")
        other.execute(commit)  # A restore goes only as far as its last commit.
        (then,) = session.execute("SELECT clock_timestamp()").fetchone()
        session.execute("COMMIT")
    later = wait_until_kept(h)

    # The command ends, or it stays for the operator if its own session got in before replay took the lock.
    with pytest.raises(Refused, match="(cannot restore|Readers cannot log in).*a catalog"):
        with restore(h, then) as past:
            raise Refused(past.log())
    with restore(h, later) as past:
        assert past.value("SELECT max(n) FROM t") == 2
    assert "Wrote" in mirror.run("restore", f"--at={then}", f"--out={lab.site.home / 'out'}").stdout
