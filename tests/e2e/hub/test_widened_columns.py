"""A column that is wider on one plant has the wider type for all, as in a union."""

import random
from decimal import Decimal

import psycopg
import pytest
from hub_tools import HUB_SERVERS, fails, hub_over, needs_hub, outcome, rows
from same_answers import compare, union_of
from verdict import open_bug, promise

from lab.hub import major_of

pytestmark = needs_hub

_TABLE = """CREATE TABLE readings AS
  SELECT 99.9::{} AS value, 7::{} AS n, 7::{} AS wh, 5::{} AS level, 7::{} AS id, 2.5::float8 AS price"""
_ENUM = "CREATE TYPE {0}_state AS ENUM ('on', 'off'); CREATE TABLE {0}s AS SELECT 'on'::{0}_state AS state"
_NORTH = " WHERE historian = 'north'"


@pytest.fixture(scope="module")
def labs(create_plant):
    north, south = create_plant(), create_plant()
    north.historian.primary.sql(_TABLE.format("real", "int", "bigint", "int", "int"))
    south.historian.primary.sql(_TABLE.format("float8", "numeric", "numeric", "float8", "bigint"))
    shut = (_ENUM.format(name).replace("off", "shut") for name in ("door", "gate"))
    north.historian.primary.sql(";".join([_ENUM.format("pump"), *shut]))
    south.historian.primary.sql(_ENUM.format("fan"))
    return {"north": north, "south": south}


@pytest.fixture(scope="module", params=HUB_SERVERS, ids=lambda server: f"hub{major_of(server)}")
def sessions(request, labs):
    with hub_over(labs, request.param, allow_stale=True, may_lack=["*"]) as hub:
        with hub.session() as session, union_of(hub, labs, ["readings"]) as union:
            yield session, union


@pytest.mark.parametrize(
    "value",
    [
        "sum(value), round(avg(value)::numeric, 1), sum(n) / 2, sum(wh) / count(*)",
        "n / 2, n / '2', sqrt(n), level * 0.1, round(level / 2.0), id << 30",
        "value * value, value::text, value::numeric, value || ' kV', to_jsonb(r) ->> 'value'",
        "value > 99.9, value BETWEEN 0.1 AND 99.9, coalesce(value, 0) > 99.9, value = ANY (ARRAY[0.1, 99.9])",
        "value IN (1, 99.5), value > '99.5', price IN (0.1, 2.5), price > '0.1', value * price > '0.1'",
        "value > '99.9'::float8, value > float8 '99.9', value > CAST('99.9' AS float8)",
        "value::float8 IN (0.1, 99.9), CAST(r.value AS float8) > '99.9', value::real IN (0.1, 99.9)",
        "value IN (0.1::real, 99.9::real), value = 99.9::real",
    ],
)
def test_it_answers_as_the_union_does(sessions, value):
    compare(sessions, f"SELECT {value} FROM readings r {'' if 'sum' in value else 'ORDER BY historian'}")


_OPERANDS = (
    "value n wh level id value n level id price 2 0.5 0.07 99.9 1e1 2::real 3::float8 4::bigint".split()
)
_FORMS = [
    *(f"({{}} {operator} {{}})" for operator in "+-*/%"),
    *(f"({{}} {operator} {{}})::int" for operator in ("=", "<", ">=")),
    *(f"{name}({{}})" for name in "abs round ceil trunc sqrt ln -".split()),
    *(f"{name}({{}}, {{}})" for name in "coalesce least greatest nullif mod".split()),
    *(f"({{}})::{kind}" for kind in "int bigint numeric real float8 text::numeric".split()),
]


def test_generated_arithmetic_does_too(sessions):
    """The mirrors work out what they can of a grouped value."""
    choose = random.Random(1).choice

    def expression(depth):
        if depth == 0:
            return choose(_OPERANDS)
        return choose(_FORMS).format(expression(depth - 1), expression(choose(range(depth))))

    valid = 0
    for _ in range(300):
        query = f"SELECT historian, {expression(choose([1, 2, 3]))} FROM readings GROUP BY 1, 2 ORDER BY 1"
        if not isinstance(outcome(sessions[1], query), psycopg.Error):
            valid += 1
            compare(sessions, query)
    assert valid > 200


@pytest.mark.parametrize(
    "value, parameters",
    [
        ("value IN (0.1, 99.9)", []),
        ("value = '99.9'", []),
        ("'99.9' < value", []),
        ("max(value) > '99.9'", []),
        ("coalesce(value, 0) IS DISTINCT FROM '99.9'", []),
        ("CASE value WHEN '99.9' THEN 1 END", []),
        ("(value, price) > ('99.9', 5)", []),
        ("'99.9' IN (SELECT value)", []),
        ("(SELECT v = '99.9' FROM (VALUES (value)) t (v))", []),
        ("value = ANY ('{99.9}')", []),
        ("value > %s", ["99.9"]),
        ("value = ANY (%s)", ["{99.9}"]),
        ("value IN (%s, %s)", ["0.1", "99.9"]),
        ("value IN (%s, %s)", [Decimal("0.1"), Decimal("99.9")]),
    ],
)
def test_a_number_without_a_type_that_a_real_would_round_is_refused(sessions, value, parameters):
    with fails("42804", 'column "value" is real on some plants only'):
        rows(sessions[0], f"SELECT {value} FROM readings", *parameters)


def test_that_holds_in_any_command(sessions):
    session, query = sessions[0], "SELECT value = '99.9'{} FROM readings"
    for place, command in enumerate(
        [
            "EXPLAIN {0}",
            "CREATE TEMP VIEW v{1} AS {0}; TABLE v{1}",
            "DO $$ BEGIN PERFORM FROM ({0}) q; END $$",
        ]
    ):
        session.execute(command.format(query.format("::float8"), place))
        with fails("42804", "real on some plants only"):
            session.execute(
                command.format(query.format("") + " OFFSET 0", place + 10).replace("FROM (", "* FROM (")
            )


def test_a_parameter_with_a_type_is_answered(sessions):
    for value, parameter in (
        ("value > %s", 99.9),
        ("value > %s", "99.5"),
        ("value > CAST(%s AS float8)", "99.9"),
        ("value > %s::float8", "99.9"),
        ("price > %s", "0.1"),
        ("n / %s", "2"),
    ):
        query = f"SELECT {value} FROM readings ORDER BY historian"
        assert rows(sessions[0], query, parameter) == rows(sessions[1], query, parameter), value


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
            with fails("42804", "a number without a type"):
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


def test_two_enums_of_one_plant_stay_apart(sessions):
    with fails("42846", "could not convert"):
        sessions[0].execute("SELECT state FROM doors UNION SELECT state FROM gates")


def test_two_plants_enums_with_the_same_labels_can_be_united(sessions):
    got = outcome(sessions[0], "SELECT state FROM pumps UNION SELECT state FROM fans")
    promise(got == [("on",)], got)
