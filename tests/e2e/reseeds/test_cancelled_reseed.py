"""`pgdiode reseed --cancel` keeps the database, whenever it says so."""

import pytest
from kits.procedures import giving
from small_labs import FOR_COMMANDS, bring_up
from steps import filler, within
from story import commit, wait_for_cause, wait_for_row
from verdict import promise


@pytest.mark.parametrize("when", ["after", "across"])
def test_a_reseed_that_is_cancelled_around_a_start_replaces_nothing(new_lab, when):
    """A start reads the last WAL segment again, which takes a moment if segments are large."""
    sizes = {"max_wal_size": "1GB", "min_wal_size": "512MB"}
    lab = new_lab(FOR_COMMANDS, initdb_args=["--wal-segsize=256"], primary_settings=sizes)
    h = lab.historian
    (mirror,), (receiver,) = h.mirrors, h.receivers
    bring_up(lab)
    filler(h, 220)
    wait_for_row(mirror, commit(h))
    receiver.stop()  # So the reseed waits for a copy.
    wait_for_cause(mirror, "stale", "receivers_down")
    mirror.run("reseed")
    mirror.stop()

    if when == "after":
        mirror.start()
        mirror.wait_until(lambda status: status["open"], "open")
    with giving(mirror, "reseed", "--cancel") as cancel:
        if when == "across":
            mirror.start()
        said, _ = cancel.communicate()
    assert cancel.returncode == 0, said
    receiver.start()
    replaced = within(15, lambda: "replaces the old one" in mirror.log())
    promise(not replaced, f"{said}{mirror.run('logbook').stdout}")
