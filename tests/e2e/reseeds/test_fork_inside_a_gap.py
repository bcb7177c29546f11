"""With at_a_gap = "reseed", a mirror keeps rows that the plant has lost, even with no WAL to compare."""

import pytest
from kits.reseeds import (
    assert_an_order_moves_it_on,
    outlast_the_spool,
    replaced,
    restore,
    start_for_a_fork,
    wait_for_break,
)
from steps import state, within
from story import newest_row, wait_for_cause, wait_for_row
from verdict import promise

from lab import copies, plant
from lab.plant import PATIENCE


def assert_kept_until_an_order(h, mirror, row, cause):
    def moves_on():
        return replaced(mirror) or "building" in mirror.status()

    assert within(PATIENCE, lambda: moves_on() or state(mirror).startswith("halted"))
    copies.wait_until_sent(h)
    mirror.wait_until(lambda status: status["state"] in ("halted", "live"), "start", PATIENCE)
    promise(not within(3, moves_on), "it reseeds with no order")
    promise(within(PATIENCE, lambda: state(mirror) == f"halted/{cause}"), state(mirror))
    wait_for_row(mirror, row)
    assert newest_row(mirror) == row
    assert cause == "fork" or "first dump what it has lost" in mirror.status()["reason"]
    assert_an_order_moves_it_on(h, mirror)


def test_a_failover_to_a_standby_that_was_behind_with_an_empty_sender(new_lab):
    h, mirror, standby, row = start_for_a_fork(new_lab)
    h.sender.kill()
    h.primary.kill()
    h.sender.wipe()
    standby.promote()
    standby.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")  # It has the WAL.
    plant.recycle_wal(standby)
    h.sender.start()
    assert_kept_until_an_order(h, mirror, row, "gap")


@pytest.mark.parametrize("pending", [False, True], ids=["live", "reseed_pending"])
def test_a_restore_on_the_same_timeline(new_lab, pending):
    """The mirror may already be waiting for a copy, at a true gap."""
    h, mirror, _, row = start_for_a_fork(new_lab, sender={"spool.quota_mb": 32})
    if pending:
        h.proxy.cut()
        outlast_the_spool(h)
        h.proxy.mend()
        mirror.wait_until(lambda status: "building" in status, "want a new database", PATIENCE)
        mirror.stop()
    h.sender.stop()
    restore(h.primary)
    plant.recycle_wal(h.primary)
    h.sender.start()
    wait_for_break(h, "gap")
    if pending:
        mirror.start()
    assert_kept_until_an_order(h, mirror, row, "gap")


@pytest.mark.parametrize("emptied", [False, True], ids=["same_sender", "empty_sender"])
def test_a_known_fork_outlasts_a_later_gap_and_a_restart(new_lab, emptied):
    h, mirror, standby, row = start_for_a_fork(new_lab)
    h.primary.kill()
    standby.promote()
    wait_for_cause(mirror, "halted", "fork")
    wait_for_break(h, "forked")
    h.sender.stop()
    mirror.stop()
    if emptied:
        h.sender.wipe()
    plant.drop_slot(standby)
    plant.recycle_wal(standby)
    h.sender.start()
    copies.wait_until_sent(h) if emptied else wait_for_break(h, "gap")
    mirror.start()
    assert_kept_until_an_order(h, mirror, row, "fork")


def test_a_fork_from_a_run_that_the_mirror_never_got(new_lab):
    h, mirror, standby, row = start_for_a_fork(new_lab, sender={"spool.quota_mb": 32})
    h.proxy.cut()
    h.sender.stop()
    h.sender.start()
    outlast_the_spool(h)
    h.primary.kill()
    standby.promote()
    wait_for_break(h, "forked")
    outlast_the_spool(h)
    h.proxy.mend()
    h.sender.run("resend", "--copy")
    assert_kept_until_an_order(h, mirror, row, "fork")
