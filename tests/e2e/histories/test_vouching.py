"""A mirror replays the WAL that its receiver holds, whichever of the plant's runs sent it."""

import collections
import time

import pytest
from small_labs import FOR_LINK, FOR_SHORTAGES, bring_up
from steps import brief, noise, replayed, shows, state, time_until, within
from story import NO_CHANCE_BURSTS, commit, wait_for_row, wait_until_held, wait_until_sent, write
from verdict import promise

from lab import LabError

MEGABYTES = 160
LINK_MBIT = 50
SPOOL_MB = 64


@pytest.mark.timed
def test_a_backlog_crosses_as_fast_with_a_spare_as_without(new_lab):
    """It is over half the sender's spool, and nothing fails."""
    config = {"sender": {"spool.quota_mb": SPOOL_MB}}
    lab = new_lab(FOR_LINK, senders=2, link_mbit=LINK_MBIT, spool_mb=8 * MEGABYTES, config=config)
    h = lab.historian
    bring_up(lab)
    (mirror,) = h.mirrors
    wait_for_row(mirror, commit(h))
    first = replayed(mirror)
    spare = h.wait_for_spare()[1]

    def turns():
        return sum(sender.log().count("first in line, and works") for sender in h.senders)

    before = turns()
    began = time.monotonic()
    noise(h, MEGABYTES)
    row = commit(h)
    floor = MEGABYTES * 8 * 1.5 / LINK_MBIT
    print(f"{MEGABYTES} MB that do not pack are committed. The link needs about {floor:.0f} s for them")
    halted, nudged = 0, False
    while time.monotonic() - began < 6 * floor and not shows(mirror, row) and halted < 8:
        time.sleep(2)
        # The two may happen to read in step, and then neither is ready while the other is not.
        if not nudged and turns() == before and time.monotonic() - began > 9:
            print("no takeover so far, so the spare is restarted once")
            nudged = True
            spare.stop()
            spare.start()
        halted = halted + 1 if state(mirror).startswith("halted") else 0
        arrived = (replayed(mirror) - first) / 1e6
        print(f"{arrived:.0f} MB replayed;", *map(state, [*h.senders, mirror]), turns() - before, "takeovers")
    took = time.monotonic() - began
    print("mirror:", mirror.status()["reason"])
    print("receiver:", state(h.receivers[0]), "holds", h.receivers[0].status()["spool"]["wal"])
    saw = (
        f"after {took:.0f} s (the link needs {floor:.0f}) the mirror has {arrived:.0f} of {MEGABYTES} MB, and"
        f" is {state(mirror)}; {turns() - before} takeovers, though the working sender never failed"
    )
    promise(shows(mirror, row) and took < 2 * floor, saw)


def test_a_mirror_replays_a_backlog_that_a_lone_sender_returns_to(new_lab):
    """The backlog is three times the spools, and the primary has restarted meanwhile."""
    spool_mb = 96
    megabytes = 3 * spool_mb
    lab = new_lab(FOR_LINK, link_mbit=200, spool_mb=spool_mb, diode_args=NO_CHANCE_BURSTS)
    h = lab.historian
    bring_up(lab)
    (mirror,), (receiver,) = h.mirrors, h.receivers
    wait_for_row(mirror, commit(h))
    first = replayed(mirror)
    h.sender.stop()
    noise(h, megabytes)
    h.primary.restart()
    row = commit(h)
    h.sender.start()
    deadline, halted = time.monotonic() + 150, 0
    while time.monotonic() < deadline and not shows(mirror, row) and halted < 10:
        time.sleep(2)
        halted = halted + 1 if state(mirror).startswith("halted") else 0
        print(
            f"{(replayed(mirror) - first) / 1e6:.0f} MB replayed;",
            state(mirror),
            receiver.status()["repair"]["live_frames"],
            "frames received",
        )
    print(mirror.status()["reason"])
    saw = f"the mirror has {(replayed(mirror) - first) / 1e6:.0f} of {megabytes} MB, and is {state(mirror)}"
    promise(shows(mirror, row), saw)


