"""What a machine does with a file that brings one person back and removes another."""

import pytest
from kits.site_changes import OneMachine
from small_labs import FOR_COMMANDS
from steps import within
from verdict import promise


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


def test_its_removal_counts(site):
    assert "bring back" in site.apply({}).stderr
    promise(not site.admits("carol"), "whether the hub admits carol")
    site.service.stop(120)
    site.start()
    promise(not site.admits("carol") and not site.admits("bob"), "whom the hub admits after a restart")


def test_a_slip_shuts_nobody_out_but_a_mistake_elsewhere_does_not_save_them(site):
    only_alice = [site.hub.person("alice")]
    site.refuses({"hub.person": None, "hub.persons": only_alice}, "is not a key")
    assert site.admits("alice") and site.admits("carol")
    site.refuses({"hub.person": only_alice, "historian.h1.number": "one"}, "must be a number")
    assert site.admits("alice") and not site.admits("carol")


def test_a_service_that_cannot_write_says_so_and_goes_on_trying(site):
    site.service.stop(120)
    site.write({"hub.person": [site.hub.person("alice"), site.hub.person("dave")]})
    state = site.service.home / "data"
    state.chmod(0o500)
    site.start()

    def is_told():
        return "the site file: " in site.hub.status().get("trouble", "")

    promise(within(60, is_told), "the hub's trouble")
    state.chmod(0o700)
    promise(within(120, lambda: site.admits("dave") and not is_told()), "whether the file is taken up")
    assert not site.admits("carol")
