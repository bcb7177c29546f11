"""The ordinary port keeps to the freshest mirror when the plant comes back with its clock set back."""

import pytest
from steps import within
from story import commit, newest_row, wait_for_row
from verdict import promise

from lab.clock import WrongClock
from lab.front import SPREADS, Balancer, wait_to_reach
from lab.plant import start


@pytest.mark.parametrize("step", [-3600, 3600])
@pytest.mark.parametrize("spread", SPREADS)
def test_the_ordinary_port_leads_to_no_mirror_that_has_missed_the_plants_return(
    create_lab, request, step, spread
):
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
        h.sender.stop()
        h.primary.stop()
        behind.wait_for_state("stale")
        h.receivers[1].stop()
        clock.set(step)
        start(h.primary)
        h.sender.start()
        row = commit(h)
        wait_for_row(fresh, row)
        reached = within(120, lambda: {newest_row(ports.ordinary) for _ in range(6)} == {row})
        shown = newest_row(ports.ordinary)
        promise(reached, f"a mirror has row {row}, and a new session got {shown}")
