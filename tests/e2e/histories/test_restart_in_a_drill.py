"""The sender restarts while two listed servers take writes."""

import psutil
import pytest
from kits.failovers import doubts, seen, start_for_a_drill
from steps import follows, state, within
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
    promise(follows(h, 45), f"during the drill: {during}. After it: {seen(h)}")
