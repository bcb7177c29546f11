"""Watching the fleet page."""

import contextlib
import tomllib

from kits.browser import start_browser
from mock_fleet import MockFleet

from lab import fleet


@contextlib.contextmanager
def watching(lab, names, hubs=()):
    """Yields the mocks, a browser on the page, and its server."""
    real = lab.historian
    real.receivers[0].wait_until(lambda status: status["link"]["recent"], "measure its link")
    real.mirrors[0].wait_for_state("live")
    with MockFleet(real, names) as mocks, start_browser() as browser:
        historians = {real.name: fleet.corporate_side(real), **mocks.addresses()}
        fleet.write_file(
            lab.fleet_file, tomllib.loads(lab.fleet_file.read_text())["listen"], historians, hubs
        )
        with fleet.serve(lab.fleet_file) as (url, server):
            browser.driver.get(url)
            yield mocks, browser, server
