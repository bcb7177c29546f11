"""The plant's server has files of its own, as in a container, and the sender reaches it over loopback."""

import shutil
from pathlib import Path

import pytest
from kits.zone_files import fact, outcome, own_copy, zone_directory
from steps import within
from verdict import promise

pytestmark = pytest.mark.cold


@pytest.mark.parametrize("senders_zones", ["its own", "none"])
def test_an_update_of_zones_that_the_sender_cannot_see_needs_no_round(create_lab, monkeypatch, senders_zones):
    """The manual allows 25 s for a change to the present rules. Only a whole round meets all these zones."""
    lab = create_lab(receivers=1)
    h = lab.historian
    primary, mirror = h.primary, h.mirrors[0]
    directory = zone_directory(primary)
    zones, senders = (own_copy(daemon, directory, monkeypatch) for daemon in (primary, h.sender))
    if senders_zones == "none":
        shutil.rmtree(senders)
        senders.mkdir()
    primary.restart()
    lab.start()
    lab.wait_until_ready()
    listed = primary.sql("SELECT name FROM pg_timezone_names WHERE name ~ '^[A-Z].*/' AND name !~ 'Kat'")
    names = [name for (name,) in listed[::30]]
    for name in names:
        shutil.copy(zones / "Asia/Kathmandu", zones / f"{name}.dpkg-new")
        (zones / f"{name}.dpkg-new").rename(zones / name)
    there = "SELECT (timestamptz '2022-01-01 12:00+00' AT TIME ZONE '{}')::text".format

    def wrong():
        answers = {name: outcome(mirror, there(name)) for name in names}
        return [n for n, rows in answers.items() if isinstance(rows, list) and rows != primary.sql(there(n))]

    known = within(40, lambda: not wrong(), 0.5)
    promise(known, f"it is {mirror.status()['state']}, with the old rules of {wrong()}")


def test_frequent_reloads_do_not_stop_the_round(create_lab, monkeypatch):
    """Only the round finds a change in distant years."""
    lab = create_lab(receivers=1)
    h = lab.historian
    directory = zone_directory(h.primary)
    zones, _ = (own_copy(daemon, directory, monkeypatch) for daemon in (h.primary, h.sender))
    h.primary.restart()
    lab.start()
    lab.wait_until_ready()
    shutil.copy(zones / "Europe/Rome", zones / "new.dpkg-new")
    (zones / "new.dpkg-new").rename(zones / "Europe/Berlin")
    query = "SELECT (timestamptz '1977-07-01 12:00+00' AT TIME ZONE 'Europe/Berlin')::text"
    assert h.primary.value(query) == "1977-07-01 14:00:00"

    def refused():
        h.primary.sql("SELECT pg_reload_conf()")
        return "Europe/Berlin" in str(outcome(h.mirrors[0], query))

    promise(within(240, refused, 3), "the mirror has the old rules")


def test_an_edit_of_abbreviations_that_the_sender_cannot_see_needs_no_round(create_lab, monkeypatch):
    """The manual allows 25 s. A round takes 100 s, so it cannot explain two edits."""
    lab = create_lab(receivers=1)
    h = lab.historian
    directory = Path(fact(h.primary, "SHAREDIR"), "timezonesets")
    sets, _ = (own_copy(daemon, directory, monkeypatch) for daemon in (h.primary, h.sender))
    h.primary.restart()
    lab.start()
    lab.wait_until_ready()

    def noon(server):
        query = "SELECT (timestamptz '2022-07-01 12:00 IST' AT TIME ZONE 'UTC')::time::text"
        return outcome(server, query, options="-c timezone_abbreviations=India")

    for offset, time in (19860, "06:29:00"), (19920, "06:28:00"):
        with open(sets / "India", "a") as file:
            file.write(f"IST {offset}\n")
        assert noon(h.primary) == [(time,)]
        promise(within(40, lambda: noon(h.mirrors[0]) == [(time,)], 0.5), "the mirror has the old meaning")
