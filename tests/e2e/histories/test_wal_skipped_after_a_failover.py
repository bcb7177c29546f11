"""Mirrors get the WAL that the plant, or a spare sender, still has."""

from kits.exports import switch
from kits.failovers import start_for_a_failover
from small_labs import FOR_PLANT, bring_up
from steps import brief, lsn_number, pgdiode, restart_cleanly, shows, state, within
from story import commit, wait_for_cause, wait_for_copy, wait_for_row
from verdict import promise

from lab import plant
from lab.disk import Snapshot
from lab.plant import PATIENCE


def switch_over_and_lose_the_sender(h, standby):
    """Returns a row of the new primary's. The mirror has all of the old one's WAL."""
    wait_for_row(h.mirrors[0], commit(h))
    h.primary.stop()
    h.wait_for_lsn(standby.value("SELECT pg_last_wal_receive_lsn()::text"), PATIENCE)
    h.sender.kill()
    h.sender.wipe()
    standby.promote()
    row = commit(h)
    standby.sql("CHECKPOINT")
    return row


def promise_arrival(h, row):
    mirror = h.mirrors[0]
    within(PATIENCE, lambda: shows(mirror, row) or state(mirror).startswith("halted"))
    promise(shows(mirror, row), brief(mirror))


def assert_one_log(h):
    """The earlier WAL joins the rest, for an auditor and for a mirror that reads its own again."""
    restart_cleanly(h.mirrors[0])
    wait_for_row(h.mirrors[0], commit(h))
    for node in h.receivers[0], h.mirrors[0]:
        pgdiode(node, "verify", "--keys", h.key_file("auditor"), node.home / "data")


def test_an_empty_sender_ships_the_segment_of_the_promotion(new_lab):
    h, standby = start_for_a_failover(new_lab)
    row = switch_over_and_lose_the_sender(h, standby)
    h.sender.start()
    promise_arrival(h, row)
    assert_one_log(h)


def test_a_sender_with_an_old_disk_ships_the_wal_since_the_promotion(new_lab):
    h, standby = start_for_a_failover(new_lab, primary_settings={"wal_keep_size": "48MB"})
    h.sender.stop()
    backup = Snapshot(h.sender)
    h.sender.start()
    switch(h.primary, 6)
    row = switch_over_and_lose_the_sender(h, standby)
    backup.restore()
    h.sender.start()
    promise_arrival(h, row)


def test_a_new_spare_ships_what_its_partners_slot_holds(new_lab):
    h, standby = start_for_a_failover(new_lab, senders=2)
    working, spare = h.wait_for_spare()
    spare.kill()
    spare.wipe()
    plant.fail_over(h, standby, crash=False)
    wait_for_row(h.mirrors[0], commit(h))
    standby.sql("CHECKPOINT")
    wait_for_row(h.mirrors[0], commit(h))
    working.kill()
    row = commit(h)
    spare.start()
    promise_arrival(h, row)


def test_a_spare_repairs_from_its_spool_while_the_primary_is_down(new_lab):
    lab = new_lab(FOR_PLANT, senders=2)
    h = lab.historian
    bring_up(lab)
    h.proxy.cut()
    row, end = commit(h), lsn_number(h.primary.lsn())
    for sender in h.senders:
        sender.wait_until(lambda s: lsn_number(s["plant"]["shipped_lsn"]) >= end, "spool the row", PATIENCE)
    working, _ = h.wait_for_spare()
    h.primary.kill()  # First, or the spare could take the lead in between.
    working.kill()
    h.mirrors[0].wait_for_state("stale")
    h.proxy.mend()
    promise_arrival(h, row)
    wait_for_cause(h.mirrors[0], "stale", "plant_down", PATIENCE)
    h.primary.start()
    h.primary.wait_until_ready()
    promise_arrival(h, commit(h))
    h.mirrors[0].wait_for_state("live")


def test_an_empty_sender_ships_what_was_unsent_before_the_promotion(new_lab):
    h, standby = start_for_a_failover(new_lab, primary_settings={"wal_keep_size": "256MB"})
    wait_for_row(h.mirrors[0], commit(h))
    h.sender.kill()
    h.sender.wipe()
    switch(h.primary, 4)
    row = commit(h)
    h.primary.sql("CHECKPOINT")
    plant.fail_over(h, standby, crash=False)
    standby.sql("CHECKPOINT")
    h.sender.start()
    promise_arrival(h, row)


def test_an_empty_sender_without_its_slot_ships_what_the_plant_has_kept(new_lab):
    lab = new_lab(FOR_PLANT, primary_settings={"wal_keep_size": "256MB"})
    h = lab.historian
    bring_up(lab)
    wait_for_copy(h)
    wait_for_row(h.mirrors[0], commit(h))
    h.sender.kill()
    h.sender.wipe()
    drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
    assert within(PATIENCE, lambda: h.primary.sql(drop) == [])
    switch(h.primary, 4)
    row = commit(h)
    h.primary.sql("CHECKPOINT")
    h.sender.start()
    promise_arrival(h, row)


def test_an_empty_sender_without_its_slot_ships_the_only_segment_that_the_plant_has(new_lab):
    lab = new_lab(FOR_PLANT)
    h = lab.historian
    bring_up(lab)
    wait_for_copy(h)
    switch(h.primary, 2)
    wait_for_row(h.mirrors[0], commit(h))
    h.sender.kill()
    h.sender.wipe()
    plant.drop_slot(h.primary)
    row = commit(h)
    h.primary.sql("CHECKPOINT")
    h.sender.start()
    promise_arrival(h, row)


def test_an_old_sender_without_its_slot_ships_what_a_plant_that_never_failed_over_has_kept(new_lab):
    lab = new_lab(FOR_PLANT, primary_settings={"wal_keep_size": "64MB"})
    h = lab.historian
    bring_up(lab)
    wait_for_copy(h)
    h.sender.stop()
    old_disk = Snapshot(h.sender)
    h.sender.start()
    switch(h.primary, 8)
    wait_for_row(h.mirrors[0], commit(h))
    h.sender.kill()
    old_disk.restore()
    plant.drop_slot(h.primary)
    switch(h.primary, 2)
    row = commit(h)
    h.primary.sql("CHECKPOINT")
    h.sender.start()
    promise_arrival(h, row)
