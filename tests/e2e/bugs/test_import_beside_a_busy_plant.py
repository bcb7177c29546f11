"""The plant goes on writing while an operator imports the WAL of a gap."""

import pytest
from steps import brief, noise, repeating, shows, within
from story import commit
from test_carried_wal import a_mirror_that_was_down, gap_of, said
from verdict import promise


def import_beside_the_plant(h, missing):
    """The plant writes 1 MB/s."""
    h.sender.run("export", *missing, "--wal-dir", h.primary.home / "data/pg_wal", "--out", "gap.pgdiode")
    with repeating(lambda: noise(h, 1), 1):
        return h.receivers[0].run("import", "gap.pgdiode", check=False)


def test_an_import_of_just_the_gap_ends_the_halt_or_fails(new_lab):
    """The gap is an eighth of the receiver's quota. The plant can widen it before the first frame is in."""
    h = a_mirror_that_was_down(new_lab, 140)
    (mirror,) = h.mirrors
    missing = gap_of(mirror)
    row = commit(h)
    done = import_beside_the_plant(h, missing)
    if done.returncode == 0:
        promise(within(30, lambda: shows(mirror, row)), f"{said(done)}\n{brief(mirror)}")
    else:
        assert "is still missing" in done.stderr, said(done)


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
