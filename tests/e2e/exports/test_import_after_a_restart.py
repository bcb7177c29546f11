"""An import fails if a stopped mirror will not find its WAL, though the receiver has restarted."""

import pytest
from kits.exports import said, two_mirrors_at_a_gap
from steps import brief, shows, within
from story import wait_for_row
from verdict import promise


@pytest.mark.long
@pytest.mark.parametrize("restart", [True, False], ids=["restart", "none"])
def test_an_import_that_succeeds_ends_the_halt_of_a_stopped_mirror(new_lab, restart):
    h, _, row = two_mirrors_at_a_gap(new_lab)
    (receiver,), (running, stopped) = h.receivers, h.mirrors
    stopped.stop()
    if restart:
        receiver.stop()
        receiver.start()
        receiver.wait_for_state("live")
    done = receiver.run("import", "gap.pgdiode", check=False)
    wait_for_row(running, row)
    stopped.start()
    promise(
        done.returncode == 1 or within(20, lambda: shows(stopped, row)), f"{said(done)}\n{brief(stopped)}"
    )
