"""The WAL and the beacons do not show whether there is one history or two."""

import time

from small_labs import FOR_COMMANDS, bring_up
from steps import brief, state, within
from story import wait_for_copy
from verdict import open_bug, promise

from lab import plant
from lab.clock import WrongClock
from lab.tap import Tap


AHEAD = 15


@open_bug("it is the same, byte for byte, as a clone with a right clock", race=True)
def test_a_recording_of_a_clone_whose_clock_ran_ahead_is_not_a_second_plant(new_lab, after_labs):
    """The clone is gone by the time that its packets reach the fibre."""
    lab = new_lab(FOR_COMMANDS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    bring_up(lab)
    wait_for_copy(h)
    recording = []
    with Tap.replacing(h.proxy) as tap:
        with Tap(f"{h.sender.host}:0", []) as recorder:
            recorder.passes = lambda packet: recording.append((time.monotonic(), packet))
            clone = plant.Clone(lab)
            clone.sender.configure({"link.to": [recorder.listen]})
            clock = WrongClock(clone.primary, clone.sender)
            after_labs.callback(clock.remove_leftovers)
            clock.set(AHEAD)
            with clone:
                clone.sender.wait_until(lambda status: status["plant"]["streaming"], "stream", 120)
                time.sleep(6)
        for at, packet in recording:
            time.sleep(max(0, at + AHEAD - time.monotonic()))
            tap.send(packet)
        alarm = within(3, lambda: state(mirror) == "stale/two_plants")
        promise(not alarm, str(brief(mirror)))
