"""A hub's checks of settings and versions leave alone the queries that do not depend on them."""

import pytest
from hub_tools import BY_AGE, HUB_SERVERS, hub_over, needs_hub, outcome, rows
from verdict import open_bug, promise

from lab.hub import major_of

pytestmark = needs_hub

_SERVERS = {major_of(server): server for server in BY_AGE}
_PLANT = """
CREATE TABLE readings AS SELECT n::float8 AS value FROM generate_series(1, 200000) n;
CREATE TABLE notes AS SELECT timestamptz '2026-01-05 09:00Z' AS ts, 'Breaker tripped' AS note, 3 AS n;
CREATE TEXT SEARCH CONFIGURATION "Plain" (COPY = simple);
CREATE VIEW stems AS SELECT to_tsvector('tripped')::text AS words;
CREATE SCHEMA nights CREATE VIEW notes AS SELECT 7 AS n;
GRANT USAGE ON SCHEMA nights TO PUBLIC;
GRANT SELECT ON nights.notes TO PUBLIC;
CREATE USER crew PASSWORD 'crew' IN ROLE pgdiode_readers"""
_FILE = """
CREATE FUNCTION is_alarm(value float8) RETURNS boolean IMMUTABLE RETURN value > 199990;
CREATE FUNCTION over(a anyelement, b int DEFAULT 0) RETURNS boolean LANGUAGE sql AS 'SELECT is_alarm(a - b)';
CREATE FUNCTION dump(t text) RETURNS text STABLE RETURN t::bytea::text;
CREATE FUNCTION dumped(t text) RETURNS text STABLE LANGUAGE sql AS 'SELECT dump(t)';
CREATE FUNCTION folded() RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT dump(t) FROM lower('a') t$$;
CREATE FUNCTION refolded() RETURNS text IMMUTABLE RETURN folded();
CREATE FUNCTION numbers() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT n FROM notes';
CREATE VIEW shared_notes AS TABLE notes;
CREATE TEXT SEARCH CONFIGURATION "Plain" (COPY = simple);
CREATE TEXT SEARCH CONFIGURATION own (COPY = english)"""
_TRIPS = "SELECT count(*) FROM notes WHERE to_tsvector(note) @@ to_tsquery('trip')"


@pytest.fixture(scope="module")
def plant_with(create_plant):
    def create(server=HUB_SERVERS[0], **settings):
        settings |= {"default_text_search_config": "english"}
        lab = create_plant(pg_bin=server, primary_settings=settings)
        lab.historian.primary.sql(_PLANT)
        return lab

    return create


@pytest.fixture(scope="module")
def shared_hub(plant_with):
    """The plants differ only in bytea_output, and in the search path of crew."""
    labs = {"north": plant_with(bytea_output="hex"), "south": plant_with(bytea_output="escape")}
    labs["north"].historian.primary.sql("ALTER ROLE crew SET search_path = nights, public")
    with hub_over(labs, HUB_SERVERS[0], allow_stale=True, postgres={"max_pull_mb": 1}) as hub:
        (hub.sql_dir / "shared.sql").write_text(_FILE)
        hub.reload()
        yield hub


@pytest.mark.parametrize("call", ["dump(note)", "dumped(note)", "refolded()"])
def test_a_setting_in_which_the_plants_differ_is_the_hubs(shared_hub, call):
    assert shared_hub.value(f"SELECT DISTINCT left({call}, 2) FROM notes") == "\\x"


@pytest.mark.parametrize("call", ["is_alarm(value)", "over(a => value)"])
def test_a_filter_in_a_shared_function_runs_on_the_mirrors(shared_hub, call):
    query = f"SELECT count(*) FROM readings WHERE {call}"
    with shared_hub.session() as alice:
        got = outcome(alice, query)
        alice.execute("SET bytea_output = hex")
        assert rows(alice, query) == [(20,)]
    promise(got == [(20,)], got)


def test_a_configuration_that_the_plants_have_too_reaches_their_views(shared_hub):
    with shared_hub.session() as alice:
        for name, words in ('"Plain"', "'tripped':1"), ("own", "'trip':1"):
            alice.execute("SELECT set_config('default_text_search_config', %s, false)", [name])
            assert rows(alice, "SELECT DISTINCT words FROM stems") == [(words,)]


@pytest.mark.parametrize("query", [_TRIPS, "SELECT count(*) FROM notes"])
def test_a_session_may_search_by_a_configuration_of_the_hubs(shared_hub, query):
    with shared_hub.session() as alice:
        assert rows(alice, query) == [(2,)]
        alice.execute("SET default_text_search_config = own")
        got = outcome(alice, query)
    promise(got == [(2,)], got)


def test_a_name_means_what_the_hubs_search_path_finds(shared_hub):
    crew = {"person": [shared_hub.person("bea")], "mapping": [{"for": ["bea"], "role": "crew"}]}
    with shared_hub.also(**crew), shared_hub.session("bea") as bea:
        assert rows(bea, "SELECT max(n) FROM nights.notes") == [(7,)]
        for source in "public.notes", "notes", "shared_notes", "numbers() n":
            assert rows(bea, f"SELECT max(n) FROM {source}") == [(3,)]


@pytest.mark.parametrize(
    "plants, hubs, query",
    [
        (14, 15, _TRIPS),
        (14, 15, "SELECT ts - interval '1.5 years' FROM notes"),
        (14, 15, "SELECT ts + interval '1 h' x, n * 0.5 y FROM notes"),
        (15, 18, "SELECT ts AT TIME ZONE 'Asia/Kolkata' AS ist FROM notes"),
    ],
)
def test_what_two_versions_read_alike_is_answered(plant_with, plants, hubs, query):
    if not {plants, hubs} <= _SERVERS.keys():
        pytest.skip(f"it needs PostgreSQL {plants} and {hubs}")
    lab = plant_with(_SERVERS[plants], timezone="Asia/Kolkata")
    with hub_over({"north": lab}, _SERVERS[hubs], allow_stale=True) as hub, hub.session() as alice:
        got = outcome(alice, query)
    promise(got == lab.historian.primary.sql(query), got)


@open_bug("the setting of the role that the hub reads as hides the value of the plant's configuration")
def test_a_role_without_a_setting_has_the_plants_own(plant_with):
    lab = plant_with(timezone="Asia/Kolkata")
    lab.historian.primary.sql("ALTER ROLE reader SET timezone = 'Asia/Tokyo'")
    with hub_over({"north": lab}, HUB_SERVERS[0], allow_stale=True) as hub:
        hub.reload({"mapping": [{"role": "crew", "for": ["alice"]}, {"role": "reader"}]})
        with hub.session() as alice:
            got = outcome(alice, "SELECT to_char(ts, 'HH24:MI') FROM notes")
    promise(got == [("14:30",)], got)
