"""A custom setting that the sender cannot list has the plant's value on a mirror, or fails."""

import contextlib

import psycopg
import pytest
from verdict import open_bug, promise

from lab import wait_for
from lab.plant import reload

SCHEMA = "CREATE SCHEMA search; CREATE TEXT SEARCH CONFIGURATION search.plain (COPY = english)"
UNLISTED = open_bug("only a setting that the session has never heard of is refused", race=True)


@pytest.mark.parametrize("granted", [pytest.param(False, marks=UNLISTED), True])
def test_a_custom_setting_returns_to_the_plants_value_after_a_transaction_has_set_it(start_lab, granted):
    def prepare(h):
        h.primary.sql(SCHEMA)
        if granted:
            h.primary.sql("GRANT USAGE ON SCHEMA search TO pgdiode")
        reload(h.primary, **{"default_text_search_config": "search.plain", "app.site": "north"})
        wait_for(lambda: h.primary.value("SELECT current_setting('app.site', true)"), "the reload")

    with contextlib.closing(start_lab(prepare, receivers=1).historian.mirrors[0].connect()) as reader:
        reader.execute("SELECT set_config('app.site', 'south', true)")
        try:
            (site,) = reader.execute("SELECT current_setting('app.site', true)").fetchone()
        except psycopg.DataError:
            return
    promise(site == "north", f"{site!r} for 'north'")
