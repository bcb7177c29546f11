"""A reseed that is ordered for damaged files passes no fork that the status has not shown."""

from functools import partial

import pytest
from files_tools import file_of, flip, settle
from kits.reseeds import assert_kept, replaced, start
from story import LOSSLESS, commit, position, wait_for_cause, wait_for_copy, wait_for_row, write

from lab import plant, wait_for
from lab.disk import Snapshot


@pytest.mark.long
@pytest.mark.parametrize("fork", ["earlier", "later", "later and unseen"])
def test_an_order_for_damage_passes_no_fork(new_lab, fork):
    """The mirror meets a later one with the fibre cut, and sees it only if the plant's WAL is as long."""
    h, mirror = start(partial(new_lab, diode_args=LOSSLESS))  # So the copy is whole when the fibre is cut.
    (receiver,) = h.receivers
    h.primary.stop()
    backup = Snapshot(h.primary)
    plant.start(h.primary)
    wait_for_row(mirror, write(h, 48 if "unseen" in fork else 4))
    settle(h)
    table = file_of(h, mirror, "t")

    def restore():
        h.primary.stop()
        backup.restore()
        plant.start(h.primary)
        wait_for(lambda: "forked" in h.sender.log(), "the sender to see the fork", 120)
        wait_for_copy(h)

    if fork == "earlier":
        restore()
        wait_for_cause(mirror, "halted", "fork")
        receiver.stop()  # So no new database is ready, and the status asks for no order.
        flip(table, 8000)
        status = wait_for_cause(mirror, "halted", "damage", 120)
        assert "fork" not in status["reason"] + status.get("building", {}).get("doing", "")
        mirror.run("reseed")
        receiver.start()
    else:
        receiver.stop()
        flip(table, 8000)
        wait_for_cause(mirror, "halted", "damage", 120)
        mirror.run("reseed")
        mirror.stop()
        receiver.start()
        restore()
        commit(h)
        end = position(h.primary.lsn())
        receiver.wait_until(lambda status: position(status["spool"]["wal"][-1][1]) >= end, "hold that row")
        h.proxy.cut()
        receiver.wait_for_state("stale")
        mirror.start()
    assert_kept(mirror)
    mirror.run("reseed")
    wait_for(lambda: replaced(mirror), "the reseed", 120)
    h.proxy.mend()
    mirror.wait_for_state("live", timeout=120)
    wait_for_row(mirror, commit(h))
