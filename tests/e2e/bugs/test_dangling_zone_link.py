"""Debian's zoneinfo/localtime is a link to /etc/localtime, which a machine need not have."""

import pytest
from steps import brief, serving, within
from story import during
from test_zone_files import own_copy, zone_directory
from verdict import open_bug, promise

from lab import wait_for

UNLISTED = open_bug("pg_timezone_names fails, and the whole inventory with it", race=True)


@pytest.mark.parametrize("link", [pytest.param("dangles", marks=UNLISTED), "resolves"])
def test_a_link_among_the_plants_zones_stops_no_mirror(create_lab, monkeypatch, link):
    lab = create_lab(receivers=1)
    h = lab.historian
    primary, mirror = h.primary, h.mirrors[0]
    zones = own_copy(primary, zone_directory(primary), monkeypatch)
    primary.restart()
    lab.start()
    lab.wait_until_ready()
    wait_for(lambda: serving(mirror), "the mirror to be live", 120)
    (zones / "localtime").unlink(missing_ok=True)
    (zones / "localtime").symlink_to("nowhere" if link == "dangles" else "UTC")
    h.sender.stop()
    h.sender.start()
    for _ in during(4):  # Until what it said before has expired.
        pass
    promise(within(20 if link == "dangles" else 120, lambda: serving(mirror)), f"it is {brief(mirror)}")
