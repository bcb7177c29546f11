"""A mirror of a sound plant lets no reader in."""

import time

import pytest
from small_labs import FOR_READERS, bring_up
from steps import brief, serving, within
from verdict import open_bug, promise


@pytest.mark.parametrize(
    "scope",
    [
        pytest.param("SYSTEM", marks=open_bug("no settings are listed without USAGE on it", race=True)),
        pytest.param("DATABASE postgres", marks=open_bug("the sender cannot log in without USAGE on it")),
    ],
    ids=["system", "database"],
)
def test_a_text_search_configuration_in_its_own_schema_needs_no_grant(new_lab, scope):
    lab = new_lab(FOR_READERS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    bring_up(lab)
    h.primary.sql("CREATE SCHEMA search; CREATE TEXT SEARCH CONFIGURATION search.tags (COPY = english)")
    h.primary.sql(f"ALTER {scope} SET default_text_search_config = 'search.tags'")
    h.primary.sql("SELECT pg_reload_conf()")
    h.sender.stop()
    h.sender.start()
    time.sleep(5)
    promise(within(15, lambda: serving(mirror)), f"20 s after the sender's start: {brief(mirror)}")
