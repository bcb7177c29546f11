"""A hub knows the tables that any mirror keeps, whichever historians a session asks."""

import psycopg
from kits.history_days import PATIENCE
from kits.history_twins import SETTINGS, Site

from lab import wait_for


def test_a_historian_that_keeps_other_tables_gives_no_short_answer(create_lab, cleanup):
    site = Site(create_lab, cleanup, seed=2, mirrors=2)
    keeper, other = site.h.mirrors
    site.retain(-5)
    site.days.store(other)
    other.stop()
    other.configure({key: value for key, value in SETTINGS.items() if ".readings." not in key})
    other.configure({"channel.siblings": None})
    other.start()
    site.days.pack(other)
    wait_for(other.answers, "it to open", PATIENCE)
    (entry,) = site.hub.config()["historian"]
    mirrors = {"north": keeper, "south": other}
    site.hub.reload(
        {
            "historian": [
                entry | {"name": name, "mirrors": [each.address(2)]} for name, each in mirrors.items()
            ]
        }
    )

    def answer():
        with site.hub.session("reader") as session:
            session.execute("SET pgdiode.history = on; SET pgdiode.allow_stale = on")
            try:
                return session.execute("SELECT count(*) FROM readings WHERE historian = 'south'").fetchone()
            except psycopg.errors.ObjectNotInPrerequisiteState as error:
                return str(error)

    wait_for(lambda: "as another mirror does" in answer(), "the hub to refuse", PATIENCE, 0.5)
    keeper.stop()
    site.hub.stop()
    site.hub.start()
    site.hub.wait_until(lambda status: "north" in str(status.get("warnings")), "miss a historian", PATIENCE)
    assert "as another mirror does" in answer()
