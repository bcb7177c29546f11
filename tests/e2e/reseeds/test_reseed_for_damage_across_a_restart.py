"""A damaged mirror with an order, and a new database from beyond a fork, starts with the link up."""

from functools import partial

import pytest
from files_tools import file_of, flip, settle
from kits.reseeds import replaced, start
from steps import within
from story import LOSSLESS, commit, position, wait_for_cause, wait_for_copy, wait_for_row, write
from verdict import promise

from lab import plant, wait_for
from lab.disk import Snapshot


@pytest.mark.long
@pytest.mark.parametrize("restart", [True, False], ids=["restart", "none"])
def test_an_order_for_damage_passes_no_fork_as_the_plant_is_heard_again(new_lab, restart):
    h, mirror = start(partial(new_lab, diode_args=LOSSLESS))  # So the copy is whole when the fibre is cut.
    (receiver,) = h.receivers
    h.primary.stop()
    backup = Snapshot(h.primary)
    plant.start(h.primary)
    wait_for_row(mirror, write(h, 48))  # So the new history is too short to contradict it.
    settle(h)
    table = file_of(h, mirror, "t")
    receiver.stop()
    flip(table, 8000)
    wait_for_cause(mirror, "halted", "damage", 120)
    mirror.run("reseed")
    mirror.stop()
    receiver.start()

    h.primary.stop()
    backup.restore()
    plant.start(h.primary)
    wait_for(lambda: "forked" in h.sender.log(), "the sender to see the fork", 120)
    wait_for_copy(h)
    commit(h)
    end = position(h.primary.lsn())
    receiver.wait_until(lambda status: position(status["spool"]["wal"][-1][1]) >= end, "hold that row")
    h.proxy.cut()
    receiver.wait_for_state("stale")
    mirror.start()
    mirror.wait_until(lambda status: "is ready, but" in status["building"]["doing"], "ask for an order", 120)

    if restart:
        mirror.stop()
    h.proxy.mend()
    receiver.wait_for_state("live")
    if restart:
        mirror.start()
    promise(not within(8, lambda: replaced(mirror)), mirror.log()[-500:])
