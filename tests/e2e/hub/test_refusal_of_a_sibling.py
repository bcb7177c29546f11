"""Once a mirror has refused a role or a right, none that is further behind answers in its place."""

import contextlib

import psycopg
import pytest
from hub_tools import HUB_SERVERS, fails, hub_over, needs_hub, wait_until_live
from steps import ask

from lab import wait_for

pytestmark = needs_hub

_PLANT = """
CREATE USER crew PASSWORD 'crew' IN ROLE pgdiode_readers;
CREATE USER guard PASSWORD 'guard' IN ROLE pgdiode_readers;
CREATE USER shift PASSWORD 'shift' IN ROLE pgdiode_readers;
CREATE TABLE prices AS SELECT 7 AS price; CREATE TABLE notes AS SELECT 1 AS n;
REVOKE ALL ON prices FROM pgdiode_readers; GRANT SELECT ON prices TO crew, guard, shift, reader"""
_STALE = "-c pgdiode.allow_stale=on"


def test_a_stale_sibling_overrules_no_refusal(create_plant):
    lab = create_plant(mirrors=2, receivers=2)
    h = lab.historian
    h.primary.sql(_PLANT)
    for place, mirror in enumerate(h.mirrors):
        mirror.configure({"channel.receivers": [mirror.config()["channel.receivers"][place]]})
        mirror.configure({"hub.roles": ["crew", "guard", "reader", "shift"]})
    live, cut_off = h.mirrors

    def take_away(statement):
        h.primary.sql(statement)
        wait_for(
            lambda: ask(live, "TABLE prices", user="crew", password="crew")[1], "the live mirror to refuse"
        )
        wait_until_live(live)

    def is_denied(role):
        return "denied for table" in (ask(live, "TABLE prices", user=role, password=role)[1] or "")

    def bea(**login):
        return contextlib.closing(hub.session("bea", **login))

    with hub_over({"north": lab}, HUB_SERVERS[-1]) as hub:
        roles = {"bea": "crew", "cy": "shift", "di": "guard"}
        mappings = [{"role": role, "for": [person], "direct": True} for person, role in roles.items()]
        people = [hub.person(name) for name in ("alice", *roles)]
        hub.reload({"person": people, "mapping": [*mappings, {"role": "reader"}]})
        h.receivers[1].stop()
        cut_off.wait_for_state("stale")

        # A session asks the mirrors in an order of its own.
        take_away("REVOKE SELECT ON prices FROM crew")
        for options in [_STALE, ""] * 5:
            with bea(options=options) as session, fails("42501", "refuses this reader"):
                session.execute("TABLE prices")

        take_away("ALTER ROLE crew NOLOGIN")
        for _ in range(5):
            with bea(options=_STALE) as session, fails("42501", "refuses this reader"):
                session.execute("TABLE notes")
        with pytest.raises(psycopg.OperationalError, match="does not admit that role"):
            hub.session("bea", dbname="north")

        # One role is refused only within a route, and one only in a scan.
        h.primary.sql("REVOKE SELECT ON prices FROM shift, guard")
        wait_for(lambda: is_denied("shift") and is_denied("guard"), "the revocation")
        wait_until_live(live)
        with contextlib.closing(hub.session("cy", dbname="north")) as route, fails(
            "42501", "permission denied"
        ):
            route.execute("TABLE prices")
        with contextlib.closing(hub.session("di")) as session, fails("42501", "refuses this reader"):
            session.execute("TABLE prices")

        live.stop()
        for restarted in False, True:
            if restarted:
                hub.stop()
                hub.start()
            # A mirror that is merely down has refused nothing.
            wait_for(lambda: ask(hub, "SELECT price FROM prices", options=_STALE)[0] == 7, "alice's rows")
            for person in roles:
                with contextlib.closing(hub.session(person, options=_STALE)) as session:
                    with fails("42501", "behind a mirror that has refused this role"):
                        session.execute("TABLE prices")
                with pytest.raises(psycopg.OperationalError, match="behind a mirror that has refused"):
                    hub.session(person, dbname="north")
