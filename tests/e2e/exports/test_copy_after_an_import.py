"""An import that did not end a halt leaves the other cure, a new base copy, as good as it was."""

import pytest
from kits.exports import gap_of, said, stream
from small_labs import FOR_COMMANDS, bring_up
from steps import brief, lsn_number, shows, within
from story import LOSSLESS, commit, send_a_copy, wait_for_row
from verdict import promise

from lab import wait_for


@pytest.mark.long
@pytest.mark.parametrize("imported", [True, False])
def test_a_reseed_ends_a_halt_that_an_import_did_not(new_lab, imported):
    """The export is shorter than the gap, as when a full receiver evicts more while it is carried across."""
    config = {"sender": {"spool.quota_mb": 32}, "receiver": {"spool.quota_mb": 96}}
    settings = {"wal_keep_size": "512MB"}
    lab = new_lab(FOR_COMMANDS, link_mbit=400, diode_args=LOSSLESS, config=config, primary_settings=settings)
    h = lab.historian
    (mirror,), (receiver,) = h.mirrors, h.receivers
    bring_up(lab)
    wait_for_row(mirror, commit(h))
    mirror.stop()
    stream(h, 112)
    mirror.start()
    first = gap_of(mirror)[1]
    if imported:
        last = h.primary.value("SELECT (%s::pg_lsn + 1e6)::text", first)
        files = ["--wal-dir", h.primary.home / "data/pg_wal"]
        h.sender.run("export", "--from", first, "--to", last, *files, "--out", "gap.pgdiode")
        done = receiver.run("import", "gap.pgdiode", check=False)
        wait_for(lambda: lsn_number(gap_of(mirror)[1]) >= lsn_number(last), "a halt after the import", 120)

    send_a_copy(h)
    row = commit(h)
    mirror.run("reseed")
    resumed = within(30, lambda: shows(mirror, row))
    promise(resumed, f"{brief(mirror)}\nThe receiver has {receiver.status()['spool']}")
    if imported:
        promise(done.returncode == 1 and "is still missing" in done.stderr, said(done))
