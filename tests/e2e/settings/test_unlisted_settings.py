"""A custom setting that the sender cannot list has the plant's value on a mirror, or fails."""

import contextlib

import psycopg
import pytest
from small_labs import FOR_READERS
from steps import ask
from verdict import promise

from lab import wait_for

SCHEMA = "CREATE SCHEMA search; CREATE TEXT SEARCH CONFIGURATION search.plain (COPY = english)"
CURE = "GRANT USAGE ON SCHEMA search TO pgdiode"
SETTINGS = {
    "default_text_search_config": "search.plain",
    "app.site": "north",
    "pg_trgm.similarity_threshold": 0.9,
}
SITE = "SELECT current_setting('app.site', true)"


def answer(mirror, commands):
    """The last one's row, or None if the mirror refuses."""
    with contextlib.suppress(psycopg.Error), contextlib.closing(mirror.connect()) as reader:
        return [reader.execute(command) for command in commands][-1].fetchone()
    return None


def halted_for_the_grant(mirror):
    status = mirror.status()
    return status.get("state") == "halted" and CURE in str(status)


@pytest.mark.parametrize(
    ("commands", "plants"),
    [
        pytest.param(["SELECT set_config('app.site', 'south', true)", SITE], "north", id="reset"),
        pytest.param(["SELECT 'boiler' % 'boilers'"], False, id="extension"),
    ],
)
def test_a_custom_setting_that_the_sender_cannot_list_is_the_plants_or_refused(new_lab, commands, plants):
    lab = new_lab(FOR_READERS, receivers=1)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql(f"{SCHEMA}; CREATE EXTENSION pg_trgm")
    h.primary.configure(SETTINGS)
    h.primary.restart()
    lab.start()
    wait_for(lambda: ask(mirror, "SELECT 1")[0] or halted_for_the_grant(mirror), "an answer or a halt", 120)
    got = answer(mirror, commands)
    promise(got in (None, (plants,)), f"{got!r} for {plants!r}")
    wait_for(lambda: CURE in str(h.sender.status()), "the sender to name the grant", 60)

    h.primary.sql(CURE)
    assert wait_for(lambda: answer(mirror, commands), "the mirror to open", 120) == (plants,)
