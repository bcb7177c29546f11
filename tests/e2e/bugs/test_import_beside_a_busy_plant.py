"""The plant goes on writing while an operator imports the WAL of a gap."""

from steps import brief, noise, repeating, shows, within
from story import commit
from test_carried_wal import a_mirror_that_was_down, gap_of, said
from verdict import open_bug, promise


@open_bug("new WAL evicts what follows the gap while the import waits for room", race=True)
def test_an_import_at_a_full_receiver_ends_the_halt_while_the_plant_writes(new_lab):
    """The gap is an eighth of the receiver's quota, and the plant writes 1 MB/s."""
    h = a_mirror_that_was_down(new_lab, 140)
    (mirror,), (own, _) = h.mirrors, h.receivers
    missing = gap_of(mirror)
    row = commit(h)
    h.sender.run("export", *missing, "--wal-dir", h.primary.home / "data/pg_wal", "--out", "gap.pgdiode")
    with repeating(lambda: noise(h, 1), 1):
        done = own.run("import", "gap.pgdiode", check=False)
    resumed = within(15, lambda: shows(mirror, row))
    promise(resumed, f"{said(done)}\n{brief(mirror)}")
