"""A column that is wider on one plant: ordinary queries get the narrower plant's own answer."""

from decimal import Decimal

import psycopg
import pytest
from hub_tools import HUB_SERVERS, fails, hub_over, is_refusal, needs_hub, outcome, rows
from verdict import open_bug, promise

from lab.hub import major_of

pytestmark = needs_hub

_TABLE = "CREATE TABLE readings AS SELECT 99.9::{} AS value, 7::{} AS n, 2.5::float8 AS price"
_ENUM = "CREATE TYPE {0}_state AS ENUM ('on', 'off'); CREATE TABLE {0}s AS SELECT 'on'::{0}_state AS state"
_NORTH = " WHERE historian = 'north'"


@pytest.fixture(scope="module", params=HUB_SERVERS, ids=lambda server: f"hub{major_of(server)}")
def sessions(request, create_plant):
    north, south = create_plant(), create_plant()
    north.historian.primary.sql(f"{_TABLE.format('real', 'int')}; {_ENUM.format('pump')}")
    south.historian.primary.sql(f"{_TABLE.format('float8', 'numeric')}; {_ENUM.format('fan')}")
    north.historian.primary.sql(
        ";".join(_ENUM.format(name).replace("off", "shut") for name in ("door", "gate"))
    )
    with hub_over({"north": north, "south": south}, request.param, allow_stale=True, may_lack=["*"]) as hub:
        with hub.session() as session, north.historian.primary.connect() as plant:
            yield session, plant


@pytest.mark.parametrize(
    "value",
    [
        "n::numeric / 2",
        "sum(n)::numeric / count(*)",
        "sum(n * price) / sum(n)",
        "n * price / 60",
        "coalesce(n, 0.0) / 2",
        "round((value * price)::numeric, 2)",
        "CAST(n + 2 AS decimal) / 2",
        "(n::numeric / 2)::float8",
        "n / 2::numeric",
        "n / 1e3",
        "n / (SELECT price)",
        "round(n) / 2",
        "sum(n) OVER ()::numeric / 2",
        "CASE WHEN n > 1 THEN price ELSE n END / 2",
        "(SELECT b / 2 FROM (VALUES (n, price)) v (a, b))",
        "value > '99.9'::float8",
        "value::float8 IN (0.1, 99.9)",
        "value = ANY (ARRAY[0.1, 99.9])",
        "value IN (1, 99.5)",
        "count(DISTINCT coalesce(value, 0))",
        "(SELECT count(*) FROM (SELECT value UNION SELECT price UNION SELECT 0.5) u)",
        "(SELECT count(v) FROM (SELECT value UNION ALL SELECT 0.1) u (v))",
        "value BETWEEN 0.1 AND 99.9",
        "coalesce(value, 0) > 99.9",
        "coalesce(value, -999.9) IS NULL",
    ],
)
def test_what_means_the_same_on_all_plants_is_answered(sessions, value):
    session, plant = sessions
    query = f"SELECT {value} FROM readings"
    got = outcome(session, query + _NORTH)
    promise(got == rows(plant, query), got)


@pytest.mark.parametrize(
    "value, parameters",
    [
        ("value > %s", ["99.9"]),
        ("value IN (%s, %s)", ["0.1", "99.9"]),
        ("value IN (%s, %s)", [Decimal("0.1"), Decimal("99.9")]),
        ("n / %s", ["2"]),
        ("n / '2'", []),
        ("CASE value WHEN '99.9' THEN 1 END", []),
        ("(value, price) > ('99.9', 5)", []),
        ("least(value, 99.9) = value", []),
        ("(n / 2)::numeric", []),
        ("abs(-n) / 2", []),
        ("mod(n, 4::bigint) / 2", []),
        ("lag(n, 0) OVER () / 2", []),
        ("(array_agg(n))[1] / 2", []),
        ("max(n ORDER BY price) / 2", []),
        ("percentile_disc(0.5) WITHIN GROUP (ORDER BY n) / 2", []),
        ("CASE price WHEN 2.5 THEN n END / 2", []),
        ("sum(n) / nullif(count(*) + 1, 0)", []),
        ("(SELECT a / 2 FROM (VALUES (n, price)) v (a, b))", []),
        ("(SELECT a / 2 FROM unnest(ARRAY[n]) a)", []),
        ("(SELECT a / 2 FROM unnest(ARRAY[n], ARRAY[price]) u (a, b))", []),
        ("(WITH RECURSIVE r (a) AS (SELECT n UNION SELECT a + 0 FROM r) SELECT a / 2 FROM r)", []),
        ("value::numeric::float8", []),
        ("value - '99.9'", []),
        ("value * value", []),
        ("EXISTS (SELECT value INTERSECT SELECT 99.9)", []),
        ("(SELECT count(DISTINCT v) FROM (VALUES (value), (99.9)) t (v))", []),
        ("(SELECT count(*) FROM (VALUES (value), (99.9)) t (v) GROUP BY v LIMIT 1)", []),
        ("array_remove(ARRAY[value], '99.9')", []),
        ("value::text", []),
        ("value || ' kV'", []),
        ("value = ANY (%s)", ["{99.9}"]),
        ("(SELECT sum(v) FROM (VALUES (value), (value), (value)) t (v))", []),
        ("'99.9' IN (SELECT value)", []),
    ],
)
def test_what_means_something_else_is_right_or_fails(sessions, value, parameters):
    session, plant = sessions
    query = f"SELECT {value} FROM readings"
    try:
        got = rows(session, query + _NORTH, *parameters)
    except psycopg.Error as error:
        got = error
    expected = rows(plant, query, *parameters)
    promise(got == expected or is_refusal(got), f"{got} for the plant's {expected}")


