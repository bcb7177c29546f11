"""The plant's own history is taken for another, or another for the plant's."""

import time

import psutil
from files_tools import flip
from small_labs import FOR_COMMANDS, FOR_LINK, bring_up
from steps import brief, lsn_number, missed, shows, state, within
from story import commit, wait_for_copy
from test_signed_history import switch, text
from verdict import open_bug, promise

from lab import LabError, plant
from lab.clock import WrongClock
from lab.tap import Tap


def test_a_sender_with_an_empty_disk_does_not_sign_the_wal_files_of_a_clone(new_lab):
    lab = new_lab(FOR_COMMANDS, initdb_args=["--wal-segsize=1"], primary_settings={"wal_keep_size": "64MB"})
    h = lab.historian
    h.primary.sql("CREATE TABLE events (what text)")
    bring_up(lab)
    h.sender.stop()
    h.sender.wipe()
    switch(h.primary, 2)
    first = h.primary.lsn()
    h.primary.stop()
    lab.site.run(["cp", "-a", h.primary.home / "data", "original"])
    with plant.alone(lab, h.primary) as clone:
        clone.sql("INSERT INTO events VALUES ('clone')")
        last = clone.lsn()
        switch(clone, 2)
    lab.site.run(["mv", h.primary.home / "data", "clone"])
    lab.site.run(["mv", "original", h.primary.home / "data"])
    plant.start(h.primary)
    h.primary.sql("INSERT INTO events VALUES ('plant')")

    files = ["--wal-dir", "clone/pg_wal", "--out", "gap.pgdiode"]
    done = h.sender.run("export", "--from", first, "--to", last, *files, check=False)
    promise(done.returncode != 0, f"export exits {done.returncode}: {done.stdout}{done.stderr}")


def test_mirrors_go_on_once_rot_in_a_record_of_48_mb_is_mended(new_lab):
    lab = new_lab(FOR_LINK)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    bring_up(lab)
    wait_for_copy(h)
    h.sender.stop()
    rot = lsn_number(h.primary.lsn()) // 8192 * 8192 + (2 << 20) + 4000
    h.primary.sql("SELECT pg_logical_emit_message(true, 'test', repeat('x', 48000000))")
    row = commit(h)
    name, offset = h.primary.sql("SELECT * FROM pg_walfile_name_offset(%s::pg_lsn)", text(rot))[0]
    segment = lab.site.home / "segment"  # This name outlasts the plant's own.
    segment.hardlink_to(h.primary.data_dir / "pg_wal" / name)
    flip(segment, offset)
    h.sender.start()
    within(15, lambda: h.sender.status().get("plant", {}).get("trouble"))
    flip(segment, offset)
    promise(within(20, lambda: shows(mirror, row), 0.5), f"20 s after the mending: {brief(mirror)}")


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
