"""A hub orders text by its own default collation if it lacks the plant's, and only pgdiode.drift says so."""

import psycopg
from small_labs import FOR_READERS, bring_up
from verdict import open_bug, promise


@open_bug("a hub has only the collations that initdb finds on its machine")
def test_a_hub_orders_text_as_the_plant_does_or_fails(new_lab):
    lab = new_lab(FOR_READERS, hubs=1)
    lab.historian.primary.sql(
        """CREATE COLLATION by_number (provider = icu, locale = 'en-u-kn');
        CREATE TABLE bays (name text COLLATE by_number); INSERT INTO bays VALUES ('bay 9'), ('bay 10')"""
    )
    bring_up(lab)
    lab.historian.sync()
    (hub,) = lab.hubs
    hub.reload()
    with hub.session(options="-c pgdiode.allow_stale=on") as alice:
        assert len(alice.execute("TABLE bays").fetchall()) == 2
        try:
            (last,) = alice.execute("SELECT max(name) FROM bays").fetchone()
        except psycopg.ProgrammingError:
            last = None
    promise(last in ("bay 10", None), f"the last is {last}")
