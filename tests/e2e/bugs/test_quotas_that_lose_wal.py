"""A quota that the sender accepts turns a short cut into a gap."""

import time

import pytest
from small_labs import FOR_LINK, bring_up
from steps import noise, repeating, replayed, shows, state, time_until
from story import NO_CHANCE_BURSTS, commit, wait_for_row
from verdict import open_bug, promise

pytestmark = pytest.mark.long


@open_bug("the WAL of a busy plant never waits for repair", race=True)
def test_a_short_cut_is_repaired_while_a_flood_goes_on(new_lab):
    """The plant writes faster than the link until after the cut, and the slot has room for all of it."""
    config = {"sender": {"spool.quota_mb": 96}}
    lab = new_lab(FOR_LINK, link_mbit=100, spool_mb=1024, config=config, diode_args=NO_CHANCE_BURSTS)
    h = lab.historian
    bring_up(lab)
    (mirror,) = h.mirrors
    wait_for_row(mirror, commit(h))
    first = replayed(mirror)
    with repeating(lambda: noise(h, 2), 0.1):
        time_until(60, lambda: replayed(mirror) > first + 60e6)
        h.proxy.cut()
        time.sleep(1)
        h.proxy.mend()
        time_until(15, lambda: state(mirror).startswith("halted"))
    row = commit(h)
    time_until(150, lambda: shows(mirror, row) or state(mirror).startswith("halted"))
    promise(shows(mirror, row), f"the mirror is {state(mirror)}")
