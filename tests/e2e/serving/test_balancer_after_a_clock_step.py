"""The ordinary port keeps to the freshest mirror after the plant's clock is set back."""

import pytest
from story import commit, during, newest_row, wait_for_row
from verdict import promise

from lab.clock import WrongClock
from lab.front import SPREADS, Balancer, wait_to_reach

STEP = 20


@pytest.mark.parametrize("step", [-STEP, STEP])
@pytest.mark.parametrize("spread", SPREADS)
def test_the_ordinary_port_leads_to_no_mirror_that_is_far_behind(create_lab, request, step, spread):
    lab = create_lab(receivers=2, mirrors=2)
    h = lab.historian
    fresh, behind = h.mirrors
    behind.configure({"channel.receivers": behind.config()["channel.receivers"][1:]})
    clock = WrongClock(h.primary, h.sender)
    request.addfinalizer(clock.remove_leftovers)
    h.primary.restart()
    lab.start()
    lab.wait_until_ready()
    wait_for_row(behind, commit(h))
    with Balancer(h, spread) as ports:
        wait_to_reach(ports.ordinary, fresh, behind)
        h.receivers[1].stop()
        behind.wait_for_state("stale")
        row = commit(h)
        wait_for_row(fresh, row)
        clock.set(step)
        for _ in during(8):
            pass
        shown = {newest_row(ports.ordinary) for _ in during(STEP)} - {None}
        promise(shown == {row}, f"a mirror has had row {row} for over 8 s, and new sessions got {shown}")
