"""One of two halted mirrors pauses while a full receiver passes an import on."""

import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from kits.exports import a_mirror_that_was_down, gap_of, said, two_mirrors_at_a_gap
from steps import brief, lsn_number, replayed, shows, within
from story import commit, wait_for_row
from verdict import promise

from lab import wait_for
from lab.clock import WrongClock
from lab.disk import BadDisk


@pytest.mark.long
@pytest.mark.parametrize("pause", [4, 0])
def test_an_import_that_goes_on_as_advised_ends_the_halts(new_lab, pause):
    h, first, row = two_mirrors_at_a_gap(new_lab)
    slow = h.mirrors[1]
    with ThreadPoolExecutor() as pool:
        running = pool.submit(h.receivers[0].run, "import", "gap.pgdiode", check=False)
        wait_for(lambda: within(1, lambda: replayed(slow) > lsn_number(first) + 4e6, 0.02), "replay", 120)
        os.kill(slow.pid, signal.SIGSTOP)
        time.sleep(pause)
        os.kill(slow.pid, signal.SIGCONT)
        done = running.result()
    for _ in range(3):
        if advice := re.search(r"--from \S+", done.stderr):
            done = h.receivers[0].run("import", "gap.pgdiode", *advice[0].split(), check=False)
    resumed = within(15, lambda: all(shows(mirror, row) for mirror in h.mirrors))
    promise(resumed, f"{said(done)}\n{[brief(mirror) for mirror in h.mirrors]}")


@pytest.mark.long
def test_an_import_fails_until_a_frozen_mirror_has_read_it(new_lab):
    h, _, row = two_mirrors_at_a_gap(new_lab)
    (receiver,), (running, frozen) = h.receivers, h.mirrors
    os.kill(frozen.pid, signal.SIGSTOP)
    try:
        done = receiver.run("import", "gap.pgdiode", check=False)
        wait_for_row(running, row)
    finally:
        os.kill(frozen.pid, signal.SIGCONT)
    advice = re.search(r"--from \S+", done.stderr)
    promise(done.returncode == 1 and advice, f"{said(done)}\n{brief(frozen)}")
    receiver.run("import", "gap.pgdiode", *advice[0].split())
    wait_for_row(frozen, row)


@pytest.mark.long
def test_an_import_waits_for_a_mirror_that_runs_on_a_slow_disk(new_lab):
    h = a_mirror_that_was_down(new_lab, 140)
    (mirror,), receiver = h.mirrors, h.receivers[0]
    mirror.stop()
    disk = BadDisk(mirror)
    mirror.start()
    row = commit(h)
    files = ["--wal-dir", h.primary.home / "data/pg_wal"]
    h.sender.run("export", *gap_of(mirror), *files, "--out", "gap.pgdiode")
    running = []
    with ThreadPoolExecutor() as pool:

        def begin():
            running.append(pool.submit(receiver.run, "import", "gap.pgdiode", check=False))

        with disk.suffering("stall", then=begin):
            wait(running, timeout=15)
        done = running[0].result()
    promise(done.returncode == 0, f"{said(done)}\n{brief(mirror)}")
    wait_for_row(mirror, row)


def test_an_import_fails_for_a_mirror_that_has_been_down_for_over_a_week(new_lab, after_labs):
    """A receiver that restarts dates its mirrors by their own clocks."""
    h, _, row = two_mirrors_at_a_gap(new_lab)
    (running, away), (receiver,) = h.mirrors, h.receivers
    away.stop()
    running.stop()
    clock = WrongClock(running)
    after_labs.callback(clock.remove_leftovers)
    clock.set(8 * 24 * 3600)
    running.start()
    for _ in range(2):
        done = receiver.run("import", "gap.pgdiode", check=False)
        promise(done.returncode == 1 and "is not reading it" in done.stderr, said(done))
        receiver.stop()
        receiver.start()
        receiver.wait_for_state("live")
    away.start()
    gap_of(away)
    receiver.run("import", "gap.pgdiode")
    wait_for_row(away, row)
