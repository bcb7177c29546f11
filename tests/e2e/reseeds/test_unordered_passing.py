"""A mirror keeps its database at a gap or a fork, whatever it has wanted a new one for, until an order."""

import pytest
from files_tools import DAMAGE, file_of, flip, settle
from kits.damage import lose_wal
from kits.reseeds import REPLACED, assert_an_order_moves_it_on, assert_kept, start
from story import commit, newest_row, wait_for_cause, wait_for_copy, wait_for_row, write

from lab import plant, wait_for
from lab.disk import Snapshot


def order_early(h, mirror):
    h.receivers[0].stop()  # So the reseed waits for a copy.
    wait_for_cause(mirror, "stale", "receivers_down")
    mirror.run("reseed")
    mirror.stop()
    h.receivers[0].start()


@pytest.mark.parametrize("cure", ["copy", "patch"])
def test_an_early_reseed_passes_no_later_gap(new_lab, cure):
    h, mirror = start(new_lab, {"sender": {"copy.patch_from_mb": 0}} if cure == "patch" else None)
    settle(h)
    order_early(h, mirror)
    lose_wal(h)
    row = commit(h)
    mirror.start()
    assert_kept(mirror)
    wait_for_cause(mirror, "halted", "gap")
    wait_for_row(mirror, row - 1)
    assert newest_row(mirror) == row - 1
    assert_an_order_moves_it_on(h, mirror)
    assert REPLACED[cure == "patch"] in mirror.log()


def test_an_early_reseed_passes_no_later_fork(new_lab):
    h, mirror = start(new_lab)
    h.primary.stop()
    backup = Snapshot(h.primary)
    plant.start(h.primary)
    row = write(h, 4)
    wait_for_row(mirror, row)
    order_early(h, mirror)
    h.primary.stop()
    backup.restore()
    plant.start(h.primary)
    wait_for(lambda: "forked" in h.sender.log(), "the sender to see the fork", 120)
    wait_for_copy(h)
    mirror.start()
    assert_kept(mirror)
    wait_for_row(mirror, row)
    assert_an_order_moves_it_on(h, mirror)


@pytest.mark.parametrize("at_a_gap", ["halt", "reseed"])
def test_damage_takes_a_mirror_past_a_gap_only_by_order(new_lab, at_a_gap):
    h, mirror = start(new_lab, {"mirror": {"at_a_gap": at_a_gap}})
    settle(h)
    table = file_of(h, mirror, "t")
    mirror.stop()
    flip(table, 8000)
    lose_wal(h)
    mirror.start()
    wait_for(lambda: DAMAGE in mirror.log(), "the damage to be found", 120)
    if at_a_gap == "halt":
        assert_kept(mirror)
        mirror.stop()
        mirror.start()
        assert_kept(mirror)
        mirror.run("reseed")
    wait_for_row(mirror, commit(h))
    assert mirror.value("SELECT sum(n) FROM t") == 500500
