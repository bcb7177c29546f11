"""A receiver is full, as usual, and has evicted WAL beyond the point to which the plant goes back."""

import shutil

import pytest
from small_labs import FOR_PLANT, bring_up
from steps import back_up, brief, follows, noise
from story import LOSSLESS, send_a_copy, wait_for_cause, wait_for_copy, wait_until_given_up, wait_until_sent
from verdict import promise

from lab import copies, plant, wait_for
from lab.clock import WrongClock
from lab.disk import Snapshot

QUOTA_MB = 128
# A packed copy takes 37 MB, so the quota holds three.
TABLE = "CREATE TABLE hashes AS SELECT sha512(n::text::bytea) FROM generate_series(1, 500000) n"


@pytest.fixture
def lab(new_lab):
    lab = new_lab(FOR_PLANT, spool_mb=QUOTA_MB, diode_args=LOSSLESS)
    lab.historian.primary.sql(TABLE)
    return lab


def fill_the_receiver(h):
    for _ in range(2 * QUOTA_MB // 10):
        noise(h, 10)
        h.sync()


def restore(primary):
    primary.stop()
    primary.wipe()
    (primary.home / "backup").rename(primary.home / "data")
    plant.start(primary)


def replace(primary):
    """With a new cluster, whose positions are low too."""
    primary.stop()
    shutil.rmtree(primary.directory)
    primary.create()
    primary.sql(FOR_PLANT.schema)


def reseed(h):
    sent = {"run": wait_for_copy(h), "owed": False}.items()
    h.receivers[0].wait_until(lambda status: sent <= copies.copy_of(status).items(), "hear the copy end")
    h.mirrors[0].run("reseed")
    return follows(h, 40)


def seen(h):
    return brief(h.mirrors[0]), h.receivers[0].status()["spool"]


@pytest.mark.parametrize("together", [True, False])
def test_the_runbook_cures_a_plant_that_was_restored_with_its_sender(lab, together):
    h = lab.historian
    bring_up(lab)
    wait_for_copy(h)
    disks = Snapshot(h.primary, h.sender) if together else Snapshot(h.primary)
    fill_the_receiver(h)
    h.sender.stop()
    h.primary.stop()
    disks.restore()
    plant.start(h.primary)
    h.sender.start()
    wait_for_cause(h.mirrors[0], "halted", "fork")
    if together:
        send_a_copy(h)
    promise(reseed(h), seen(h))


@pytest.mark.parametrize("ahead", [3600, 0])
def test_a_reseed_follows_a_restore_though_the_senders_clock_was_once_ahead(lab, after_labs, ahead):
    h = lab.historian
    clock = WrongClock(h.sender)
    after_labs.callback(clock.remove_leftovers)
    bring_up(lab)
    back_up(h.primary, "backup")
    clock.set(ahead)
    noise(h, 1)
    h.sync()
    clock.set(0)
    assert follows(h, 60)
    fill_the_receiver(h)
    restore(h.primary)
    wait_for_cause(h.mirrors[0], "halted", "fork")
    if not reseed(h):
        send_a_copy(h)  # As the status advises.
        promise(follows(h, 40), seen(h))


@pytest.mark.parametrize("go_back", [restore, replace, None])
def test_wal_that_the_sender_is_repairing_is_no_gap(lab, go_back):
    h, mirror = lab.historian, lab.historian.mirrors[0]
    bring_up(lab)
    back_up(h.primary, "backup")
    fill_the_receiver(h)
    if go_back:
        go_back(h.primary)
        wait_for_cause(mirror, "halted", "fork")
        assert reseed(h)
    wait_until_given_up(h)  # A backfill would hold the slot until the cut had outlasted the spool.
    before = len(mirror.log())
    h.proxy.cut()
    noise(h, 15)
    wait_until_sent(h)
    passed = "SELECT bool_and(restart_lsn >= %s::pg_lsn) FROM pg_replication_slots"
    lsn = h.primary.lsn()
    wait_for(lambda: noise(h, 1) or h.primary.value(passed, lsn), "the slot to pass the WAL", 60, 1)
    h.sender.stop()
    h.sender.start()
    noise(h, 1)
    wait_until_sent(h)
    h.proxy.mend()
    assert follows(h, 120)
    halts = [line for line in mirror.log()[before:].splitlines() if "state is halted" in line]
    promise(not halts, halts)
