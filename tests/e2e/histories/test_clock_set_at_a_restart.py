"""The sender's clock is put right while it restarts, and its last packets reach a new receiver late."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from small_labs import FOR_COMMANDS, bring_up
from steps import brief, shows, state, within
from story import commit, wait_for_copy

from lab.clock import WrongClock
from lab.plant import PATIENCE
from lab.tap import Tap


def test_two_runs_of_one_machine_are_not_two_plants(new_lab, after_labs):
    lab = new_lab(FOR_COMMANDS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    clock = WrongClock(h.sender)
    after_labs.callback(clock.remove_leftovers)
    bring_up(lab)
    wait_for_copy(h)
    late = []
    with Tap.replacing(h.proxy) as tap:
        clock.set(-8)
        assert within(PATIENCE, lambda: state(mirror) == "stale/clock")
        tap.passes = lambda packet: late.append((time.monotonic(), packet))
        assert within(PATIENCE, lambda: late and late[-1][0] - late[0][0] > 4)
        h.sender.stop()
        clock.set(0)
        tap.passes = lambda packet: True
        for receiver in h.receivers:  # So that it cannot see the delay.
            receiver.kill()
            receiver.wipe()
            receiver.start()
        delay = time.monotonic() - late[0][0]
        if delay > 9:
            pytest.skip("the restart took so long that those packets could be a clone's")

        def deliver():
            for at, packet in late:
                time.sleep(max(0, at + delay - time.monotonic()))
                tap.send(packet)

        with ThreadPoolExecutor() as pool:
            delivered = pool.submit(deliver)
            time.sleep(2.4)  # The receiver takes that run for the plant.
            h.sender.start()
            delivered.result()
        row = commit(h)
        within(PATIENCE, lambda: state(mirror) == "stale/two_plants" or shows(mirror, row))
        within(PATIENCE, lambda: state(mirror) in ("live/", "stale/two_plants"))
        assert state(mirror) == "live/", brief(mirror)
        assert shows(mirror, row)