def test_repaired_wal_is_shown_while_the_primary_is_down(new_lab):
    """Its run began during an outage of the fibre."""
    lab = new_lab(FOR_LINK, link_mbit=200)
    h = lab.historian
    bring_up(lab)
    (mirror,), (receiver,) = h.mirrors, h.receivers
    wait_for_row(mirror, commit(h))
    h.proxy.cut()
    h.sender.stop()
    h.sender.start()
    h.sender.wait_for_state("live")
    row = write(h, 2)
    wait_until_sent(h)
    h.primary.stop()
    time.sleep(1)
    held = receiver.status()["spool"]["bytes"]
    h.proxy.mend()
    took = time_until(60, lambda: shows(mirror, row))
    saw = (
        "with the primary down, the mirror"
        f" {f'showed the commit after {took:.0f} s' if took else 'lacked the commit for 60 s'}, as"
        f" {state(mirror)}; repair had brought the receiver"
        f" {(receiver.status()['spool']['bytes'] - held) / 1e6:.1f} MB, for 2 MB"
    )
    promise(took, saw)


RESTARTS = 400


@pytest.mark.long
def test_a_short_outage_heals_soon_after_many_restarts_of_the_sender(new_lab):
    """The sender restarts five more times in the outage."""
    lab = new_lab(FOR_SHORTAGES)
    h = lab.historian
    bring_up(lab)
    sender, receiver, mirror = h.sender, h.receivers[0], h.mirrors[0]
    plant = h.primary.connect()
    plant.execute("CREATE TABLE t (n int)")

    def restart():
        sender.kill()
        sender.start()

        def ships():
            plant.execute("INSERT INTO t VALUES (1)")
            status = sender.status()
            return status.get("state") == "live" and status["link"]["live_bytes"] > 0

        if not within(30, ships, 0.01):
            raise LabError("the sender does not ship")

    for count in range(1, RESTARTS + 1):
        restart()
        time.sleep(1.2 if count % 40 == 0 else 0.01)
    time.sleep(3)
    h.sync(120)
    print(f"after {RESTARTS} restarts the mirror is", mirror.wait_for_state("live")["state"])

    h.proxy.cut()
    cut_at = time.monotonic()
    for _ in range(5):
        time.sleep(2.5)
        restart()
    h.proxy.mend()
    mended_at, goal = time.monotonic(), h.primary.lsn()
    time.sleep(1)
    receiver.wait_for_state("live")
    held = time.monotonic() - mended_at
    said = brief(mirror)
    within(200, lambda: mirror.has_replayed(goal))
    outage, healed = mended_at - cut_at, time.monotonic() - mended_at
    saw = (
        f"an outage of {outage:.0f} s: the receiver held all WAL after {held:.0f} s, when the mirror said "
        f"'{said}'; the mirror had it after {healed:.0f} s"
    )
    promise(healed < outage, saw)


def test_a_backlog_is_not_called_a_plant_that_is_down(new_lab):
    """The log outruns the link by more than half the sender's spool."""
    config = {"sender": {"spool.quota_mb": 128}}
    lab = new_lab(FOR_LINK, link_mbit=100, spool_mb=512, config=config)
    h = lab.historian
    bring_up(lab)
    (mirror,) = h.mirrors
    wait_for_row(mirror, commit(h))
    noise(h, 160)
    row = commit(h)
    seen = collections.Counter()
    deadline = time.monotonic() + 120
    while not shows(mirror, row) and time.monotonic() < deadline:
        seen[state(mirror)] += 1
        time.sleep(0.1)
    promise(not seen["stale/plant_down"], f"the mirror's states while the backlog crossed: {dict(seen)}")


def test_a_mirror_goes_past_the_newest_runs_end_if_an_older_run_has_more(new_lab):
    """A sender with an empty disk ships again from the slot, and the fibre is cut before it has caught up."""
    lab = new_lab(FOR_LINK, link_mbit=30, diode_args=NO_CHANCE_BURSTS)
    h = lab.historian
    bring_up(lab)
    (mirror,), (receiver,) = h.mirrors, h.receivers
    wait_for_row(mirror, commit(h))
    mirror.stop()
    row = write(h, 12)
    wait_until_held(h, receiver)
    h.sender.stop()
    h.sender.wipe()
    h.sender.start()
    h.sender.wait_for_state("live", "catching_up")
    time.sleep(2)
    h.proxy.cut()
    mirror.start()
    took = time_until(40, lambda: shows(mirror, row))
    status = mirror.status()
    held = receiver.status()["spool"]["wal"]
    saw = (
        f"the receiver holds {held}; the mirror has received up to {status['received_lsn']}, "
        f"is {state(mirror)}, and {'shows' if took else 'lacks'} the last commit"
    )
    promise(took, saw)
