"""A program whose settings are the same does not restart for a port that it gave up in an earlier apply."""

import pytest
from kits.site_changes import RECEIVER, OneMachine
from small_labs import FOR_COMMANDS
from verdict import promise

from lab import ports, wait_for


@pytest.mark.parametrize("port", ["unused", "given up"])
def test_a_new_fleet_page_restarts_no_receiver(new_lab, cleanup, port):
    site = OneMachine(new_lab(FOR_COMMANDS, hubs=1), cleanup)
    moved, unused = (f"127.0.0.1:{cleanup.enter_context(ports.claim())}" for _ in range(2))
    given_up = site.settings[RECEIVER + "status_listen"]
    site.settings[RECEIVER + "status_listen"] = moved
    assert site.apply({}).returncode == 0
    done = site.apply({"fleet.machines": ["m1"], "fleet.listen": unused if port == "unused" else given_up})
    assert done.returncode == 0, done.stderr
    wait_for(lambda: "fleet: started" in site.service.log(), "the fleet page to start", 60)
    stops = site.service.log().count("receivers: stopped")
    promise(stops == 0, f"{stops} stops of the receivers")
