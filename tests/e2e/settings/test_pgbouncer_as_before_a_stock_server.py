"""PgBouncer turns a login's settings into a SET, and remembers what its first server reported.

So its sessions can differ from direct ones. They must do so in the same way on a mirror as on the plant.
"""

import pytest
from kits.pgbouncer import DAY
from steps import ask

from lab import wait_for
from lab.plant import PATIENCE

_SETTINGS = ("TimeZone", "DateStyle", "IntervalStyle", "application_name", "search_path")
_COMMANDS = (
    "SET TimeZone='Asia/Dubai';SET application_name='x';",
    "RESET ALL",
    "SET pgdiode.pooled = on",  # The example of 0.5.1 has this as its connect_query.
    "SET TimeZone='Asia/Dubai';",
    "DISCARD ALL",
)
_LOGINS = ({}, {"application_name": "report"})


def observe(session):
    """What the session answers, and what its client has been told."""
    shown = ", ".join(f"current_setting('{name}')" for name in _SETTINGS)
    row = session.execute(f"SELECT ({DAY}), {shown}", prepare=False).fetchone()
    return row, [session.info.parameter_status(name) for name in _SETTINGS]


def story_of(session):
    seen = [observe(session)]
    for command in _COMMANDS:
        session.execute(command, prepare=False)
        seen.append(observe(session))
    return seen


@pytest.mark.parametrize("zone", [None, "America/Denver"])
def test_sessions_are_alike_before_and_after_the_plant_changes_its_settings(
    bounced_site, cleanup, monkeypatch, zone
):
    h, corporate = bounced_site

    def pair(**login):
        with monkeypatch.context() as patch:
            if zone:
                patch.setenv("PGTZ", zone)  # JDBC always sends its machine's zone in the same way.
            sessions = [corporate.connect(dbname=name, **login) for name in ("plant", "north")]
        for session in sessions:
            cleanup.callback(session.close)
        return sessions

    def compare(on_plant, on_mirror):
        assert story_of(on_mirror) == story_of(on_plant)

    for login in _LOGINS:
        compare(*pair(**login))
    used = pair()
    assert observe(used[0]) == observe(used[1])
    for setting in ("timezone = 'Asia/Tokyo'", "intervalstyle = iso_8601", "search_path = v2, public"):
        h.primary.sql(f"ALTER DATABASE postgres SET {setting}")
    wait_for(lambda: ask(h.mirrors[0], "SHOW search_path")[0] == "v2, public", "the mirror", PATIENCE)
    compare(*used)
    for login in _LOGINS * 2:
        compare(*pair(**login))
