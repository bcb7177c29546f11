"""A base copy that is needed, or was ordered, is sent whatever becomes of its sender."""

import time

import pytest
from kits.copies import base_copy, lose_the_first_copy_and_change_senders
from small_labs import FOR_COPIES, bring_up
from steps import brief, missed, noise, serving, within
from story import outlast, wait_for_copy, wait_until_sent, write
from verdict import promise

from lab import plant, wait_for
from lab.plant import PATIENCE


def test_a_first_copy_that_was_lost_is_repaired_by_its_sender_as_the_spare(new_lab):
    mirror = lose_the_first_copy_and_change_senders(new_lab)
    promise(within(120, lambda: serving(mirror)), f"120 s after the fibre was mended: {brief(mirror)}")


@pytest.mark.long
def test_a_first_copy_that_was_lost_with_its_sender_is_repeated_by_the_spare(new_lab):
    mirror = lose_the_first_copy_and_change_senders(new_lab, comes_back=False)
    promise(within(700, lambda: serving(mirror), 1), f"100 s after the repeat was due: {brief(mirror)}")


def test_an_ordered_copy_comes_though_its_sender_returns_as_the_spare(new_lab):
    lab = new_lab(FOR_COPIES, senders=2, config={"sender": {"copy.max_mb_per_s": 4}})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    bring_up(lab)
    working, spare = h.wait_for_spare()
    wait_for(lambda: not any(base_copy(n)["owed"] for n in (*h.senders, mirror)), "the first copy", PATIENCE)
    first = base_copy(working)["run"]
    spare.stop()
    working.run("resend", "--copy")
    wait_for(lambda: base_copy(mirror)["run"] != first, "the copy to begin", PATIENCE)
    working.kill()
    if not base_copy(mirror)["owed"]:
        missed("the copy has ended")
    spare.start()
    spare.wait_for_state("live", timeout=PATIENCE)
    working.start()
    h.wait_for_spare(PATIENCE)
    came = within(20, lambda: (copy := base_copy(mirror))["run"] not in (first, None) and not copy["owed"])
    promise(came, f"the old copy is {first}, and the senders say {[base_copy(s) for s in h.senders]}")


def test_a_copy_that_the_spare_takes_over_leaves_no_trouble(new_lab):
    lab = new_lab(FOR_COPIES, senders=2, config={"sender": {"copy.max_mb_per_s": 4}})
    bring_up(lab)
    working, spare = lab.historian.wait_for_spare()
    wait_for(lambda: not base_copy(working)["owed"], "the first copy", PATIENCE)
    working.run("resend", "--copy")
    wait_for(lambda: working.log().count("sending base copy") > 1, "the copy to begin", PATIENCE)
    with working.frozen():
        spare.wait_for_state("live", timeout=PATIENCE)
    working.wait_for_state("spare", timeout=PATIENCE)
    wait_for(lambda: not any(base_copy(s)["owed"] for s in (working, spare)), "the other's copy", PATIENCE)
    promise(within(20, lambda: "base copy: " not in str(working.status())), brief(working))
    promise("check the disk" not in working.log(), working.log_tail(9))


@pytest.mark.long
def test_a_lost_copy_is_repeated_while_another_historians_copy_is_stuck(new_lab):
    config = {"sender": {"spool.quota_mb": 32, "copy.max_mb_per_s": 12}}
    lab = new_lab(FOR_COPIES, historians=2, shared_link=True, config=config)
    one, two = lab.historians
    write(two, 40)  # The sender's spool cannot keep that copy for repair.
    one.proxy.start()
    one.proxy.cut()
    lab.start()
    for h in lab.historians:
        wait_for_copy(h)
    wait_until_sent(two)
    one.proxy.mend()

    copying = "SELECT count(*) FROM pg_stat_progress_basebackup WHERE backup_streamed > 0"
    one.sender.run("resend", "--copy")
    wait_for(lambda: one.primary.value(copying), "the copy to begin", PATIENCE)
    plant.walsender(one.primary).suspend()
    wait_for(lambda: not one.primary.value(copying), "the primary to finish it", PATIENCE)
    time.sleep(2)  # The sender reads what is left in the socket.
    one.primary.kill()
    if within(5, lambda: "[h1] base copy: " in one.sender.log()):
        missed("the copy has failed, and does not wait")
    built = within(700, lambda: serving(two.mirrors[0]), 1)
    promise(built, f"100 s after the repeat was due: {brief(two.mirrors[0])}")


@pytest.mark.long
def test_a_lost_copy_is_repeated_once_its_wal_has_left_the_spool(new_lab):
    config = {"sender": {"spool.quota_mb": 32, "copy.max_mb_per_s": 16}}
    lab = new_lab(FOR_COPIES, historians=2, shared_link=True, config=config)
    h, mirror = lab.historians[1], lab.historians[1].mirrors[0]
    h.proxy.start()
    h.proxy.cut()
    lab.start()
    run = wait_for_copy(h)
    outlast(h, 48, noise)
    if not (h.sender.data_dir / f"spool/{run}-00000000.seg").exists():
        missed("the copy has left the spool too")
    h.proxy.mend()
    promise(within(700, lambda: serving(mirror), 1), f"100 s after the repeat was due: {brief(mirror)}")
