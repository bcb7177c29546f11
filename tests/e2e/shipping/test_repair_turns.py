"""No WAL is evicted before it has had repair, and a hole either closes or halts the mirror."""

import contextlib
import os
import threading
import time

import pytest
from small_labs import FOR_LINK, FOR_RECORDER, bring_up
from steps import noise, repeating, replayed, serving, shows, state, time_until
from story import NO_CHANCE_BURSTS, commit, wait_for_row, wait_until_sent, write
from verdict import promise

from lab.disk import used_bytes


def test_a_short_cut_is_repaired_while_the_sender_catches_up(new_lab):
    """The backlog is larger than its spool, and the plant is idle."""
    link_mbit, spool_mb, megabytes = 100, 160, 360
    config = {"sender": {"spool.quota_mb": spool_mb}}
    lab = new_lab(FOR_LINK, link_mbit=link_mbit, spool_mb=1024, config=config, diode_args=NO_CHANCE_BURSTS)
    h = lab.historian
    bring_up(lab)
    (mirror,) = h.mirrors
    wait_for_row(mirror, commit(h))
    first = replayed(mirror)
    h.sender.stop()
    noise(h, megabytes)
    row = commit(h)
    h.sender.start()
    time_until(60, lambda: replayed(mirror) > first + megabytes * 1e6 / 6)
    print("the fibre is cut for 1 s")
    h.proxy.cut()
    time.sleep(1)
    h.proxy.mend()
    time_until(150, lambda: shows(mirror, row) or state(mirror).startswith("halted"))
    time_until(40, lambda: shows(mirror, row))
    print(mirror.status()["reason"])
    print("the receiver holds", h.receivers[0].status()["spool"]["wal"][:4])
    saw = f"the mirror has {(replayed(mirror) - first) / 1e6:.0f} of {megabytes} MB, and is {state(mirror)}"
    promise(shows(mirror, row), saw)


@pytest.mark.long
def test_a_short_cut_is_repaired_while_a_flood_crosses(new_lab):
    """The flood is larger than the sender's spool, and the slot has room for all of it."""
    config = {"sender": {"spool.quota_mb": 96}}
    lab = new_lab(FOR_LINK, link_mbit=100, spool_mb=1024, config=config, diode_args=NO_CHANCE_BURSTS)
    h = lab.historian
    bring_up(lab)
    (mirror,) = h.mirrors
    wait_for_row(mirror, commit(h))
    first = replayed(mirror)
    noise(h, 360)
    row = commit(h)
    time_until(60, lambda: replayed(mirror) > first + 60e6)
    h.proxy.cut()
    time.sleep(1)
    h.proxy.mend()
    time_until(150, lambda: shows(mirror, row) or state(mirror).startswith("halted"))
    saw = f"the mirror has {(replayed(mirror) - first) / 1e6:.0f} of 360 MB, and is {state(mirror)}"
    promise(shows(mirror, row), saw)


@pytest.mark.long
def test_a_cut_just_before_a_takeover_is_repaired(new_lab):
    """The plant goes on writing, the link has room, and the spare's spool holds twelve times the outage."""
    mb_per_s = 1  # On 100 Mbit/s, which is 12 times the log: the ratio of the standard link at peak.
    spool_mb = 64
    config = {"sender": {"spool.quota_mb": spool_mb}}
    lab = new_lab(
        FOR_LINK, senders=2, link_mbit=100, spool_mb=512, config=config, diode_args=NO_CHANCE_BURSTS
    )
    h = lab.historian
    bring_up(lab)
    (mirror,) = h.mirrors
    working, spare = h.wait_for_spare()
    commit(h)
    done = threading.Event()

    def trickle():
        began = time.monotonic()
        with h.primary.connect() as connection:
            for step in range(10**9):
                noise = os.urandom(mb_per_s * 100_000)
                connection.execute("SELECT pg_logical_emit_message(true, 'noise', %b::bytea)", [noise])
                if done.wait(max(0, began + step / 10 - time.monotonic())):
                    return

    writer = threading.Thread(target=trickle)
    writer.start()
    try:
        # Until the spools are full and the credit for visits is spent, as on any plant in service.
        time.sleep(110)
        print("the fibre is cut for 5 s, and the working sender is stopped before it is mended")
        h.proxy.cut()
        time.sleep(5)
        working.stop()
        h.proxy.mend()
        row = commit(h)
        spare.wait_for_state("live")
        working.start()
        took = time_until(120, lambda: shows(mirror, row) or state(mirror).startswith("halted"))
        time.sleep(5)
        print(mirror.status()["reason"])
        saw = (
            f"{took or 120:.0f} s after a cut of 5 s the mirror is {state(mirror)}, and "
            f"{'shows' if shows(mirror, row) else 'lacks'} the next commit"
        )
        promise(shows(mirror, row) and took < 30, saw)
    finally:
        done.set()
        writer.join()


