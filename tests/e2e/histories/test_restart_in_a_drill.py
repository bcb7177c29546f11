"""The sender restarts while two listed servers take writes."""

import psutil
import pytest
from kits.failovers import asks_for_a_name, doubts, name_as_hinted, seen, start_for_a_drill
from steps import filler, follows, state, within
from verdict import promise

from lab.plant import recycle_wal


@pytest.mark.long
def test_a_sender_that_restarts_in_a_drill_waits_for_a_plant_that_is_silent(new_lab):
    """The plant answers no login for a while, but commits throughout."""
    h, primary, drill = start_for_a_drill(new_lab, wal_keep_size="128MB")
    drill.promote()
    h.primary = primary
    primary.sql("INSERT INTO marks VALUES (8, 1)")
    h.sync()
    doubts(h)
    postmaster = psutil.Process(primary.pid)
    with primary.connect() as application:
        postmaster.suspend()
        h.sender.stop()
        h.sender.start()
        within(25, lambda: state(h.mirrors[0]) == "halted/fork")
        application.execute("INSERT INTO marks VALUES (8, 2)")
        postmaster.resume()
    doubts(h)
    during = seen(h)
    drill.stop()
    name_as_hinted(h, primary)
    promise(follows(h, 45), f"during the drill: {during}. After it: {seen(h)}")


@pytest.mark.long
def test_mirrors_recover_from_a_long_drill_that_began_while_the_sender_was_down(new_lab):
    """Both servers have all that was shipped, and the plant writes more than its slot may hold."""
    h, primary, drill = start_for_a_drill(new_lab, max_slot_wal_keep_size="128MB")
    h.sender.stop()
    drill.catch_up()
    drill.promote()
    h.primary = primary
    primary.sql("INSERT INTO marks VALUES (8, 1)")
    h.sender.start()
    doubts(h)
    slot = "pg_replication_slots WHERE slot_name = 'pgdiode'"
    unread = f"SELECT pg_current_wal_lsn() - restart_lsn < 60e6 FROM {slot}"
    for _ in range(12):
        filler(h, 16)
        promise(within(60, lambda: primary.value(unread)), f"the plant is not read: {seen(h)}")
        primary.sql("CHECKPOINT")
    drill.stop()
    name_as_hinted(h, primary)
    promise(follows(h, 45), seen(h))


def test_mirrors_need_no_reseed_if_the_sender_took_a_failover_for_a_drill(new_lab):
    """Both servers have all that was shipped, so the sender ships the old one until that stops."""
    h, old, new = start_for_a_drill(new_lab)
    assert within(
        60, lambda: new.value("SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'pgdiode'")
    )
    h.sender.stop()
    new.catch_up()
    new.promote()
    old.sql("INSERT INTO marks VALUES (8, 1)")
    h.sender.start()
    asks_for_a_name(h.mirrors[0], f"port {old.port} (shipped")
    recycle_wal(new)
    old.stop()
    name_as_hinted(h, new)
    promise(follows(h, 60), seen(h))
    assert not h.mirrors[0].sql("SELECT FROM marks WHERE writer = 8")
