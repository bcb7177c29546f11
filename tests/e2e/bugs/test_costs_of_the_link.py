"""A short cut heals more slowly than promised."""

import time

import pytest
from small_labs import FOR_PLANT, bring_up
from steps import noise, shows, time_until
from story import commit, wait_for_copy, wait_for_row
from verdict import open_bug, promise

pytestmark = [pytest.mark.long, pytest.mark.timed]


@open_bug("the first repair of new WAL seems to wait behind later repairs of old WAL", race=True)
def test_a_short_cut_heals_quickly_after_a_bulk_load(new_lab):
    lab = new_lab(FOR_PLANT, link_mbit=50)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    bring_up(lab)
    wait_for_copy(h)
    rested = time.monotonic() + 42  # By then the link could have carried the load six times.
    noise(h, 42)
    wait_for_row(mirror, commit(h))
    time.sleep(max(0, rested - time.monotonic()))
    healing = []
    for _ in range(7):
        h.proxy.cut()
        row = commit(h)
        time.sleep(2)
        h.proxy.mend()
        healing.append(time_until(14, lambda: shows(mirror, row)) or 14)
    promise(sum(seconds > 2 for seconds in healing) < 2, f"cuts of 2 s healed in {healing} s")
