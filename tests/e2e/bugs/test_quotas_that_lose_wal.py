"""Quotas that the nodes accept turn a short cut into a gap, or are not kept."""

import time

import pytest
from small_labs import FOR_LINK, bring_up
from steps import brief, noise, repeating, replayed, serving, shows, state, time_until, within
from story import NO_CHANCE_BURSTS, commit, wait_for_row
from test_small_quotas import most_used_under_load, set_quota
from verdict import open_bug, promise

from lab.disk import used_bytes

pytestmark = pytest.mark.long


@open_bug("repair of several segments shares the little room, so the first is never kept", race=True)
def test_a_cut_heals_at_a_receiver_that_is_smaller_than_the_sender(new_lab):
    """The cut takes 30 MB. The sender may hold 256 MB, and the receiver 48."""
    lab = new_lab(FOR_LINK, config={"receiver": {"spool.quota_mb": 48}})
    h = lab.historian
    bring_up(lab)
    (mirror,), (receiver,) = h.mirrors, h.receivers
    noise(h, 20)
    h.sync()
    with repeating(lambda: noise(h, 1), 0.3):
        h.proxy.cut()
        time.sleep(10)
        stood_at = mirror.status()["received_lsn"]
        h.proxy.mend()
        within(120, lambda: serving(mirror) or state(mirror) == "halted/gap")
        healed = within(3, lambda: serving(mirror))
    promise(healed, f"from {stood_at}: {brief(mirror)}; the receiver: {brief(receiver)}")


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


@open_bug("repair may take half of the quota, beside a segment that is never evicted", race=True)
@pytest.mark.parametrize("cuts", [True, False], ids=["cuts", "bursts"])
def test_a_receiver_keeps_to_a_quota_of_one_of_the_senders_segments(new_lab, cuts):
    lab = new_lab(FOR_LINK, link_mbit=400)
    (receiver,) = lab.historian.receivers
    bring_up(lab)
    set_quota(receiver, 16)
    receiver.wait_until(lambda _: used_bytes(receiver.data_dir) < 16 << 20, "be within its quota")
    most = most_used_under_load(lab.historian, cuts)
    promise(most < 17 << 20, f"{most / 2**20:.1f} MB under a quota of 16")  # 1 MB is for its small files.
