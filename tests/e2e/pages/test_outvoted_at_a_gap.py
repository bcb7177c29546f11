"""A mirror that is outvoted on a page withholds it, and passes no gap without an order."""

from files_tools import DAMAGE, builds, settle
from kits.damage import SCRUB_OFTEN, lose_wal
from kits.unproven_pages import assert_withheld, lose_a_row, send_a_patch, settle_until, start
from steps import brief, noise, serving, within
from story import wait_for_cause
from verdict import promise


def test_a_restart_takes_no_outvoted_mirror_past_its_gap(new_lab):
    h = start(new_lab, mirrors=3, config=SCRUB_OFTEN)
    harmed, (receiver,) = h.mirrors[0], h.receivers
    lose_wal(h)
    for mirror in h.mirrors:
        wait_for_cause(mirror, "halted", "gap")
    lose_a_row(h, harmed)
    assert_withheld(harmed)

    harmed.stop()
    receiver.stop()
    harmed.start()
    yielded = within(10, lambda: DAMAGE in harmed.log())
    receiver.start()
    passed = yielded and within(30, lambda: serving(harmed))
    promise(not passed and builds(harmed) == 1, f"it was built {builds(harmed)} times: {brief(harmed)}")


def test_a_lone_mirror_that_a_patch_contradicts_stays_at_a_later_gap(new_lab):
    h = start(new_lab, spool_mb=48)
    (mirror,) = h.mirrors
    for _ in range(10):  # Then no spool has the whole copy.
        noise(h, 8)
        h.sync()
    settle(h)
    lose_a_row(h, mirror)
    send_a_patch(h, h.primary.lsn())
    settle_until(h, lambda: "other bytes in pages 0-" in mirror.log(), "the patch to be compared")

    lose_wal(h)
    passed = within(15, lambda: "the new database replaces the old one" in mirror.log())
    promise(not passed, f"it was built {builds(mirror)} times: {brief(mirror)}")
