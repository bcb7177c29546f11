"""A flood has ended and is still crossing, when the plant makes one small write."""

import time

import pytest
from small_labs import FOR_LINK, bring_up
from steps import brief, noise, shows, state, time_until
from story import NO_CHANCE_BURSTS, commit, wait_for_row
from verdict import promise


@pytest.mark.long
@pytest.mark.parametrize("megabytes", [4, 40, 0])
def test_a_short_cut_is_repaired_though_a_small_write_followed_the_flood(new_lab, megabytes):
    """The flood is larger than the sender's spool, and the slot has room for all of it."""
    config = {"sender": {"spool.quota_mb": 96}}
    lab = new_lab(FOR_LINK, link_mbit=100, spool_mb=1024, config=config, diode_args=NO_CHANCE_BURSTS)
    h = lab.historian
    bring_up(lab)
    (mirror,) = h.mirrors
    wait_for_row(mirror, commit(h))
    noise(h, 360)
    time.sleep(7)  # The plant is idle.
    noise(h, megabytes)
    row = commit(h)
    h.proxy.cut()
    time.sleep(1)
    h.proxy.mend()
    time_until(150, lambda: shows(mirror, row) or state(mirror).startswith("halted"))
    promise(shows(mirror, row), f"the mirror is {brief(mirror)}")
