"""Between a plant's change and the hub's next look, a query that depends on it fails."""

import contextlib
import signal

import pytest
from hub_tools import HUB_SERVERS, change, hub_over, is_refusal, needs_hub, outcome, rows
from verdict import promise

pytestmark = needs_hub

_PLANT = """
CREATE TABLE notes AS
  SELECT note, note AS tag, note COLLATE "en-x-icu" AS title, 2.5::real AS level, 1 AS n
  FROM unnest('{the pump, Valve}'::text[]) note;
CREATE COLLATION own FROM "C"; CREATE SCHEMA other; CREATE COLLATION other.own FROM "en-x-icu";
CREATE TYPE sign AS (words text COLLATE "C"); CREATE TYPE other.sign AS (words text COLLATE "en-x-icu");
CREATE TABLE signs AS SELECT note COLLATE own, ROW(note)::sign AS sign FROM notes;
CREATE DOMAIN kv AS numeric; CREATE TABLE volts AS SELECT 1.54::kv AS kv, '1.500' AS raw;
CREATE FUNCTION twice(float8) RETURNS int STABLE RETURN 2;
CREATE EXTENSION citext"""
_UNAFFECTED = (
    "SELECT sum(n), max(note) FROM notes WHERE note = 'Valve' AND to_tsvector('simple', note) @@ 'valve'"
)
_CHANGES = {
    "collation": ("SELECT min(tag) FROM notes", 'ALTER TABLE notes ALTER tag TYPE text COLLATE "en-x-icu"'),
    "default collation": ("SELECT min(title) FROM notes", "ALTER TABLE notes ALTER title TYPE text"),
    "operator": (
        "SELECT max(level / n) FROM notes",
        """CREATE FUNCTION share(real, int) RETURNS float8 RETURN 0;
           CREATE OPERATOR / (LEFTARG = real, RIGHTARG = int, FUNCTION = share)""",
    ),
    "function": (
        "SELECT max(round(level)) FROM notes",
        "CREATE FUNCTION round(real) RETURNS numeric RETURN round($1::numeric)",
    ),
    "collation of the same name": (
        "SELECT min(note) FROM signs",
        "ALTER TABLE signs ALTER note TYPE text COLLATE other.own",
    ),
    "field's collation": (
        "SELECT min((sign).words) FROM signs",
        "ALTER TABLE signs ALTER sign TYPE other.sign USING sign::text::other.sign",
    ),
    "overload for a domain": (
        "SELECT round(kv) FROM volts",
        "CREATE FUNCTION round(kv) RETURNS numeric RETURN round($1::numeric, 1)",
    ),
    "overload of a plant's function": (
        "SELECT max(twice(level)) FROM notes",
        "CREATE FUNCTION twice(real) RETURNS int STABLE RETURN 4",
    ),
    "cast": (
        "SELECT raw::numeric FROM volts",
        """CREATE FUNCTION number(text) RETURNS numeric RETURN 1500;
           CREATE CAST (text AS numeric) WITH FUNCTION number""",
    ),
    "text search": (
        "SELECT count(*) FROM notes WHERE to_tsvector('english', note) @@ 'the'",
        "ALTER TEXT SEARCH DICTIONARY english_stem (stopwords)",
    ),
}


@pytest.fixture(scope="module")
def site(create_plant):
    lab = create_plant(pg_bin=HUB_SERVERS[0])
    lab.historian.primary.sql(_PLANT)
    with hub_over({"north": lab}, HUB_SERVERS[0], allow_stale=True) as hub:
        yield lab, hub


@contextlib.contextmanager
def not_following(hub):
    hub.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        hub.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("kind", _CHANGES)
def test_a_hub_does_not_answer_as_before_the_change(site, kind):
    lab, hub = site
    query, command = _CHANGES[kind]
    hub.reload()
    with hub.session() as alice, not_following(hub):
        before = rows(alice, query)
        change(lab, command)
        got, right = outcome(alice, query), lab.historian.primary.sql(query)
        assert kind == "cast" or rows(alice, _UNAFFECTED) == [(1, "Valve")]
    assert right != before
    promise(got == right or is_refusal(got), f"{got} for the plant's {right}")
