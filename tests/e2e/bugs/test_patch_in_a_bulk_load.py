"""A patch does not take a database that answers for one that PostgreSQL will not open."""

import time

from small_labs import FOR_COPIES
from steps import brief, within
from test_patch_cures import LOAD
from verdict import open_bug, promise

from lab import copies
from lab.plant import drop_slot, recycle_wal


@open_bug("it is applied though its WAL has no checkpoint from which readers can be let in")
def test_a_patch_that_is_taken_during_a_bulk_load_does_not_close_the_mirror(new_lab):
    """A transaction with over 64 subtransactions outlasts one gap and its patch, and ends in a second gap."""
    lab = new_lab(FOR_COPIES, config={"sender": {"copy.patch_from_mb": 0}})
    h = lab.historian
    (mirror,) = h.mirrors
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
        time.sleep(15)
        during = mirror.answers(), brief(mirror).get("closed_because")
        h.sender.stop()
        drop_slot(h.primary)
    recycle_wal(h.primary)
    h.sender.start()
    time.sleep(8)
    copies.wait_until_sent(h)
    mirror.run("reseed")
    after = bool(within(30, mirror.answers))
    promise(during[0] and after, f"it answers during the load: {during}; after it: {after}, {brief(mirror)}")
