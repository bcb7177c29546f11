"""`export --for-plant` does not take a backfill of WAL that it has for another history."""

import pytest
from burnt_plant import Fire
from kits.exports import switch
from small_labs import FOR_PLANT, bring_up
from steps import add_standby
from story import LOSSLESS, commit, wait_for_copy, wait_for_row
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


@pytest.mark.parametrize("keeps", ["32MB", "16MB"])
def test_an_export_that_has_every_commit_needs_no_partial(new_lab, keeps):
    """The plant fails over and loses its sender. It burns before the new sender's base copy has ended."""
    lab = new_lab(FOR_PLANT, diode_args=LOSSLESS, primary_settings={"wal_keep_size": keeps})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    standby = add_standby(lab)
    bring_up(lab)
    wait_for_copy(h)
    h.primary.sql("CREATE TABLE ballast AS SELECT repeat('x', 1000) FROM generate_series(1, 60000)")
    switch(h.primary, 3)
    wait_for_row(mirror, commit(h))
    h.primary.stop()
    h.wait_for_lsn(standby.value("SELECT pg_last_wal_receive_lsn()::text"), PATIENCE)
    h.sender.kill()
    h.sender.wipe()
    standby.promote()
    commit(h)
    standby.sql("CHECKPOINT")
    h.sender.configure({"copy.max_mb_per_s": 1})
    h.sender.start()
    wait_for(lambda: "the earlier WAL has been shipped" in h.sender.log(), "the backfill", PATIENCE)
    row = commit(h)
    wait_for_row(mirror, row)

    fire = Fire(lab)
    done = fire.export(check=False)
    if done.returncode:
        fire.export("--partial")
    fire.restore()
    fire.start_primary()
    assert h.primary.value("SELECT max(n) FROM notes") == row
    promise(done.returncode == 0, done.stderr)
