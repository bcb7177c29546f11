"""The sender or the plant restarts once WAL with no commit has filled three quarters of the slot."""

import pytest
from small_labs import FOR_PLANT, bring_up
from steps import brief, lsn_number, shows, state, within
from story import commit, wait_for_copy, wait_for_row
from verdict import promise

from lab.plant import PATIENCE

# Without these the sender has no heartbeat, which stands for one that a flood outruns.
RIGHTS = "EXECUTE ON FUNCTION txid_current()", "USAGE ON LANGUAGE plpgsql"
SLOT = "SELECT min(restart_lsn)::text FROM pg_replication_slots"


@pytest.mark.long
@pytest.mark.parametrize("crash", [False, True], ids=["sender", "both"])
def test_wal_that_the_slot_still_holds_is_no_gap(new_lab, crash):
    settings = {"max_slot_wal_keep_size": "128MB", "max_wal_size": "1GB", "autovacuum": "off"}
    lab = new_lab(FOR_PLANT, primary_settings=settings)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    bring_up(lab)
    wait_for_copy(h)
    wait_for_row(mirror, commit(h))
    h.primary.sql(";".join(f"REVOKE {right} FROM PUBLIC" for right in RIGHTS))
    began = lsn_number(h.primary.lsn())
    with h.primary.connect() as session, session.transaction():
        for _ in range(7):
            session.execute("SELECT pg_logical_emit_message(true, 'x', repeat('x', 16000000))")
        within(PATIENCE, lambda: lsn_number(h.primary.value(SLOT)) > began + 40e6)
        h.sender.stop()
    h.primary.sql(";".join(f"GRANT {right} TO PUBLIC" for right in RIGHTS))
    row = commit(h)
    h.primary.sql("CHECKPOINT")
    if crash:
        h.primary.restart(crash=True)
    h.sender.start()
    within(30, lambda: shows(mirror, row) or state(mirror) == "halted/gap")
    promise(shows(mirror, row), brief(mirror))
    h.primary.sql("SELECT pg_switch_wal()")
    assert within(PATIENCE, lambda: h.primary.value("SELECT count(*) FROM pg_replication_slots") == 1)
