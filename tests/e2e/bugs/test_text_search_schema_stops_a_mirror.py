"""A text search configuration in a schema that the sender may not use stops a mirror."""

import time

import pytest
from small_labs import FOR_READERS, bring_up
from steps import add_readings, ask, within
from verdict import open_bug, promise


UNGRANTED = open_bug("without USAGE on that schema, PostgreSQL lists no settings")


@pytest.mark.parametrize("granted", [True, pytest.param(False, marks=UNGRANTED)])
def test_a_text_search_configuration_in_its_own_schema_stops_no_mirror(new_lab, granted):
    lab = new_lab(FOR_READERS)
    h = lab.historian
    add_readings(h)
    bring_up(lab)
    mirror = h.mirrors[0]
    h.primary.sql("CREATE SCHEMA search; CREATE TEXT SEARCH CONFIGURATION search.tags (COPY = english)")
    if granted:
        h.primary.sql("GRANT USAGE ON SCHEMA search TO pgdiode")
    h.primary.sql("ALTER SYSTEM SET default_text_search_config = 'search.tags'")
    h.primary.sql("SELECT pg_reload_conf()")
    time.sleep(20)
    h.primary.sql("INSERT INTO readings (value) VALUES (1)")

    def well():
        shown = ask(mirror, "SHOW default_text_search_config")[0]
        return mirror.status()["state"] == "live" and shown == "search.tags"

    sound = within(30, well)
    status = mirror.status()
    saw = (
        f"state {status['state']} ({status['reason']}); {ask(mirror)[0]} of 101 rows; readers get "
        f"{ask(mirror, 'SHOW default_text_search_config')[0]}"
    )
    promise(sound, saw)
