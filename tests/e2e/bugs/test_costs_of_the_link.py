"""A short cut heals more slowly than promised, and an idle plant writes more WAL."""

import time

import pytest
from small_labs import FOR_PLANT, bring_up
from steps import add_standby, lsn_number, noise, shows, time_until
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


@open_bug("each sender answers the other's confirming commit with one of its own")
def test_an_idle_plant_with_a_spare_and_a_synchronous_standby_writes_little_wal(new_lab):
    lab = new_lab(FOR_PLANT, senders=2, primary_settings={"autovacuum": "off"})
    add_standby(lab).become_synchronous()
    bring_up(lab)

    def megabytes_a_day():
        before, began = lsn_number(lab.historian.primary.lsn()), time.monotonic()
        time.sleep(15)
        written = lsn_number(lab.historian.primary.lsn()) - before
        return round(written / 2**20 * 86400 / (time.monotonic() - began))

    rates = [megabytes_a_day() for _ in range(3)]
    promise(min(rates) <= 20, f"{rates} MB a day, where about 13 are promised")
