"""PgBouncer turns the settings of a client's login into a SET, and only where the server's differ.

So they do not outlast a RESET, or a change on the plant, as they do on the plant and on a mirror.
The refresher therefore ends all sessions at such a change.
"""

import time

import psycopg
import pytest
from certificates import issue, present
from psycopg.conninfo import make_conninfo
from small_labs import FOR_READERS, bring_up
from steps import ask, repeating, within
from test_serving import Bouncer
from verdict import open_bug, promise

from lab import plant, wait_for
from lab.front import Balancer, Port
from lab.plant import PATIENCE

DAY = "SELECT count(*) FROM hours WHERE at < '2026-01-02'"


@pytest.fixture
def bounced_site(new_lab, cleanup):
    lab = new_lab(FOR_READERS, primary_settings={"timezone": "UTC"})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    authority = issue(lab.site, "authority")
    north = issue(lab.site, "north", authority)
    present(mirror, north)
    h.primary.sql(
        """CREATE USER corporate PASSWORD 'CHANGE_ME' IN ROLE pgdiode_readers;
        CREATE TABLE hours AS
          SELECT generate_series(timestamptz '2026-01-01 UTC', '2026-01-03 UTC', '1 hour') AS at"""
    )
    bring_up(lab)
    ports = cleanup.enter_context(Balancer(h))
    bouncer = Bouncer(ports, north, authority)
    bouncer.start()
    cleanup.callback(bouncer.stop)
    corporate = Port(make_conninfo(mirror.dsn, user="nobody", password="right", dbname="north"), bouncer.port)
    wait_for(corporate.answers, "PgBouncer to answer", PATIENCE)
    return h, ports, corporate


def count(session):
    """None stands for a refusal."""
    try:
        return session.execute(DAY, prepare=False).fetchone()[0]
    except psycopg.Error:
        return None


def move_to_tokyo(h, corporate):
    plant.reload(h.primary, timezone="Asia/Tokyo")
    wait_for(lambda: ask(corporate, DAY)[0] == 15, "new sessions to have the new zone", PATIENCE)


def test_a_session_that_was_opened_early_and_not_used_does_not_keep_the_old_time_zone(bounced_site):
    h, _, corporate = bounced_site
    with wait_for(lambda: within(1, corporate.connect), "a session", PATIENCE) as early:
        move_to_tokyo(h, corporate)
        promise(within(10, lambda: count(early) in (15, None)), "24 rows, 10 s after new sessions had 15")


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


ONLY_A_SET = open_bug("PgBouncer does not pass a client's settings on in the login")


@pytest.mark.parametrize(
    "zone, event", [pytest.param("Asia/Tokyo", "DISCARD ALL", marks=ONLY_A_SET), ("UTC", "the plant moves")]
)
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
        within(10, lambda: count(sessions[-1]) is None)
    else:
        for session in sessions:
            session.execute(event)
    on_plant, on_mirror, bounced = map(count, sessions)
    assert before and on_plant == on_mirror == before
    promise(bounced in (before, None), f"{bounced} rows through PgBouncer, for the plant's {before}")
