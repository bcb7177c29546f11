"""The plant goes on writing while an operator imports the WAL of a gap."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from kits.exports import a_mirror_that_was_down, gap_of, said, stream
from steps import brief, lsn_number, noise, repeating, shows, within
from story import assert_mirrored, commit, wait_for_row
from verdict import promise

from lab import wait_for


def export(h, missing, out="gap.pgdiode"):
    h.sender.run("export", *missing, "--wal-dir", h.primary.home / "data/pg_wal", "--out", out)


def just_the_gap(h):
    """Up to the oldest WAL that the receiver has now."""
    return [*gap_of(h.mirrors[0])[:3], h.receivers[0].status()["spool"]["wal"][-1][0]]


def import_beside_the_plant(h, missing):
    """The plant writes 1 MB/s."""
    export(h, missing)
    with repeating(lambda: noise(h, 1), 1):
        return h.receivers[0].run("import", "gap.pgdiode", check=False)


def test_an_import_of_just_the_gap_ends_the_halt(new_lab):
    """The gap is an eighth of the receiver's quota. During the import, the plant writes a fortieth."""
    h = a_mirror_that_was_down(new_lab, 140)
    (mirror,), receiver = h.mirrors, h.receivers[0]
    row = commit(h)
    export(h, just_the_gap(h))
    with ThreadPoolExecutor() as pool:
        running = pool.submit(receiver.run, "import", "gap.pgdiode", check=False)
        receiver.wait_until(lambda status: status["repair"]["frames_from_media"] > 0, "begin the import")
        noise(h, 3)
        done = running.result()
    resumed = within(15, lambda: shows(mirror, row))
    promise(resumed and done.returncode == 0, f"{said(done)}\n{brief(mirror)}")


def test_a_gap_does_not_grow_while_the_mirror_has_room_for_the_wal_beyond_it(new_lab):
    h = a_mirror_that_was_down(new_lab, 140)
    (mirror,), receiver = h.mirrors, h.receivers[0]
    missing = gap_of(mirror)
    export(h, missing)
    while lsn_number(receiver.status()["spool"]["wal"][-1][0]) < lsn_number(missing[3]) + (16 << 20):
        stream(h, 4)
    mirror.kill()
    mirror.start()
    assert gap_of(mirror)[:2] == missing[:2]
    receiver.run("import", "gap.pgdiode")
    assert_mirrored(h)
    wait_for(lambda: not (mirror.data_dir / "waiting-wal").exists(), "the mirror to give the room back")


def carried_beside_the_plant(new_lab, missing):
    """Imports that range after the plant has written 12 MB more. Returns the outcome, and a row."""
    h = a_mirror_that_was_down(new_lab, 140)
    row = commit(h)
    export(h, missing(h))
    (mirror,) = h.mirrors
    mirror.stop()
    shutil.rmtree(mirror.data_dir / "waiting-wal", ignore_errors=True)  # As if it had no room for that.
    stream(h, 12)
    mirror.start()
    gap_of(mirror)
    return h, h.receivers[0].run("import", "gap.pgdiode", check=False), row


def test_the_range_that_the_mirror_names_closes_a_gap_that_has_grown_since(new_lab):
    h, done, row = carried_beside_the_plant(new_lab, lambda h: gap_of(h.mirrors[0]))
    promise(done.returncode == 0, said(done))
    wait_for_row(h.mirrors[0], row)


def test_an_import_names_what_the_gap_has_grown_by_and_that_ends_the_halt(new_lab):
    h, done, row = carried_beside_the_plant(new_lab, just_the_gap)
    named = re.search(r"WAL from (\S+) to (\S+) is still missing", done.stderr)
    assert done.returncode == 1 and named, said(done)
    export(h, ["--from", named[1], "--to", named[2]], "rest.pgdiode")
    h.receivers[0].run("import", "rest.pgdiode")
    wait_for_row(h.mirrors[0], row)


@pytest.mark.long
def test_an_import_at_a_full_receiver_outruns_the_plant(new_lab):
    """The gap is over half of the quota, and the export goes up to the plant's present."""
    h = a_mirror_that_was_down(new_lab, 200)
    (mirror,) = h.mirrors
    missing = [*gap_of(mirror)[:3], h.primary.lsn()]
    row = commit(h)
    done = import_beside_the_plant(h, missing)
    resumed = within(30, lambda: shows(mirror, row))
    promise(resumed and done.returncode == 0, f"{said(done)}\n{brief(mirror)}")
