"""A mirror's disk is put back to before the receivers' oldest WAL, so its database can never open."""

import pytest
from files_tools import builds
from kits.damage import lose_wal
from restore_tools import KEEPS_PAST, now, past_answer, wait_until_kept
from small_labs import FOR_COPIES, bring_up
from steps import noise, serving
from story import (
    commit,
    during,
    newest_row,
    refuse_slots_for_repair,
    send_a_copy,
    wait_for_cause,
    wait_for_row,
    wait_until_given_up,
)
from verdict import promise

from lab import wait_for
from lab.disk import Snapshot


def save(node):
    node.stop()
    snapshot = Snapshot(node)
    node.start()
    return snapshot


def outrun_the_spools(h):
    refuse_slots_for_repair(h)
    for _ in range(16):
        noise(h, 8)
        h.sync()
    wait_until_given_up(h)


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
    # A plant that still had the old disk's next WAL would ship it again, and leave no gap.
    slot_is_near = "SELECT pg_current_wal_lsn() - min(restart_lsn) < 64e6 FROM pg_replication_slots"
    wait_for(lambda: h.primary.value(slot_is_near), "the slot to move on")
    h.primary.sql("CHECKPOINT")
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


def test_an_old_disk_takes_no_mirror_past_the_gap_at_which_it_had_halted(new_lab):
    h, old_disk = start(new_lab, mirrors=1)
    (mirror,), row = h.mirrors, commit(h)
    wait_for_row(mirror, row)
    lose_wal(h)
    commit(h)
    wait_for_cause(mirror, "halted", "gap")
    mirror.reboot()
    old_disk.restore()
    mirror.start()
    mirror.wait_until(
        lambda status: "is not proven" in str(status.get("building")) or serving(mirror),
        "await an order",
        120,
    )
    promise(newest_row(mirror) is None, "it passed the gap with no order")
    mirror.run("reseed")
    assert wait_for(lambda: newest_row(mirror), "the mirror to open", 120) > row


def test_an_old_disk_waits_for_the_receiver_that_has_its_wal(new_lab):
    config = {
        "sender": {"spool.quota_mb": 96},
        "h1-receiver-1": {"spool.quota_mb": 48, "spool.borrow_percent": 0},
        "h1-mirror-1": KEEPS_PAST["mirror"],
    }
    lab = new_lab(FOR_COPIES, mirrors=2, receivers=2, config=config)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    commit(h)
    bring_up(lab)
    wait_until_kept(h)
    old_disk = save(mirror)
    row, moment = commit(h), now(h)
    commit(h)
    outrun_the_spools(h)
    mirror.reboot()
    old_disk.restore()
    h.receivers[1].stop()
    mirror.start()
    any(serving(mirror) for _ in during(20))
    h.receivers[1].start()
    wait_for(lambda: serving(mirror), "the mirror to open", 120)
    wait_until_kept(h)
    restored = past_answer(h, moment, "SELECT max(n) FROM public.notes")
    assert restored == row
    promise(builds(mirror) == 1, f"{builds(mirror)} builds")
