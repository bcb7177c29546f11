"""A mirror follows only a full receiver, and the WAL of its gap is at that receiver's peer."""

import pytest
from steps import brief, shows, within
from story import commit
from test_carried_wal import a_mirror_that_was_down, gap_of, said
from verdict import promise


@pytest.mark.long
@pytest.mark.parametrize("case", ["room", "full", "mirror stopped"])
def test_an_import_that_succeeds_reaches_a_mirror_behind_a_full_peer(new_lab, case):
    """Both receivers have evicted the gap. The one that takes the import is full, or has been given room."""
    h = a_mirror_that_was_down(new_lab, 200, peer=True, other_quota_mb=128)
    (mirror,), (_, other) = h.mirrors, h.receivers
    row = commit(h)
    missing = [*gap_of(mirror)[:3], h.primary.lsn()]
    h.sender.run("export", *missing, "--wal-dir", h.primary.home / "data/pg_wal", "--out", "gap.pgdiode")
    if case != "full":
        other.stop()
        other.configure({"spool.quota_mb": 512})
        other.start()
        other.wait_for_state("live")
    if case == "mirror stopped":
        mirror.stop()
    done = other.run("import", "gap.pgdiode", check=False)
    if case == "mirror stopped":
        mirror.start()
    resumed = within(30, lambda: shows(mirror, row))
    promise(resumed and done.returncode == 0, f"{said(done)}\n{brief(mirror)}")


@pytest.mark.long
def test_a_full_receiver_passes_on_what_it_has_evicted_and_its_peer_still_holds(new_lab):
    h = a_mirror_that_was_down(new_lab, 200, peer=True)
    (mirror,) = h.mirrors
    row = commit(h)
    promise(within(30, lambda: shows(mirror, row)), str(brief(mirror)))
