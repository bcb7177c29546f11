"""The sender restarts while two listed servers take writes."""

import psutil
import pytest
from kits.failovers import doubts, name_as_hinted, seen, start_for_a_drill
from steps import filler, follows, state, within
from verdict import promise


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
    unread = "SELECT pg_current_wal_lsn() - min(restart_lsn) < 60e6 FROM pg_replication_slots"
    for _ in range(12):
        filler(h, 16)
        promise(within(60, lambda: primary.value(unread)), f"the plant is not read: {seen(h)}")
        primary.sql("CHECKPOINT")
    drill.stop()
    name_as_hinted(h, primary)
    promise(follows(h, 45), seen(h))