def test_a_receiver_whose_disk_fills_once_goes_on_storing(disks, new_lab, cleanup):
    """Another program takes all the free space."""
    lab = new_lab(FOR_LINK, link_mbit=200, spool_mb=256)
    h = lab.historian
    disk = disks.in_memory(400)
    lab.site.hand_over(disk)
    disk.chmod(0o700)
    h.receivers[0].configure({"data_dir": str(disk)})
    bring_up(lab)
    (mirror,) = h.mirrors

    def trickle():  # 1 MB/s
        h.primary.sql("SELECT pg_logical_emit_message(true, 'noise', %b::bytea)", os.urandom(100_000))

    cleanup.enter_context(repeating(trickle, 0.1))
    noise(h, 100)
    wait_for_row(mirror, commit(h))
    time.sleep(10)

    def used():
        return {name: used_bytes(disk / name) >> 20 for name in ("spool", "scratch", "blends")}

    before = used()
    print("another program takes the free space, once. MB used:", before)
    with contextlib.suppress(OSError), (disk / "other").open("wb", buffering=0) as other:
        while True:
            other.write(bytes(4096))
    time.sleep(15)
    row = commit(h)
    for _ in range(30):
        time.sleep(4)
        print(state(mirror), used())
        if shows(mirror, row):
            break
    saw = (
        f"the mirror is {state(mirror)}, and {'shows' if shows(mirror, row) else 'for 120 s has lacked'} a"
        f" commit made 15 s later; the receiver's MB went from {before} to {used()}"
    )
    promise(shows(mirror, row), saw)


PAYLOAD = 1400


def test_repair_heeds_a_lowered_max_payload_bytes(new_lab):
    """The link has come to carry smaller packets, and the operator lowers the setting to match."""
    lab = new_lab(FOR_LINK, link_mbit=200, diode_args=NO_CHANCE_BURSTS)
    h = lab.historian
    bring_up(lab)
    (mirror,) = h.mirrors
    wait_for_row(mirror, commit(h))
    print("the link now carries at most", PAYLOAD, "bytes")
    h.proxy.stop()
    h.proxy.configure(f"--max-payload={PAYLOAD}")
    h.proxy.start()
    h.proxy.stats()
    missing = h.primary.lsn()
    write(h, 2)
    wait_until_sent(h)
    time.sleep(5)
    print("mirror:", state(mirror), "- the operator sets link.max_payload_bytes, and restarts the sender")
    h.sender.stop()
    h.proxy.mend()
    time.sleep(0.5)
    before = h.proxy.stats()["drops"]["oversize"]
    h.sender.configure({"link.max_payload_bytes": PAYLOAD})
    h.sender.start()
    h.sender.wait_for_state("live")
    row = commit(h)
    healed = time_until(45, lambda: shows(mirror, row))
    if not healed:
        print("mirror:", state(mirror), "- the operator orders a resend")
        h.sender.run("resend", "--from", missing, "--to", h.primary.lsn())
        healed = time_until(30, lambda: shows(mirror, row) or state(mirror).startswith("halted"))
    oversize = h.proxy.stats()["drops"]["oversize"] - before
    saw = (
        f"packets over link.max_payload_bytes since the restart: {oversize}; "
        f"the mirror is {state(mirror)}, and {'shows' if shows(mirror, row) else 'lacks'} the last commit"
    )
    promise(healed and oversize == 0, saw)


@pytest.mark.parametrize("quota, senders", [(24, 48), (128, 2048)])
def test_a_receiver_with_the_least_room_heals_or_halts_the_mirror(new_lab, quota, senders):
    """A short outage loses 20 MB, which the sender still holds."""
    config = {
        "sender": {"spool.quota_mb": senders},
        "receiver": {"spool.quota_mb": quota, "spool.borrow_percent": 0},
    }
    lab = new_lab(FOR_RECORDER, link_mbit=100, spool_mb=2048, config=config)
    h = lab.historian
    bring_up(lab)
    mirror, receiver = h.mirrors[0], h.receivers[0]
    h.sender.wait_until(lambda s: not s["plant"]["base_copy"]["owed"], "send its copy")
    h.proxy.cut()
    h.primary.sql(
        """SELECT pg_logical_emit_message(true, 'x', (
            SELECT string_agg(sha512((random() + i + j)::text::bytea), '') FROM generate_series(1, 16384) j))
        FROM generate_series(1, 20) i"""
    )
    time.sleep(1)
    h.sender.wait_until(lambda s: s["link"]["backlog_bytes"] == 0, "send into the dark")
    time.sleep(2)
    h.proxy.mend()
    settled = time_until(130, lambda: serving(mirror) or mirror.status().get("state") == "halted", 0.5)
    status = receiver.status()
    saw = (
        f"{settled or 'over 130'} s after the fibre was mended the mirror is {state(mirror)}; the receiver's"
        f" holes are {status['holes']}, and its trouble is {status['trouble']!r}"
    )
    promise(settled, saw)


def test_one_sites_storm_does_not_stop_anothers_repair(new_lab, cleanup):
    """They share a fibre, which is cut for a second. The quiet site uses far less than its share."""
    options = dict(historians=2, shared_link=True, link_mbit=80, spool_mb=1024, diode_args=NO_CHANCE_BURSTS)
    lab = new_lab(FOR_LINK, **options)
    stormy = lab.historian
    bring_up(lab)
    quiet = lab.historians[1]
    (mirror,) = quiet.mirrors
    wait_for_row(mirror, commit(quiet))

    def trickle():  # 0.4 MB/s, of which its half of the link is twelve times.
        quiet.primary.sql("SELECT pg_logical_emit_message(true, 'noise', %b::bytea)", os.urandom(40_000))

    cleanup.enter_context(repeating(trickle, 0.1))
    noise(stormy, 420)
    time.sleep(20)
    print("the fibre is cut for 1 s;", "the sites are", state(stormy.mirrors[0]), "and", state(mirror))
    stormy.proxy.cut()
    time.sleep(1)
    stormy.proxy.mend()
    row = commit(quiet)
    took = time_until(150, lambda: shows(mirror, row))
    backlog = stormy.sender.status()["link"]["backlog_bytes"] / 1e6
    saw = (
        f"the quiet site healed {took or 150:.0f} s after a cut of 1 s, when {backlog:.0f} MB of the other's"
        " storm were left"
    )
    promise(took and took < 10, saw)