def test_a_cast_counts_in_any_command(sessions):
    session, query = sessions[0], f"SELECT n::numeric / 2 FROM readings {_NORTH}"
    session.execute(f"PREPARE half AS {query}; CREATE TEMP TABLE half AS {query}")
    session.execute(f"DO $$ DECLARE h numeric; BEGIN h := ({query}); ASSERT h + ({query}) = 7; END $$")
    assert rows(session, "EXECUTE half") == rows(session, "TABLE half") == [(3.5,)]


def test_a_cast_counts_in_a_view(sessions):
    sessions[0].execute(f"CREATE TEMP VIEW halves AS SELECT n::numeric / 2 FROM readings {_NORTH}")
    got = outcome(sessions[0], "TABLE halves")
    promise(got == [(3.5,)], got)


def test_a_parameter_fails_only_if_it_has_no_type_and_a_real_would_round_it(sessions):
    session, plant = sessions
    for value, parameter in (
        ("value > %s", 99.9),
        ("value > %s", "99.5"),
        ("value > CAST(%s AS float8)", "99.9"),
        ("value * %s", 0.1),
        ("price > %s", "0.1"),
        ("n > %s", "2"),
        ("n / %s", Decimal(2)),
        ("n / %s::numeric", "2"),
    ):
        query = f"SELECT {value} FROM readings"
        assert rows(session, query + _NORTH, parameter) == rows(plant, query, parameter), value


@pytest.mark.parametrize("plans", ["force_custom_plan", "force_generic_plan"])
def test_a_prepared_statement_still_knows_that_when_it_is_analysed_again(sessions, plans):
    session, query = sessions[0], f"SELECT value >= $1 AS {plans} FROM readings {_NORTH}"
    session.execute(f"DEALLOCATE ALL; SET plan_cache_mode = {plans}")
    session.execute(f"PREPARE typed (float8) AS {query}; PREPARE untyped AS {query}")
    session.pgconn.prepare(b"parsed", query.encode())
    for _ in range(2):
        assert rows(session, "EXECUTE typed (99.9)") == [(True,)]
        for name in "untyped", "parsed":
            assert rows(session, f"EXECUTE {name} (50)") == [(True,)]
            with fails("42804", "a parameter without a type"):
                session.execute(f"EXECUTE {name} (99.9)")
        session.execute("DISCARD PLANS")
    session.execute("RESET plan_cache_mode")


@open_bug("a hub cannot see a parameter's type if it has converted the statement's encoding")
def test_a_parameters_type_counts_in_any_encoding(sessions):
    session = sessions[0]
    session.execute("SET client_encoding = LATIN9")
    try:
        got = rows(session, f"SELECT value > %s FROM readings {_NORTH}", 99.9)
    except psycopg.errors.DatatypeMismatch as error:
        got = error
    session.execute("RESET client_encoding")
    promise(got == [(True,)], got)


@open_bug("a real that is only shown, by itself or in its row, has the digits of a double precision")
def test_a_real_is_written_as_on_its_plant(sessions):
    query = "SELECT value, to_jsonb(r) ->> 'value' FROM readings r"
    got = outcome(sessions[0], query + _NORTH)
    promise(got == rows(sessions[1], query), got)


def test_two_enums_of_one_plant_stay_apart(sessions):
    for session in sessions:
        with fails("42846", "could not convert"):
            session.execute("SELECT state FROM doors UNION SELECT state FROM gates")


def test_two_plants_enums_with_the_same_labels_can_be_united(sessions):
    got = outcome(sessions[0], "SELECT state FROM pumps UNION SELECT state FROM fans")
    promise(got == [("on",)], got)
