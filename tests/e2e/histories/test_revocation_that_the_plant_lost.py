"""What a mirror has read ahead counts only while the plant has it."""

from kits.procedures import outlast_the_spool
from small_labs import FOR_COPIES, bring_up
from steps import add_readings, add_standby, ask, brief, serving, within
from story import commit, wait_for_copy, wait_for_row
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


def test_a_revocation_beyond_a_gap_ends_when_the_plant_loses_it(new_lab):
    """The plant fails over to a standby that has all of the mirror's WAL, but none from beyond the gap."""
    config = {"sender": {"spool.quota_mb": 32}}
    lab = new_lab(FOR_COPIES, config=config, primary_settings={"wal_keep_size": "256MB"})
    h = lab.historian
    (mirror,) = h.mirrors
    add_readings(h)
    standby = add_standby(lab)
    bring_up(lab)
    wait_for_copy(h)
    wait_for_row(mirror, commit(h))
    h.proxy.cut()
    standby.catch_up()
    standby.stop()
    outlast_the_spool(h)
    h.primary.sql("REVOKE SELECT ON readings FROM pgdiode_readers")
    wait_for(lambda: ask(mirror)[1], "the reader to be shut out", PATIENCE)
    assert not within(10, lambda: ask(mirror)[0]), "a revocation that the plant has was forgotten"

    h.sender.kill()
    h.primary.kill()
    h.sender.wipe()
    standby.promote()
    h.sender.start()
    promise(within(PATIENCE, lambda: serving(mirror) and ask(mirror)[0] == 100), str(brief(mirror)))
    mirror.stop()
    mirror.start()
    promise(within(PATIENCE, lambda: serving(mirror) and ask(mirror)[0] == 100), str(brief(mirror)))
