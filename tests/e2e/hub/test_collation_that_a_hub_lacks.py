"""A hub that lacks the plant's collation makes it, if it has the same version of the library."""

import psycopg
from small_labs import FOR_READERS, bring_up

_ICU_VERSION = """SELECT pg_collation_actual_version(to_regcollation('"en-x-icu"'))"""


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
            assert alice.execute("SELECT max(name) FROM bays").fetchall() == [("bay 10",)]
        except psycopg.errors.IndeterminateCollation:
            assert hub.value(_ICU_VERSION) != lab.historian.primary.value(_ICU_VERSION)
