"""The two machines' files about time zones differ. A query gives the plant's answer, or fails."""

import re
import shutil
from pathlib import Path

import psycopg
import pytest
from verdict import open_bug, promise


def own_copy(daemon, directory, monkeypatch):
    """From its next start, the daemon alone sees the returned copy in place of `directory`."""
    copy = daemon.home / f"own-{directory.name}"
    shutil.copytree(directory, copy, symlinks=True)
    as_user = f"unshare --map-user={daemon.site.uid} --map-group={daemon.site.uid}"
    enter = f'mount --bind {copy} {directory} && exec {as_user} "$@"'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", enter, "sh", *daemon.command()]
    monkeypatch.setattr(daemon, "command", lambda: command)
    return copy


def fact(primary, name):
    return primary.value("SELECT setting FROM pg_config WHERE name = %s", name)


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


@open_bug("the files of timezonesets are not compared")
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


@open_bug("PostgreSQL reads the name of a zone that it cannot open as a POSIX rule")
@pytest.mark.parametrize("fault", ["missing", "differs"])
def test_a_zone_whose_name_is_also_a_rule_is_the_plants(create_lab, monkeypatch, fault):
    lab = create_lab(receivers=1)
    h = lab.historian
    system = re.search("--with-system-tzdata=([^']+)", fact(h.primary, "CONFIGURE"))
    directory = Path(system[1]) if system else Path(fact(h.primary, "SHAREDIR"), "timezone")
    zones = own_copy(h.mirrors[0], directory, monkeypatch)
    # Newer systems have such names only in the package tzdata-legacy.
    (zones / "EST5EDT").unlink()
    if fault == "differs":
        shutil.copy(zones / "America/Detroit", zones / "EST5EDT")
    else:
        h.primary.configure({"timezone": "EST5EDT"})
        h.primary.restart()
    judge(lab, "SELECT (timestamptz '2006-03-20 12:00+00' AT TIME ZONE 'EST5EDT')::text")
