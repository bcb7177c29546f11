"""A patch does not take a database that answers for one that PostgreSQL will not open."""

import pytest
from kits.copies import LOAD
from small_labs import FOR_COPIES
from steps import brief
from story import assert_mirrored
from verdict import promise

from lab import copies, wait_for
from lab.plant import drop_slot, recycle_wal


@pytest.mark.parametrize("second_gap", [False, True])
def test_a_patch_that_is_taken_during_a_bulk_load_does_not_close_the_mirror(new_lab, second_gap):
    """A transaction with over 64 subtransactions outlasts a gap and its patch. It may end in a second gap."""
    lab = new_lab(FOR_COPIES, config={"sender": {"copy.patch_from_mb": 0}})
    h = lab.historian
    (mirror,) = h.mirrors

    def patched():
        return "patches the database" in mirror.log()

    h.primary.sql("CREATE TABLE t (n int)")
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    copies.stop_shipping(h)
    with h.primary.connect() as loader, loader.transaction():
        loader.execute(LOAD)
        copies.open_gap(h)
        assert mirror.answers()
        mirror.run("reseed")
        wait_for(lambda: patched() or "64 subtransactions" in str(mirror.status()), "the patch to come", 60)
        promise(not patched() and mirror.answers(), f"during the load: {brief(mirror)}")
        if second_gap:
            h.sender.stop()
            drop_slot(h.primary)
    if second_gap:
        recycle_wal(h.primary)
        h.sender.start()
        wait_for(lambda: patched() or "can no longer be had" in mirror.log(), "the patch to be given up", 60)
        promise(not patched() and mirror.answers(), f"after the load: {brief(mirror)}")
        h.sender.run("resend", "--copy")
    h.primary.sql("CHECKPOINT")
    mirror.wait_for_state("live")
    assert_mirrored(h)
    assert patched() != second_gap
