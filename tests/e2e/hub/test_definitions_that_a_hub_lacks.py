"""A hub does not work a query out by its own catalogs where the plant's would give another answer."""

import re

import pytest
from hub_tools import (
    HUB_SERVERS,
    change,
    hidden_by_an_old_plant,
    hub_over,
    is_refusal,
    last_query,
    needs_hub,
    outcome,
    rows,
)
from verdict import promise

from lab import wait_for

pytestmark = needs_hub

_PLANT = """
CREATE TABLE notes (note text);
INSERT INTO notes VALUES ('Pump is down'), ('Pump is up'), ('Arrêt du générateur'), ('Pumpen defekt');
ALTER TEXT SEARCH DICTIONARY english_stem (StopWords);
CREATE EXTENSION unaccent;
ALTER TEXT SEARCH CONFIGURATION french ALTER MAPPING FOR hword, hword_part, word WITH unaccent, french_stem;

CREATE TABLE setpoints (value real);
INSERT INTO setpoints VALUES (2.5);
CREATE FUNCTION round(real) RETURNS int LANGUAGE sql IMMUTABLE RETURN round($1::numeric);

CREATE TABLE logged_actions (relid oid, userid oid);
INSERT INTO logged_actions VALUES ('setpoints'::regclass, 'postgres'::regrole);

CREATE TYPE phase AS ENUM ('a', 'b');
CREATE TABLE relays AS
  SELECT '<?xml version="1.0"?><on>é</on>'::xml AS config, '{a,b}'::phase[] AS phases, 'a'::tsquery AS tag;

CREATE FUNCTION halve(real, int) RETURNS real LANGUAGE sql RETURN 0;
CREATE OPERATOR / (LEFTARG = real, RIGHTARG = int, FUNCTION = halve);
CREATE FUNCTION sign(real, zero int DEFAULT 0) RETURNS int LANGUAGE sql RETURN zero;
CREATE FUNCTION abs(real) RETURNS int LANGUAGE sql RETURN 0;
CREATE FUNCTION power(VARIADIC real[]) RETURNS int LANGUAGE sql RETURN 0;
CREATE DOMAIN tag_name AS text;
CREATE TABLE labels AS SELECT 'Pump'::tag_name AS tag;
CREATE FUNCTION upper(tag_name) RETURNS text LANGUAGE sql RETURN 'own';
CREATE FUNCTION join_tag(tag_name, text) RETURNS text LANGUAGE sql RETURN 'own';
CREATE OPERATOR || (LEFTARG = tag_name, RIGHTARG = text, FUNCTION = join_tag);
CREATE FUNCTION spell(real) RETURNS varchar LANGUAGE sql RETURN 'own';
CREATE CAST (real AS varchar) WITH FUNCTION spell(real);
CREATE SCHEMA unused;
CREATE FUNCTION unused.ceil(real) RETURNS int LANGUAGE sql RETURN 0;
CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION intarray; CREATE EXTENSION pg_trgm;
CREATE EXTENSION pgcrypto; CREATE EXTENSION btree_gist; CREATE EXTENSION ltree"""
_NEEDED = "pg_cast, pg_depend, pg_operator, pg_policy, pg_proc, pg_rewrite, pg_ts_config, pg_ts_dict"
_FINDS = "SELECT count(*) FROM notes WHERE to_tsvector({0}note) @@ plainto_tsquery({0}'{1}')"


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant(pg_bin=HUB_SERVERS[0], primary_settings={"default_text_search_config": "english"})
    lab.historian.primary.sql(_PLANT)
    return lab


@pytest.fixture(scope="module")
def shared_hub(lab):
    with hub_over({"north": lab}, HUB_SERVERS[0], allow_stale=True) as hub:
        yield hub


@pytest.mark.parametrize(
    "query, reason",
    [
        (_FINDS.format("", "pump down"), 'changed the text search configuration "english"'),
        (_FINDS.format("'french', ", "arret"), 'changed the text search configuration "french"'),
        ("SELECT count(*) FROM notes WHERE note @@ 'pump down'::text", 'configuration "english"'),
        ("SELECT round(value) FROM setpoints", "own function public.round"),
        ("SELECT sign(value) FROM setpoints", "own function public.sign"),
        ("SELECT power(value, value) FROM setpoints", "own function public.power"),
        ("SELECT value / 2 FROM setpoints", "own operator public./"),
        ("SELECT count(*) FROM logged_actions WHERE relid = 'setpoints'::regclass", "a plant's OIDs"),
        ("SELECT pg_get_userbyid(userid) FROM logged_actions", "a plant's OIDs"),
        ("SELECT relid::regclass FROM logged_actions", "a plant's OIDs"),
        ("SELECT relname FROM logged_actions JOIN pg_class ON oid = relid", "a plant's OIDs"),
        ("SELECT relname FROM pg_class WHERE oid IN (SELECT relid FROM logged_actions)", "a plant's OIDs"),
    ],
)
def test_a_hub_gives_the_plants_answer_or_fails(lab, hub, query, reason):
    right = lab.historian.primary.sql(query)
    with hub.session() as alice:
        got = outcome(alice, query)
    promise(reason in str(got) or got == right, f"the hub gives {got} for the plant's {right}")


