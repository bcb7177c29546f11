"""A mirror's disk is put back to before the receivers' oldest WAL, so its database can never open."""

import pytest
from small_labs import FOR_COPIES, bring_up
from steps import noise, serving
from story import commit, newest_row, send_a_copy, wait_for_cause, wait_for_row

from lab import wait_for
from lab.disk import Snapshot


def save(node):
    node.stop()
    snapshot = Snapshot(node)
    node.start()
    return snapshot


def outrun_the_spools(h):
    for _ in range(16):
        noise(h, 8)
        h.sync()


def start(new_lab, mirrors):
    lab = new_lab(FOR_COPIES, mirrors=mirrors, spool_mb=48)
    commit(lab.historian)
    bring_up(lab)
    old_disk = save(lab.historian.mirrors[0])
    outrun_the_spools(lab.historian)
    return lab.historian, old_disk


@pytest.mark.parametrize("source", ["sibling", "later copy", "sibling beside a later copy"])
def test_it_is_replaced_by_one_that_has_all_that_readers_saw(new_lab, source):
    h, old_disk = start(new_lab, mirrors=1 + ("sibling" in source))
    mirror, row = h.mirrors[0], commit(h)
    h.sync()
    mirror.reboot()
    old_disk.restore()
    if "later copy" in source:
        restarted = h.primary if "sibling" in source else h.sender
        restarted.stop()
        restarted.start()
        send_a_copy(h)
    mirror.start()
    assert wait_for(lambda: newest_row(mirror), "the mirror to open", 120) == row
    wait_for_row(mirror, commit(h))


def test_it_waits_for_an_order_if_the_plant_has_lost_what_readers_saw(new_lab):
    h, old_disk = start(new_lab, mirrors=1)
    (mirror,) = h.mirrors
    backup = save(h.primary)
    h.primary.wait_until_ready()
    row = commit(h)
    wait_for_row(mirror, row)
    mirror.reboot()
    old_disk.restore()
    h.sender.stop()
    h.sender.wipe()  # So it cannot tell of the fork.
    h.primary.stop()
    backup.restore()
    h.primary.start()
    h.primary.wait_until_ready()
    noise(h, 4)
    h.sender.start()
    mirror.start()
    mirror.wait_until(lambda status: "is not proven" in status["building"]["doing"], "await an order", 120)
    assert wait_for_cause(mirror, "halted", "gap") and newest_row(mirror) is None
    mirror.run("reseed")
    wait_for(lambda: serving(mirror), "the mirror to open", 120)
    assert newest_row(mirror) == row - 1
