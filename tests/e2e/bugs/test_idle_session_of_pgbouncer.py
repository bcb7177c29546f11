"""PgBouncer gives a session its server at the first query, and the settings that it had at its login."""

from contextlib import closing

import psycopg
from certificates import issue, present
from psycopg.conninfo import make_conninfo
from small_labs import FOR_READERS, bring_up
from steps import ask, missed, within
from test_serving import PATIENCE, Bouncer
from verdict import open_bug, promise

from lab import wait_for
from lab.front import Balancer, Port

DAY = "SELECT count(*) FROM readings WHERE at < '2026-01-02'"


@open_bug("PgBouncer sets the login's time zone on the server that it opens for the first query", race=True)
def test_a_session_that_was_opened_early_and_not_used_follows_the_plants_time_zone(new_lab, cleanup):
    lab = new_lab(FOR_READERS, primary_settings={"timezone": "UTC"})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    authority = issue(lab.site, "authority")
    north = issue(lab.site, "north", authority)
    present(mirror, north)
    h.primary.sql(
        """CREATE USER corporate PASSWORD 'CHANGE_ME' IN ROLE pgdiode_readers;
        CREATE TABLE readings AS
            SELECT timestamptz '2026-01-01 UTC' + n * interval '1 hour' AS at FROM generate_series(0, 47) n"""
    )
    bring_up(lab)
    bouncer = Bouncer(cleanup.enter_context(Balancer(h)), north, authority)
    bouncer.start()
    cleanup.callback(bouncer.stop)
    corporate = Port(make_conninfo(mirror.dsn, user="nobody", password="right", dbname="north"), bouncer.port)
    wait_for(lambda: ask(corporate, DAY)[0] == 24, "PgBouncer to answer", PATIENCE)

    early = wait_for(lambda: within(1, corporate.connect), "a session", PATIENCE)
    with closing(early), h.primary.connect() as on_plant:
        h.primary.sql("ALTER SYSTEM SET timezone = 'Asia/Tokyo'")
        h.primary.sql("SELECT pg_reload_conf()")
        wait_for(lambda: ask(corporate, DAY)[0] == 15, "a new session to have the new zone", PATIENCE)
        (wanted,) = on_plant.execute(DAY).fetchone()
        try:
            (rows,) = early.execute(DAY).fetchone()
        except psycopg.OperationalError as error:
            missed(f"PgBouncer has no server: {error}")
    promise(rows == wanted, f"{rows} rows, and {wanted} in a session on the plant that is as old")
