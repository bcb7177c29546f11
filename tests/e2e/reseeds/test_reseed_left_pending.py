"""A reseed that was ordered to pass a gap does not pass a later fork."""

import pytest
from kits.procedures import SMALL, carry, outlast_the_spool
from steps import brief, within
from story import commit, newest_row, wait_for_copy, wait_for_row, write
from verdict import promise

from lab import plant, wait_for
from lab.disk import Snapshot


@pytest.mark.long
def test_a_gap_that_has_healed_leaves_no_reseed_pending(start_lab):
    """The halt names two cures. The reseed waits for a copy, so the operator carries the WAL across."""
    config = {"sender": {"spool.quota_mb": 32}, "receiver": {"spool.quota_mb": 128}}
    h = start_lab(commit, config=config, primary_settings={"wal_keep_size": "1GB"}, **SMALL).historian
    (mirror,) = h.mirrors
    while h.receivers[0].status()["spool"]["copy_bytes"]:  # As in time it does, the first copy gives way.
        wait_for_row(mirror, write(h, 8))
    h.proxy.cut()
    missing = outlast_the_spool(h)
    mirror.run("reseed")
    assert carry(h, missing).returncode == 0
    wait_for_row(mirror, commit(h))
    mirror.wait_for_state("live")
    h.primary.sql("TRUNCATE notes")  # So that the next copy is small.

    h.primary.stop()
    backup = Snapshot(h.primary)
    plant.start(h.primary)
    row = write(h, 4)
    wait_for_row(mirror, row)
    h.primary.stop()
    backup.restore()
    plant.start(h.primary)
    wait_for(lambda: "forked" in h.sender.log(), "the sender to see the fork", 120)
    wait_for_copy(h)

    lost = within(15, lambda: newest_row(mirror) not in (row, None))
    promise(not lost, f"it shows row {newest_row(mirror)} for {row}: {brief(mirror)}")
