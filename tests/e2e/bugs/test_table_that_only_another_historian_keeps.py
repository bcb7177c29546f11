"""A hub's session knows only the kept tables of the historians that it has asked."""

import psycopg
from kits.history_days import PATIENCE
from kits.history_twins import SETTINGS, Site, as_text
from verdict import open_bug, promise

from lab import wait_for


@open_bug("the hub does not survey which tables the historians keep")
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
    count = "SELECT count(*) FROM readings"
    with site.session(on_hub=True) as session:
        try:
            got = as_text(session.execute(f"{count} WHERE historian = 'south'"))
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return
    promise(got == site.twins("reader", count), f"it gave {got}")
