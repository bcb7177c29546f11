"""Once a mirror has refused a role or a right, none that is further behind answers in its place."""

import contextlib

import psycopg
import pytest
from hub_tools import HUB_SERVERS, fails, hub_over, needs_hub, rows, wait_until_live
from steps import ask

from lab import wait_for

pytestmark = needs_hub

_PLANT = """
CREATE USER crew PASSWORD 'crew' IN ROLE pgdiode_readers;
CREATE TABLE prices AS SELECT 7 AS price; CREATE TABLE notes AS SELECT 1 AS n;
REVOKE ALL ON prices FROM pgdiode_readers; GRANT SELECT ON prices TO crew, reader"""
_STALE = "-c pgdiode.allow_stale=on"


def test_a_stale_sibling_overrules_no_refusal(create_plant):
    lab = create_plant(mirrors=2, receivers=2)
    h = lab.historian
    h.primary.sql(_PLANT)
    for place, mirror in enumerate(h.mirrors):
        mirror.configure({"channel.receivers": [mirror.config()["channel.receivers"][place]]})
    live, cut_off = h.mirrors

    def take_away(statement):
        h.primary.sql(statement)
        wait_for(
            lambda: ask(live, "TABLE prices", user="crew", password="crew")[1], "the live mirror to refuse"
        )
        wait_until_live(live)

    def bea(**login):
        return contextlib.closing(hub.session("bea", **login))

    with hub_over({"north": lab}, HUB_SERVERS[-1]) as hub:
        mappings = [{"role": "crew", "for": ["bea"], "direct": True}, {"role": "reader"}]
        hub.reload({"person": [hub.person("alice"), hub.person("bea")], "mapping": mappings})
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

        # A mirror that is merely down has refused nothing.
        live.stop()
        with contextlib.closing(hub.session(options=_STALE)) as alice:
            assert rows(alice, "SELECT price FROM prices") == [(7,)]
