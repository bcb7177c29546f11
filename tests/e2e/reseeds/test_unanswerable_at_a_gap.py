"""A mirror that is closed for one of the plant's settings passes no gap without an order either."""

import pytest
from files_tools import DAMAGE, builds
from kits.damage import SCRUB_OFTEN, lose_wal
from kits.unproven_pages import lose_a_row, start
from steps import brief, within
from story import wait_for_cause
from verdict import promise


@pytest.mark.long
@pytest.mark.parametrize("closed", [True, False])
def test_a_restart_takes_no_closed_mirror_past_its_gap(new_lab, closed):
    h = start(new_lab, mirrors=3, config=SCRUB_OFTEN)
    harmed, (receiver,) = h.mirrors[0], h.receivers
    if closed:  # The setting is too large to cross.
        with open(h.primary.data_dir / "postgresql.auto.conf", "a") as settings:
            settings.write(f"app.huge = '{'x' * 40_000}'\n")
        h.primary.sql("SELECT pg_reload_conf()")
        wait_for_cause(harmed, "halted", "unanswerable")
    lose_wal(h)
    for mirror in h.mirrors:
        wait_for_cause(mirror, "halted", "gap")
    lose_a_row(h, harmed)

    receiver.stop()
    for mirror in h.mirrors:
        mirror.stop()
    for mirror in h.mirrors:
        mirror.start()
    yielded = within(15, lambda: DAMAGE in harmed.log())
    receiver.start()
    passed = yielded and within(30, lambda: builds(harmed) > 1)
    promise(not passed, f"it was built {builds(harmed)} times: {brief(harmed)}")
