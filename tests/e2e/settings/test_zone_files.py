"""The two machines' files about time zones differ. A query gives the plant's answer, or fails."""

import re
import shutil
import subprocess
from pathlib import Path

import psycopg
import pytest
from handlers import HANDLER, handled, outcome_in
from kits.zone_files import NAMES, fact, outcome, own_copy, zone_directory
from steps import within
from verdict import promise

from lab import wait_for

pytestmark = pytest.mark.cold


def judge(lab, query):
    h, mirror = lab.historian, lab.historian.mirrors[0]
    lab.start()
    state = mirror.wait_until(lambda status: status["state"] in ("live", "halted"), "judge its files")[
        "state"
    ]
    expected = h.primary.value(query)
    try:
        answer = mirror.value(query)
    except psycopg.DatabaseError:
        return
    promise(answer == expected, f"{answer} for {expected}, as {state}: {mirror.status()['warnings']}")


def test_an_abbreviation_means_what_it_means_on_the_plant(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    primary = lab.historian.primary
    sets = own_copy(primary, Path(fact(primary, "SHAREDIR"), "timezonesets"), monkeypatch)
    # PostgreSQL takes IST for Israel's time, and this plant for Ireland's.
    text, edits = re.subn(r"(?m)^IST\s+7200", "IST 3600 D", (sets / "Default").read_text())
    assert edits == 1
    (sets / "Default").write_text(text)
    primary.restart()
    judge(lab, "SELECT (timestamptz '2022-07-01 12:00 IST' AT TIME ZONE 'UTC')::text")


@pytest.mark.parametrize("fault", ["missing", "differs"])
def test_a_zone_whose_name_is_also_a_rule_is_the_plants(create_lab, monkeypatch, fault):
    lab = create_lab(receivers=1)
    h = lab.historian
    zones = own_copy(h.mirrors[0], zone_directory(h.primary), monkeypatch)
    # Newer systems have such names only in the package tzdata-legacy.
    (zones / "EST5EDT").unlink()
    if fault == "differs":
        shutil.copy(zones / "America/Detroit", zones / "EST5EDT")
    else:
        h.primary.configure({"timezone": "EST5EDT"})
        h.primary.restart()
    judge(lab, "SELECT (timestamptz '2006-03-20 12:00+00' AT TIME ZONE 'EST5EDT')::text")


def test_no_zone_is_silently_missing_or_read_as_a_rule(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    directory = zone_directory(primary)
    plants, own = (own_copy(daemon, directory, monkeypatch) for daemon in (primary, mirror))
    for zones, zone in ((plants, "Europe/Berlin"), (own, "America/Chicago")):
        shutil.rmtree(zones / "posix", ignore_errors=True)  # Its links would dangle.
        (zones / "localtime").unlink(missing_ok=True)
        shutil.copy(zones / zone, zones / "localtime")
    (plants / "PST8PDT").unlink()
    primary.restart()
    primary.sql(HANDLER)
    lab.start()
    lab.wait_until_ready()

    # Another zone of the machine, and one that only the mirror has, cost nothing.
    there = "SELECT (timestamptz '{}-03-20 12:00+00' AT TIME ZONE '{}')::text".format
    for query in (NAMES, there(2006, "PST8PDT"), there(2500, "localtime")):
        assert outcome(mirror, query) == primary.sql(query)
    assert not [warning for warning in mirror.status()["warnings"] if "time zone" in warning]

    for name in ("Antarctica/Troll", "EST5EDT"):
        (own / name).unlink()
        wait_for(lambda: "not be as on the plant" in outcome(mirror, NAMES), "the list to be refused")
        assert outcome_in(mirror.connect(), handled(NAMES)) == "FATAL 58000"
        if name == "EST5EDT":
            assert outcome_in(mirror.connect(), handled(there(2006, "est5edt"))) == "FATAL 58000"
            assert "not as on the plant" in outcome(mirror, there(2006, "est5edt"))
            assert "not as on the plant" in outcome(mirror, "SELECT", options="-c TimeZone=EST5EDT")
        shutil.copy(plants / name, own / name)
        wait_for(lambda: outcome(mirror, NAMES) == primary.sql(NAMES), "the list to be offered")


def test_abbreviations_follow_the_plants_reload_in_each_set(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    sets = own_copy(primary, Path(fact(primary, "SHAREDIR"), "timezonesets"), monkeypatch)
    primary.restart()
    lab.start()
    lab.wait_until_ready()
    listed = "SELECT * FROM pg_timezone_abbrevs ORDER BY 1"
    assert outcome(mirror, listed) == primary.sql(listed)

    def edit(name, lines):
        (sets / name).write_text(f"{(sets / name).read_text()}@OVERRIDE\n{lines}\n")

    edit("Default", "IST 3600 D\nWORKS -900\nMSK Europe/Lisbon")
    edit("India", "IST 19860")
    primary.sql("SELECT pg_reload_conf()")
    noon = "SELECT (timestamptz '2022-07-01 12:00 {}' AT TIME ZONE 'UTC')::text".format
    wait_for(lambda: outcome(mirror, noon("WORKS")) == [("2022-07-01 12:15:00",)], "the new abbreviation")
    assert outcome(mirror, noon("IST")) == primary.sql(noon("IST")) == [("2022-07-01 11:00:00",)]
    india = {"options": "-c timezone_abbreviations=India"}
    assert outcome(mirror, noon("IST"), **india) == [("2022-07-01 06:29:00",)]
    # SQL does not tell which zone one follows.
    assert "not as on the plant" in outcome(mirror, noon("MSK"))
    mirror.wait_until(lambda status: "as the plant's: MSK. " in str(status["warnings"]), "name it")


def test_a_zone_that_differs_only_long_ago_is_the_plants(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    h = lab.historian
    zones = own_copy(h.mirrors[0], zone_directory(h.primary), monkeypatch)
    # The two have been the same since 1970.
    (zones / "Asia/Tokyo").unlink()
    rules = "Zone Asia/Tokyo 8:00 - JST 1960\n 9:00 - JST\n"
    subprocess.run(
        [shutil.which("zic") or "/usr/sbin/zic", "-d", zones, "-"], input=rules.encode(), check=True
    )
    judge(lab, "SELECT (timestamptz '1955-01-01 12:00+00' AT TIME ZONE 'Asia/Tokyo')::text")


def test_an_update_of_the_plants_zones_is_known_within_seconds(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    zones = own_copy(primary, zone_directory(primary), monkeypatch)
    primary.restart()
    lab.start()
    lab.wait_until_ready()
    names = ("Africa/Lagos", "America/Lima", "Asia/Dubai", "Europe/Rome", "Pacific/Guam")
    for name in names:
        (zones / name).unlink()
        shutil.copy(zones / "Asia/Kathmandu", zones / name)
    there = "SELECT (timestamptz '2022-01-01 12:00+00' AT TIME ZONE '{}')::text".format

    def wrong():
        answers = {name: outcome(mirror, there(name)) for name in names}
        return [n for n, rows in answers.items() if isinstance(rows, list) and rows != primary.sql(there(n))]

    promise(within(8, lambda: not wrong(), 0.5), f"after 8 s it has the old rules of {wrong()}")


@pytest.mark.parametrize("sender", ["stopped", "elsewhere"])
def test_an_update_of_all_zones_needs_no_round(create_lab, monkeypatch, sender):
    """A round takes 100 s. The sender misses the update, or cannot see the plant's files."""
    lab = create_lab(receivers=1)
    h = lab.historian
    primary, mirror = h.primary, h.mirrors[0]
    directory = zone_directory(primary)
    zones = own_copy(primary, directory, monkeypatch)
    if sender == "elsewhere":
        empty = own_copy(h.sender, directory, monkeypatch)
        shutil.rmtree(empty)
        empty.mkdir()
    primary.restart()
    lab.start()
    lab.wait_until_ready()
    listed = primary.sql(
        "SELECT name FROM pg_timezone_names WHERE name ~ '^(Africa|America|Europe|Pacific)/'"
    )
    names = [name for (name,) in listed]
    there = "SELECT (timestamptz '2022-01-01 12:00+00' AT TIME ZONE '{}')::text".format
    sample = names[::20]
    assert all(outcome(mirror, there(name)) == primary.sql(there(name)) for name in sample)

    if sender == "stopped":
        h.sender.stop()
    for name in names:
        shutil.copy(zones / "Asia/Kathmandu", zones / f"{name}.dpkg-new")
    for name in names:
        (zones / f"{name}.dpkg-new").rename(zones / name)
    (zones / "Antarctica/Troll").unlink()
    if sender == "stopped":
        h.sender.start()

    def old():
        return [name for name in sample if isinstance(outcome(mirror, there(name)), list)]

    promise(within(40, lambda: not old(), 0.5), f"after 40 s it has the old rules of {old()}")
    assert outcome(mirror, there("Asia/Tokyo")) == primary.sql(there("Asia/Tokyo"))
    mirror.wait_for_state("live")


def test_an_edited_set_of_abbreviations_needs_no_reload_where_only_files_are_watched(create_lab, monkeypatch):
    lab = create_lab(receivers=1)
    primary, mirror = lab.historian.primary, lab.historian.mirrors[0]
    # The server must keep the sender's mounts. It finds its files relative to its program.
    program, *arguments = primary.command()
    binaries, libraries, share = (fact(primary, name) for name in ("BINDIR", "PKGLIBDIR", "SHAREDIR"))
    own = primary.home / "own"
    shutil.copytree(share, f"{own}{share}", symlinks=True)
    Path(f"{own}{binaries}").mkdir(parents=True)
    Path(f"{own}{libraries}").symlink_to(libraries)
    command = [shutil.copy(program, f"{own}{binaries}"), *arguments]
    monkeypatch.setattr(primary, "command", lambda: command)
    primary.restart()
    lab.start()
    lab.wait_until_ready()
    noon = "SELECT (timestamptz '2022-07-01 12:00 IST' AT TIME ZONE 'UTC')::text"
    india = {"options": "-c timezone_abbreviations=India"}
    assert outcome(mirror, noon, **india) == [("2022-07-01 06:30:00",)]

    with open(f"{own}{share}/timezonesets/India", "a") as file:
        file.write("IST 19860\n")
    expected = [("2022-07-01 06:29:00",)]
    assert outcome(primary, noon, **india) == expected
    wait_for(lambda: outcome(mirror, noon, **india) == expected, "the new meaning", 30)
