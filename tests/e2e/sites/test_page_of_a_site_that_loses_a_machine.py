"""As in the set-up guide, the only balancer stands beside a receiver and a mirror. That machine is lost."""

import subprocess

import pytest
from kits.browser import start_browser
from small_site import FLEET, HUB, ORDINARY, read, wait_to_read

pytestmark = pytest.mark.long


def test_the_page_says_that_readers_are_refused_and_names_all_that_is_lost(site):
    both = ("corp-a", "corp-b")
    site.start(f'[balancer]\nmachines = ["corp-b"]\n{FLEET}{site.hub()}', receivers=both, mirrors=both)
    site.join()
    wait_to_read(ORDINARY, machine="corp-b")
    wait_to_read(HUB)
    with start_browser(1366, 768) as browser:
        browser.driver.get("http://10.1.0.11:6170/")
        browser.wait_for("td.note", f"10.1.0.12:{ORDINARY}")

        subprocess.run("ip link set lan12 down".split(), check=True)
        browser.wait_for(".served", f"Readers are refused at 10.1.0.12:{ORDINARY}")
        assert not read(ORDINARY, machine="corp-b")[0]
        browser.wait_until("td.note", lambda found: found[0].count("corp-b") >= 2)
        browser.wait_until(".hub", lambda found: "corp-b of north" in found[0] and "since" in found[0])
        browser.wait_until(
            "title", lambda found: "refusing readers" in found[0] and "hub degraded" in found[0]
        )

        subprocess.run("ip link set lan12 up".split(), check=True)
        browser.wait_for("td.note", f"10.1.0.12:{ORDINARY}")
