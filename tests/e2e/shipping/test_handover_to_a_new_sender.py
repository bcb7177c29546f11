"""WAL that only the spare holds is repaired."""

from small_labs import FOR_LINK, bring_up
from steps import brief, shows, within
from story import commit
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


def test_a_cut_heals_though_the_sender_that_works_began_during_it(new_lab):
    lab = new_lab(FOR_LINK, senders=2)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    bring_up(lab)
    old, new = h.wait_for_spare()
    h.sync()
    h.proxy.cut()
    row = commit(h)
    lost = h.primary.lsn()
    for _ in range(4):
        commit(h)
        h.primary.sql("SELECT pg_switch_wal()")
    passed = "SELECT bool_and(restart_lsn > %s::pg_lsn) FROM pg_replication_slots"
    wait_for(lambda: h.primary.value(passed, lost), "the slots to move on", PATIENCE)
    new.stop()
    new.wipe()
    new.start()
    h.wait_for_spare(PATIENCE)
    old.stop()
    new.wait_for_state("live", timeout=PATIENCE)
    old.start()
    wait_for(lambda: "this one is the spare" in old.log().rpartition("stopping")[2], "its return", PATIENCE)
    h.proxy.mend()
    promise(within(90, lambda: shows(mirror, row)), brief(mirror))
    assert h.wait_for_spare(PATIENCE)[0] is old
