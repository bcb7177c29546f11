"""The WAL and the beacons do not show whether there is one history or two."""

import time

import psutil
from small_labs import FOR_COMMANDS, bring_up
from steps import brief, missed, shows, state, within
from story import commit, wait_for_copy
from verdict import open_bug, promise

from lab import LabError, plant
from lab.clock import WrongClock
from lab.tap import Tap


@open_bug("only a commit can prove that two stretches of WAL are one history", race=True)
def test_wal_with_no_commit_left_to_compare_is_no_gap(start_lab):
    """The sender dies in an import. The plant keeps all that is unsent, but not the commit before it."""
    lab = start_lab(receivers=1, primary_settings={"autovacuum": "off"})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    wait_for_copy(h)
    h.sender.stop()
    h.primary.stop()
    with plant.alone(lab, h.primary) as server:
        begin, _ = plant.import_rows(server)
    h.sender.start()
    try:
        plant.ship_part_of_import(h, begin)
    except (LabError, psutil.Error) as error:
        missed(f"the import was not held back: {error}")
    h.sender.kill()
    h.primary.restart(crash=True)
    h.primary.sql(
        """SELECT pg_replication_slot_advance(slot_name, greatest(restart_lsn, %s::pg_lsn + 17e6))
        FROM pg_replication_slots""",
        begin,
    )
    h.primary.sql("CHECKPOINT")
    row = commit(h)
    h.sender.start()
    within(25, lambda: shows(mirror, row) or state(mirror) == "halted/gap", 0.5)
    promise(shows(mirror, row), str(brief(mirror)))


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
