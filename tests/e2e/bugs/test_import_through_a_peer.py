"""An import is made at a receiver with room, and the halted mirror follows only its full peer."""

import pytest
from steps import brief, shows, within
from story import commit, wait_for_row
from test_carried_wal import a_mirror_that_was_down, gap_of, said
from verdict import open_bug, promise


@pytest.mark.long
@open_bug("a full peer evicts an import as it fetches it", race=True)
def test_an_import_that_succeeds_reaches_a_mirror_behind_a_full_peer(new_lab):
    h = a_mirror_that_was_down(new_lab, 200, peer=True)
    (mirror,), (own, other) = h.mirrors, h.receivers
    row = commit(h)
    missing = [*gap_of(mirror)[:3], h.primary.lsn()]
    h.sender.run("export", *missing, "--wal-dir", h.primary.home / "data/pg_wal", "--out", "gap.pgdiode")
    done = other.run("import", "gap.pgdiode", check=False)
    resumed = within(30, lambda: shows(mirror, row))
    left = brief(mirror)
    own.run("import", "gap.pgdiode", check=not resumed)
    wait_for_row(mirror, row)
    promise(resumed or done.returncode != 0, f"{said(done)}\n{left}")
