"""PgBouncer turns the settings of a client's login into a SET, and only where the server's differ.

So they do not outlast a RESET, or a change on the plant, as they do on the plant and on a mirror.
"""

import psycopg
import pytest
from certificates import issue, present
from psycopg.conninfo import make_conninfo
from small_labs import FOR_READERS, bring_up
from test_serving import Bouncer
from verdict import open_bug, promise

from lab import wait_for
from lab.front import Balancer, Port

DAY = "SELECT count(*) FROM hours WHERE at < '2026-01-02'"


@open_bug("the shipped PgBouncer does not pass a client's settings on in the login")
@pytest.mark.parametrize("zone, event", [("Asia/Tokyo", "DISCARD ALL"), ("UTC", "the plant moves")])
def test_a_session_keeps_the_time_zone_that_it_logged_in_with(new_lab, cleanup, monkeypatch, zone, event):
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
    wait_for(corporate.answers, "PgBouncer to answer")

    with monkeypatch.context() as patch:
        patch.setenv("PGTZ", zone)  # JDBC always sends its machine's zone in the same way.
        sessions = [cleanup.enter_context(each.connect()) for each in (h.primary, ports.ordinary, corporate)]

    def count(session):
        try:
            return session.execute(DAY, prepare=False).fetchone()[0]
        except psycopg.Error:
            return None

    (before,) = set(map(count, sessions))
    if event == "the plant moves":
        h.primary.sql("ALTER SYSTEM SET timezone = 'Asia/Tokyo'")
        h.primary.sql("SELECT pg_reload_conf()")
        wait_for(lambda: corporate.value(DAY) == 15, "new sessions to have the new zone")
    else:
        for session in sessions:
            session.execute(event)
    on_plant, on_mirror, bounced = map(count, sessions)
    assert before and on_plant == on_mirror == before
    promise(bounced in (before, None), f"{bounced} rows through PgBouncer, for the plant's {before}")
