"""Two listed servers take writes, for long or beside another ordinary fault."""

import psutil
import pytest
from small_labs import FOR_PLANT, bring_up
from steps import add_standby, brief, filler, follows, state, within
from verdict import open_bug, promise

from lab import copies


def start(new_lab, **settings):
    lab = new_lab(FOR_PLANT, primary_settings={"autovacuum": "off", **settings})
    standby = add_standby(lab)
    bring_up(lab)
    h = lab.historian
    copies.wait_until_sent(h)
    assert follows(h)
    return h, h.primary, standby


def seen(h):
    return f"mirror {brief(h.mirrors[0])}; sender {brief(h.sender)}"


def doubts(h):
    return within(20, lambda: "the plant may be" in str(brief(h.sender)))


@pytest.mark.long
@open_bug("if both servers have all that was shipped, nothing is read, and the plant's slot overflows")
def test_mirrors_recover_from_a_long_drill_that_began_while_the_sender_was_down(new_lab):
    h, primary, drill = start(new_lab, max_slot_wal_keep_size="128MB")
    h.sender.stop()
    drill.catch_up()
    drill.promote()
    h.primary = primary
    primary.sql("INSERT INTO marks VALUES (8, 1)")
    h.sender.start()
    doubts(h)
    unread = "SELECT pg_current_wal_lsn() - restart_lsn < 20e6 FROM pg_replication_slots"
    for _ in range(12):
        filler(h, 16)
        within(2, lambda: primary.value(unread))
        primary.sql("CHECKPOINT")
    drill.stop()
    promise(follows(h, 45), seen(h))


@pytest.mark.long
@open_bug("a sender that restarts forgets the plant, and takes a server that lacks what was shipped")
def test_a_sender_that_restarts_in_a_drill_waits_for_a_plant_that_is_silent(new_lab):
    """The plant answers no login for a while, but commits throughout."""
    h, primary, drill = start(new_lab, wal_keep_size="128MB")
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
    promise(follows(h, 45), f"during the drill: {during}. After it: {seen(h)}")