def test_what_the_plant_has_not_changed_works(lab, hub):
    for query in (
        _FINDS.format("'german', ", "defekte"),
        "SELECT ceil(value), abs(value), round(value::float8), value / 2::float8, value * 2 FROM setpoints",
        "SELECT ARRAY[value::int] @> '{2}', value::int % 2, 7 / 2 FROM setpoints",
        "SELECT max(note), min(replace(note, 'P', 'p') || strpos(note::varchar, 'u')) FROM notes",
        "SELECT relid, userid = 10, pg_typeof(relid) FROM logged_actions",
        "SELECT relname, value FROM setpoints, pg_class WHERE oid = 'notes'::regclass",
    ):
        assert hub.sql(query) == lab.historian.primary.sql(query), query


def test_an_sql_file_can_give_the_hub_the_plants_definitions(hub):
    (hub.sql_dir / "a.sql").write_text(
        """CREATE FUNCTION round(real) RETURNS int LANGUAGE sql IMMUTABLE RETURN round($1::numeric);
        CREATE TEXT SEARCH DICTIONARY stems (TEMPLATE = snowball, language = english);
        CREATE TEXT SEARCH CONFIGURATION own (COPY = english);
        ALTER TEXT SEARCH CONFIGURATION own ALTER MAPPING REPLACE english_stem WITH stems"""
    )
    hub.reload()
    assert hub.value("SELECT round(value) FROM setpoints") == 3
    assert hub.value(_FINDS.format("'own', ", "pump down")) == 1


@pytest.mark.parametrize("catalog", ["pg_proc", "pg_operator", "pg_depend", "pg_rewrite"])
def test_a_plant_that_hides_a_catalog_is_refused_until_it_is_cured(lab, hub, catalog):
    change(lab, f"REVOKE SELECT ON {catalog} FROM PUBLIC")
    try:
        with hub.session() as alice:
            refusal = str(outcome(alice, "SELECT count(*) FROM notes"))
            assert last_query(alice, "outcome") == {"north": "refused"}
        cure = re.search("On the plant, run: (GRANT .* TO pgdiode_readers)", refusal)
        assert cure, refusal
        change(lab, cure[1])
        assert hub.value("SELECT count(*) FROM notes") == 4
    finally:
        change(
            lab,
            f"""GRANT SELECT ON {catalog} TO PUBLIC;
                REVOKE ALL ON ALL TABLES IN SCHEMA pg_catalog FROM pgdiode_readers""",
        )


def test_the_status_has_the_cure_too(lab, hub):
    change(lab, "REVOKE SELECT ON pg_proc FROM PUBLIC")
    try:
        hub.wait_until(lambda status: "GRANT SELECT ON pg_cast" in str(status), "name the cure")
    finally:
        change(lab, "GRANT SELECT ON pg_proc TO PUBLIC")


@pytest.mark.parametrize("catalogs", ["pg_proc", "pg_proc, pg_operator", "pg_depend, pg_rewrite", _NEEDED])
def test_the_refusal_begins_with_the_senders_upgrade(lab, hub, catalogs):
    hub.stop()
    hub.wipe()
    with hidden_by_an_old_plant(lab, catalogs):
        hub.start()
        hub.wait_until(lambda status: "upgraded: north. A hub must read" in str(status), "warn", 120)
        wait_for(hub.answers, "a new server")
        query = (
            "SELECT count(*), max(lower(note) || '!'), min(value * 2) FROM notes, setpoints WHERE value > 1"
        )
        with hub.session() as alice:
            alice.execute("SET pgdiode.allow_mixed_joins = on")
            assert rows(alice, query) == lab.historian.primary.sql(query)
        promise_right_or_refused(lab, hub, _FINDS.format("", "pump down"))
        for value in ["round(value)", "sign(value)", "value / 2", "power(value, value)", "value::varchar"]:
            promise_right_or_refused(lab, hub, f"SELECT {value} FROM setpoints")
        for value in ["upper(tag)", "tag || 'x'::text"]:
            promise_right_or_refused(lab, hub, f"SELECT {value} FROM labels")
        assert hub.value("SELECT lower(tag) FROM labels") == "pump"
        assert lab.historian.mirrors[0].value("SHOW pgdiode.overloads") == "{}"
        change(lab, "ALTER ROLE reader RESET pgdiode.old_sender")
        with hub.session() as alice:
            assert "GRANT SELECT ON pg_cast" in str(outcome(alice, "TABLE notes"))
    hub.wait_until(lambda status: "pg_cast" not in str(status), "end its warning")
    hub.reload()


def promise_right_or_refused(lab, hub, query):
    right = lab.historian.primary.sql(query)
    with hub.session() as alice:
        got = outcome(alice, query)
    promise(is_refusal(got) or got == right, f"the hub gives {got} for the plant's {right}")


def test_xml_keeps_its_meaning(lab, hub):
    for query in (
        "SELECT config, config::text, xmlelement(name a, config), xpath('/on', config)::text FROM relays",
        "SELECT query_to_xml('SELECT config, tag FROM relays', false, true, '')",
        "SELECT xmlagg(config), array_agg(tag)::text, array_agg(phases::text) FROM relays",
    ):
        assert hub.sql(query) == lab.historian.primary.sql(query), query
    with hub.session() as alice:
        assert rows(alice, "SELECT tag FROM relays WHERE config IS NULL OR config::text LIKE '%off%'") == []
        assert last_query(alice, "rows") == {"north": 0}


@pytest.mark.parametrize(
    "value",
    [
        "array_ndims(array_agg(phases))",
        "ARRAY[phases]::text",
        "ARRAY(SELECT phases)::text",
        "xmlforest(phases)",
        "coalesce('b', tag)::text",
    ],
)
def test_an_opaque_value_does_not_pass_for_text(lab, hub, value):
    promise_right_or_refused(lab, hub, f"SELECT {value} FROM relays")
