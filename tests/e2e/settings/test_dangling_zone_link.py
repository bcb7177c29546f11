"""Debian's zoneinfo/localtime is a link to /etc/localtime, which a machine need not have."""

import shutil

import pytest
from kits.zone_files import NAMES, outcome, own_copy, zone_directory
from steps import brief, serving, within
from story import during
from verdict import promise

from lab import wait_for

pytestmark = pytest.mark.cold

THERE = "SELECT (timestamptz '2006-03-20 12:00+00' AT TIME ZONE '{}')::text".format


@pytest.mark.parametrize("link", ["dangles", "resolves"])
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


def dangle(zones):
    (zones / "localtime").unlink(missing_ok=True)
    (zones / "localtime").symlink_to("nowhere")


@pytest.mark.parametrize("senders_zones", ["the plant's", "none"])
def test_a_plant_that_never_listed_its_zones_gets_a_right_mirror(create_lab, monkeypatch, senders_zones):
    lab = create_lab(receivers=1)
    h = lab.historian
    primary, mirror = h.primary, h.mirrors[0]
    directory = zone_directory(primary)
    zones, own = (own_copy(daemon, directory, monkeypatch) for daemon in (primary, mirror))
    if senders_zones == "none":
        empty = own_copy(h.sender, directory, monkeypatch)
        shutil.rmtree(empty)
        empty.mkdir()
    dangle(zones)
    (own / "EST5EDT").unlink()
    for name in ("Africa/Lagos", "Europe/Rome"):
        (zones / name).unlink()
        shutil.copy(zones / "Asia/Kathmandu", zones / name)
    primary.configure({"timezone": "europe/rome"})
    primary.restart()
    lab.start()
    lab.wait_until_ready()

    noon = "SELECT timestamptz '2006-03-20 12:00+00'::text"
    assert outcome(mirror, noon) == primary.sql(noon) == [("2006-03-20 17:45:00+05:45",)]
    for name in ("Africa/Lagos", "EST5EDT"):
        assert "not as on the plant" in outcome(mirror, THERE(name))
    tokyo = outcome(mirror, THERE("Asia/Tokyo"))
    missed = senders_zones == "none" and "not as on the plant" in tokyo
    assert missed or tokyo == primary.sql(THERE("Asia/Tokyo"))
    assert "could not stat" in outcome(primary, NAMES)
    assert "not be as on the plant" in outcome(mirror, NAMES)

    shutil.copy(zones / "Asia/Tokyo", zones.parent / "localtime")
    (zones.parent / "localtime").rename(zones / "localtime")
    if senders_zones == "none":
        h.sender.stop()  # It spares the wait for the next round.
        h.sender.start()
    for query in (THERE("localtime"), THERE("Asia/Tokyo")):
        wait_for(lambda query=query: outcome(mirror, query) == primary.sql(query), "the mended zones")


def test_a_link_among_the_mirrors_zones_stops_no_mirror(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    directory = zone_directory(primary)
    zones, own = (own_copy(daemon, directory, monkeypatch) for daemon in (primary, mirror))
    (zones / "localtime").unlink(missing_ok=True)
    shutil.copy(zones / "Europe/Berlin", zones / "localtime")
    dangle(own)
    primary.restart()
    lab.start()
    lab.wait_until_ready()
    for name in ("localtime", "Asia/Tokyo"):
        assert outcome(mirror, THERE(name)) == primary.sql(THERE(name))
    listed = outcome(mirror, NAMES)
    assert isinstance(listed, str) or listed == primary.sql(NAMES)
