"""What a machine does with a file that brings one person back and removes another."""

import pytest
from kits.site_changes import OneMachine
from small_labs import FOR_COMMANDS
from steps import within
from verdict import open_bug, promise


@pytest.fixture
def site(new_lab, cleanup):
    """Its hub admits alice and carol. Its file has just had bob put back in carol's place."""
    site = OneMachine(new_lab(FOR_COMMANDS, hubs=1), cleanup)
    alice, _ = site.settings["hub.person"]
    assert site.apply({"hub.person": [alice, site.hub.person("carol")]}).returncode == 0
    assert site.admits("carol")
    site.write({})
    return site


def test_a_start_runs_the_last_good_file_and_says_so(site):
    site.service.stop(120)
    site.start()
    assert not site.admits("bob")
    promise(
        within(120, lambda: "the site file: " in site.hub.status().get("trouble", "")), "the hub's trouble"
    )


@open_bug("a file that is refused in its trial changes nothing")
def test_its_removal_counts(site):
    assert "bring back" in site.apply({}).stderr
    promise(not site.admits("carol"), "whether the hub admits carol")
