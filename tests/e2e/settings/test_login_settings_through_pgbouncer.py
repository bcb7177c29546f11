"""PgBouncer turns the settings of a client's login into a SET, and only where the server's differ.

They must still outlast a RESET, or a change on the plant, or else the session must end.
"""

import time

import pytest
from kits.pgbouncer import (
    DAY,
    count,
    move_to_tokyo,
    rows_before_the_refreshers_next_look,
)
from steps import ask, repeating, within
from verdict import promise

from lab import plant, wait_for
from lab.plant import PATIENCE


def test_a_session_that_was_opened_early_and_not_used_does_not_keep_the_old_time_zone(bounced_site):
    h, _, corporate = bounced_site
    with wait_for(lambda: within(1, corporate.connect), "a session", PATIENCE) as early:
        move_to_tokyo(h, corporate)
        promise(count(early) in (15, None), "24 rows, after new sessions had 15")


@pytest.mark.parametrize("level", ["SYSTEM", "ROLE corporate"])
def test_the_first_session_after_a_change_does_not_get_the_old_time_zone(bounced_site, monkeypatch, level):
    h, _, corporate = bounced_site
    mirror = h.mirrors[0]
    h.primary.sql(f"ALTER {level} SET timezone = 'Asia/Tokyo'")
    h.primary.sql("SELECT pg_reload_conf()")
    login = {"user": "corporate", "password": "CHANGE_ME"}
    wait_for(lambda: ask(mirror, DAY, **login)[0] == 15, "the mirror to have the new zone", PATIENCE)
    assert wait_for(lambda: ask(corporate, DAY)[0], "an answer", PATIENCE) == 15
    monkeypatch.setenv("PGTZ", "UTC")
    assert wait_for(lambda: ask(corporate, DAY)[0], "the old zone to be had by choice", PATIENCE) == 24


@pytest.mark.parametrize("login", [{}, {"application_name": "report"}])
@pytest.mark.parametrize("own_zone", [False, True])
def test_set_and_reset_work_as_on_the_plant(bounced_site, monkeypatch, login, own_zone):
    h, _, corporate = bounced_site
    if own_zone:
        monkeypatch.setenv("PGTZ", "Asia/Tokyo")
    with h.primary.connect(**login) as on_plant, corporate.connect(**login) as bounced:
        assert bounced.execute("SHOW application_name").fetchone()[0] == login.get("application_name", "")
        for reset in "RESET timezone", "RESET ALL", "DISCARD ALL", "SET TIME ZONE DEFAULT":
            for command in "SET timezone = 'Asia/Dubai';", "SET TimeZone='Asia/Dubai';", reset:
                on_plant.execute(command)
                bounced.execute(command)
                assert count(bounced) == count(on_plant), command
            assert count(bounced) == (15 if own_zone else 24)


@pytest.mark.parametrize("other", ["DateStyle='ISO'", "application_name='x'"])
def test_first_sets_that_are_spelled_as_pgbouncers_do_not_outlast_a_reset(bounced_site, other):
    _, _, corporate = bounced_site
    with corporate.connect() as session:
        session.execute(f"SET TimeZone='Asia/Dubai';SET {other};")
        session.execute("RESET ALL")
        assert count(session) == 24


def test_a_mirror_that_has_just_started_refuses_the_pools_old_zone(bounced_site):
    h, _, corporate = bounced_site
    assert rows_before_the_refreshers_next_look(h, corporate) != 24


def test_pgbouncer_outlives_changes_amid_logins_and_then_keeps_unused_sessions(bounced_site):
    h, _, corporate = bounced_site
    with repeating(lambda: ask(corporate, DAY), 0):
        for zone in ["Asia/Tokyo", "Asia/Dubai"] * 2:
            plant.reload(h.primary, timezone=zone)
            wait_for(lambda: ask(corporate, "SHOW timezone")[0] == zone, "the new zone", PATIENCE)

    def answers_after_a_wait():
        with corporate.connect() as session:
            time.sleep(2)
            return count(session) == 20

    assert within(PATIENCE, answers_after_a_wait)


@pytest.mark.parametrize("zone, event", [("Asia/Tokyo", "DISCARD ALL"), ("UTC", "the plant moves")])
def test_a_session_keeps_the_time_zone_that_it_logged_in_with(
    bounced_site, cleanup, monkeypatch, zone, event
):
    h, ports, corporate = bounced_site
    with monkeypatch.context() as patch:
        patch.setenv("PGTZ", zone)  # JDBC always sends its machine's zone in the same way.
        sessions = [cleanup.enter_context(each.connect()) for each in (h.primary, ports.ordinary, corporate)]

    (before,) = set(map(count, sessions))
    if event == "the plant moves":
        move_to_tokyo(h, corporate)
    else:
        for session in sessions:
            session.execute(event)
    on_plant, on_mirror, bounced = map(count, sessions)
    assert before and on_plant == on_mirror == before
    promise(bounced in (before, None), f"{bounced} rows through PgBouncer, for the plant's {before}")
