"""A reseed that was ordered at a gap stays in force for as long as that gap, and no longer."""

import time

import pytest
from kits.procedures import SMALL, carry, outlast_the_spool
from steps import brief, serving, within
from story import (
    commit,
    during,
    newest_row,
    position,
    send_a_copy,
    wait_for_cause,
    wait_for_row,
    wait_until_sent,
    write,
)
from verdict import promise

from lab import plant, wait_for

WITHDRAWN = "the reseed is withdrawn"
REPLACED = "the new database replaces the old one"


def order_at_a_gap(start_lab):
    config = {"sender": {"spool.quota_mb": 32}, "receiver": {"spool.quota_mb": 256}}
    h = start_lab(commit, config=config, primary_settings={"wal_keep_size": "1GB"}, **SMALL).historian
    h.proxy.cut()
    missing = outlast_the_spool(h)
    h.mirrors[0].run("reseed")
    return h, h.mirrors[0], h.receivers[0], missing


def assert_a_copy_moves_it_on(h, mirror):
    h.primary.sql("TRUNCATE notes")  # So that the copy is small.
    send_a_copy(h)
    promise(within(120, lambda: REPLACED in mirror.log() and serving(mirror)), str(brief(mirror)))


@pytest.mark.long
def test_a_reseed_outlasts_an_emptied_receiver_while_the_primary_is_down(start_lab):
    h, mirror, receiver, _ = order_at_a_gap(start_lab)
    h.primary.sql("TRUNCATE notes")
    h.primary.stop()
    wait_for_cause(receiver, "stale", "plant_down")
    time.sleep(4)
    mirror.kill()
    receiver.kill()
    receiver.wipe()
    mirror.start()
    time.sleep(2)
    receiver.start()
    promise(not within(15, lambda: WITHDRAWN in mirror.log()), str(brief(mirror)))
    plant.start(h.primary)
    assert_a_copy_moves_it_on(h, mirror)


@pytest.mark.long
def test_a_reseed_outlasts_the_import_of_a_part_of_its_gap(start_lab):
    h, mirror, _, missing = order_at_a_gap(start_lab)
    part = h.primary.value("SELECT (%s::pg_lsn + 6000000)::text", missing[1])
    row = newest_row(mirror)
    carry(h, [*missing[:3], part])
    wait_for_row(mirror, row + 1)
    wait_for_cause(mirror, "halted", "gap")
    assert_a_copy_moves_it_on(h, mirror)


@pytest.mark.long
def test_a_reseed_ends_with_its_gap_though_more_wal_is_missing(start_lab):
    h, mirror, receiver, missing = order_at_a_gap(start_lab)
    row = commit(h)
    end = position(h.primary.lsn())
    receiver.wait_until(lambda status: position(status["spool"]["wal"][-1][1]) >= end, "hold that row")
    h.proxy.cut()
    for _ in range(12):
        write(h, 4)
        wait_until_sent(h)
    for _ in during(4):  # Repair that was encoded before its segment was evicted is still leaving.
        pass
    h.proxy.mend()
    commit(h)
    end = position(h.primary.lsn())
    receiver.wait_until(lambda status: position(status["spool"]["wal"][-1][1]) >= end, "hold later WAL")
    h.proxy.cut()
    receiver.wait_for_state("stale")
    carry(h, missing)
    wait_for_row(mirror, row)
    h.proxy.mend()
    wait_for_cause(mirror, "halted", "gap")

    h.primary.sql("TRUNCATE notes")  # So that the copy is small.
    send_a_copy(h)
    promise(not within(20, lambda: REPLACED in mirror.log()), f"after the second gap: {brief(mirror)}")
    mirror.run("reseed")
    wait_for(lambda: REPLACED in mirror.log() and serving(mirror), "the second reseed", 120)
