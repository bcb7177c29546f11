"""A hub does not take a built-in function, operator, cast or type where a plant would take its own."""

import pytest
from hub_tools import BY_AGE, HUB_SERVERS, hub_over, needs_hub, outcome, rows
from verdict import promise

from lab.hub import login_of, major_of

pytestmark = needs_hub

_PLANT = """
CREATE DOMAIN tagname AS text; CREATE DOMAIN pumpname AS tagname; CREATE DOMAIN kv AS numeric(8, 2);
CREATE TYPE quality AS ENUM ('good', 'bad', 'uncertain'); CREATE TYPE phase AS ENUM ('r');
CREATE TYPE amount AS (n int, unit text); CREATE TYPE rating AS (top kv);
CREATE EXTENSION citext; CREATE EXTENSION hstore;
CREATE TABLE readings AS
  SELECT 'Pump'::tagname AS tag, 'Pump'::pumpname AS pump, 1.54::kv AS volts, ROW(1.54)::rating AS rating,
    unnest('{bad,uncertain}'::quality[]) AS q, (1, 'k')::amount AS a, (1000, '')::amount AS b,
    '1.500' AS raw, timestamp '2026-01-05 12:00' AS ts, date '2026-01-05' AS day, 1.54 AS plain,
    'r'::phase AS phase, 'Fan'::citext AS loose, 0.74::real AS r, time '12:00' AS noon;
CREATE FUNCTION alike(a tagname, b tagname) RETURNS bool STABLE RETURN lower(a) = lower(b);
CREATE OPERATOR = (LEFTARG = tagname, RIGHTARG = tagname, FUNCTION = alike);
CREATE FUNCTION round(v kv) RETURNS numeric STABLE RETURN round(v::numeric, 1);
CREATE FUNCTION worse(a quality, b quality) RETURNS quality STRICT RETURN least(a, b);
CREATE AGGREGATE max(quality) (SFUNC = worse, STYPE = quality);
CREATE FUNCTION alike(a amount, b amount) RETURNS bool RETURN true;
CREATE OPERATOR = (LEFTARG = amount, RIGHTARG = amount, FUNCTION = alike);
CREATE SCHEMA reader AUTHORIZATION reader;
CREATE FUNCTION reader.round(v real) RETURNS real STABLE RETURN round(v::numeric, 1);

CREATE FUNCTION number(t text) RETURNS numeric STABLE RETURN translate(t, ',.', '.')::varchar::numeric;
CREATE CAST (text AS numeric) WITH FUNCTION number;
CREATE FUNCTION shown(q quality) RETURNS text STABLE RETURN upper(concat(q));
CREATE CAST (quality AS text) WITH FUNCTION shown;
CREATE FUNCTION shown(t time) RETURNS text STABLE RETURN left(concat(t), 5);
CREATE CAST (time AS text) WITH FUNCTION shown(time);
CREATE FUNCTION as_json(q quality) RETURNS json RETURN to_json(shown(q));
CREATE CAST (quality AS json) WITH FUNCTION as_json;

CREATE SCHEMA oracle; GRANT USAGE ON SCHEMA oracle TO PUBLIC; CREATE DOMAIN oracle.date AS timestamp(0);
CREATE SCHEMA later; GRANT USAGE ON SCHEMA later TO PUBLIC; CREATE DOMAIN later.int8 AS bool;
ALTER DATABASE postgres SET search_path = "$user", public, oracle, pg_catalog, later"""


@pytest.fixture(
    scope="module",
    params=sorted({(BY_AGE[0], HUB_SERVERS[0]), (BY_AGE[-1], HUB_SERVERS[-1])} if HUB_SERVERS else ()),
    ids=lambda servers: f"hub{major_of(servers[1])}",
)
def sessions(request, create_plant):
    lab = create_plant(pg_bin=request.param[0])
    lab.historian.primary.sql(_PLANT)
    with hub_over({"north": lab}, request.param[1], allow_stale=True) as hub, hub.session() as session:
        with lab.historian.primary.connect(**login_of(lab.historian.mirrors[0])) as plant:
            yield session, plant


def test_what_a_plant_works_out_its_own_way_is_right_or_fails(sessions):
    wrong = []
    for value in (
        "tag = 'pump'::varchar OR tag = lower(tag)",
        "tag = 'pump'",
        "tag IN ('pump')",
        "tag IS DISTINCT FROM 'pump'",
        "CASE tag WHEN 'pump' THEN 1 END",
        "(SELECT t = 'pump' FROM (SELECT coalesce(tag, tag)) s (t))",
        "round(volts)",
        "round((rating).top)",
        "max(q)",
        "a = b",
        "round(r)",
        "raw::numeric",
        "ARRAY[raw]::numeric[]",
        "q::text",
        "q || '!'",
        "'at ' || noon",
        "noon || '!'",
        "quote_literal(noon)",
        "array_agg(q)::text[]",
        "to_json(q)",
        "(SELECT to_jsonb(s) FROM (SELECT q) s)",
        "ts >= date '2026-01-05 18:00'",
        "ts::date",
    ):
        query = f"SELECT {value} FROM readings"
        got, right = outcome(sessions[0], query), rows(sessions[1], query)
        if got != right and "the plants' own" not in str(got):
            wrong.append(f"{value} gives {got} for {right}")
    promise(not wrong, wrong)


def test_all_else_is_answered(sessions):
    for value in (
        "tag, pump, volts, q, a::text, loose::text",
        "raw = '1.500', lower(tag) = 'pump', tag::varchar = 'Pump', tag LIKE 'P%', tag <> 'x'",
        "round(plain), round(volts, 1), round(volts * 2), round(r::float8)",
        "min(q), max(phase), count(DISTINCT tag)",
        "q = 'bad', concat(q), phase::text, to_json(phase), raw::float8, raw::varchar::numeric",
        "'on ' || day, plain || '!', quote_literal(ts), quote_nullable(raw), concat(noon)",
        "tag::text = 'Pump', round(coalesce(volts, 0)), (CASE q WHEN 'bad' THEN 1 END)::text, pump = 'pump'",
        "ts::pg_catalog.date, day = '2026-01-05', date_trunc('day', ts), plain::int8",
    ):
        query = f"SELECT {value} FROM readings"
        assert rows(sessions[0], query) == rows(sessions[1], query), value


def test_what_is_not_volatile_runs_on_the_plant(sessions):
    for value in (
        "tag = 'pump', tag = 'fan', tag IN ('pump'), tag = 'pump'::varchar OR tag = lower(tag)",
        "round(volts), round(r)",
        "raw::numeric, q::text, 'at ' || noon",
        "ARRAY[raw]::numeric[], q || '!', noon || '!', quote_literal(noon)",
        "ts >= date '2026-01-05 18:00', ts::date",
    ):
        query = f"SELECT {value} FROM readings"
        assert rows(sessions[0], query) == rows(sessions[1], query), value


def test_a_plants_cast_leaves_alone_the_queries_of_no_plant(sessions):
    assert rows(
        sessions[0], "SELECT t::numeric, noon::text FROM (VALUES ('1.500', time '12:00')) v (t, noon)"
    ) == [(1.5, "12:00:00")]
