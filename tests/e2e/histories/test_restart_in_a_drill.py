"""The sender restarts while two listed servers take writes."""

import psutil
import pytest
from small_labs import FOR_PLANT, bring_up
from steps import add_standby, brief, follows, state, within
from verdict import promise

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
