"""Patroni drops the slot that proves WAL with no commit, since `ignore_slots` cannot name it."""

import pytest
from small_labs import FOR_PLANT, bring_up
from steps import brief, lsn_number, shows, state, within
from story import commit
from verdict import open_bug, promise

from lab import wait_for
from lab.plant import PATIENCE

HEARTBEAT = "EXECUTE ON FUNCTION txid_current()", "USAGE ON LANGUAGE plpgsql"


@pytest.mark.long
@open_bug("the slot's name holds the run that it proves")
def test_a_restart_under_patroni_late_in_a_long_import_is_no_gap(new_lab):
    """The test drops what Patroni would, when it is set up by the manual."""
    lab = new_lab(FOR_PLANT, primary_settings={"max_slot_wal_keep_size": "128MB", "autovacuum": "off"})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    bring_up(lab)
    h.primary.sql(";".join(f"REVOKE {right} FROM PUBLIC" for right in HEARTBEAT))
    beyond = lsn_number(h.primary.lsn()) + 40e6
    slots = "SELECT min(restart_lsn)::text FROM pg_replication_slots"
    with h.primary.connect() as session, session.transaction():
        session.execute(
            "SELECT pg_logical_emit_message(true, 'x', repeat('x', 16000000)) FROM generate_series(1, 7)"
        )
        wait_for(lambda: lsn_number(h.primary.value(slots)) > beyond, "the slot to move", PATIENCE)
        h.sender.stop()
    h.primary.sql(";".join(f"GRANT {right} TO PUBLIC" for right in HEARTBEAT))
    row = commit(h)
    h.primary.sql("CHECKPOINT")
    h.primary.restart()
    h.primary.sql(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
        " WHERE slot_name NOT IN ('pgdiode', 'pgdiode_for_repair')"
    )
    h.sender.start()
    within(PATIENCE, lambda: shows(mirror, row) or state(mirror) == "halted/gap")
    promise(shows(mirror, row), brief(mirror))
