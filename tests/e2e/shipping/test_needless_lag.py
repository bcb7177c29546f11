"""Mirrors of a sound plant on a sound link are soon live, whatever the plant has been through."""

import itertools
import os
import time

from small_labs import FOR_LINK, FOR_PLANT, bring_up
from steps import add_standby, brief, noise, repeating, serving, time_until
from verdict import promise

from lab import copies, plant


def test_a_first_mirror_does_not_wait_for_old_wal_of_a_plant_that_once_failed_over(new_lab):
    """pgdiode is installed 400 MB later. The link needs 100 s for those, and 3 s for the database."""
    settings = {"wal_keep_size": "1GB", "max_slot_wal_keep_size": "256MB"}
    lab = new_lab(FOR_PLANT, link_mbit=50, spool_mb=128, primary_settings=settings)
    h = lab.historian
    standby = add_standby(lab)
    plant.recycle_wal(h.primary)
    h.primary.stop()
    standby.promote()
    noise(h, 400)
    h.primary.sql("CHECKPOINT")
    for node in (h.proxy, *h.receivers, h.sender, *h.mirrors):
        node.start()
    took = time_until(40, lambda: serving(h.mirrors[0]))
    held = h.primary.value(
        "SELECT pg_size_pretty(pg_current_wal_lsn() - restart_lsn) FROM pg_replication_slots"
    )
    promise(took, f"after {took or 40} s the mirror is {brief(h.mirrors[0])}, and the slot holds {held}")


def test_a_steady_log_that_the_link_can_carry_stays_live_once_the_spool_is_full(new_lab):
    """The link has 2.2 times the log's rate. The spool is full after 25 s, and later the sender rests.

    The plant never pauses, so a lag that grows is never made good, whereas a stall of this machine is.
    """
    lab = new_lab(FOR_LINK, link_mbit=80, spool_mb=512, config={"sender": {"spool.quota_mb": 96}})
    h = lab.historian
    (mirror,) = h.mirrors
    bring_up(lab)
    copies.wait_until_sent(h)

    def expect_live(when):
        took = time_until(120, lambda: mirror.status()["lag_seconds"] < 3)
        print(when, "the mirror was live after", took)
        promise(took, f"120 s {when} the mirror is {brief(mirror)}; sender {brief(h.sender)}")

    with h.primary.connect() as connection:
        due = itertools.count(time.monotonic(), 0.1)

        def write():
            time.sleep(max(0, next(due) - time.monotonic()))
            connection.execute("SELECT pg_logical_emit_message(true, '', %b::bytea)", [os.urandom(450_000)])

        with repeating(write, 0):
            time.sleep(45)
            expect_live("after the spool was full")
            h.sender.stop()
            time.sleep(5)
            h.sender.start()
            expect_live("after the sender's start")
