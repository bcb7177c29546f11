"""A query of a column that is wider on one plant gets the narrower plant's answer, or fails with reason."""

import ctypes
import math
import random
import re
from pathlib import Path

import psycopg
import pytest
from hub_tools import HUB_SERVERS, hub_over, is_refusal, needs_hub, outcome, rows
from verdict import open_bug, promise

from lab.hub import major_of

pytestmark = needs_hub

_TABLE = """CREATE TABLE readings AS
  SELECT 99.9::{} AS value, 7::{} AS n, 7::{} AS wh, 5::{} AS level, 7::{} AS id, 1 AS tag"""


@pytest.fixture(scope="module")
def sessions(create_plant):
    server = max(HUB_SERVERS, key=major_of)
    north, south = create_plant(pg_bin=server), create_plant(pg_bin=server)
    north.historian.primary.sql(_TABLE.format("real", "int", "bigint", "int", "int"))
    south.historian.primary.sql(
        _TABLE.format("float8", "numeric", "numeric", "float8", "bigint") + " LIMIT 0"
    )
    with hub_over({"north": north, "south": south}, server, allow_stale=True) as hub:
        with hub.session() as session, north.historian.primary.connect() as plant:
            yield session, plant


@pytest.fixture
def sessions_of_18(sessions):
    if sessions[0].info.server_version < 180000:
        pytest.skip("it needs PostgreSQL 18")
    return sessions


def require_answer(sessions, query, may_fail=False):
    got, right = outcome(sessions[0], query), rows(sessions[1], query)
    promise(got == right or (may_fail and is_refusal(got)), f"{got} for the plant's {right}")


def test_a_cast_of_a_grouped_column_counts_only_where_it_stands(sessions_of_18):
    assert is_refusal(outcome(sessions_of_18[0], "SELECT n, n / 2 FROM readings GROUP BY n"))
    require_answer(sessions_of_18, "SELECT n::numeric, n / 2 FROM readings GROUP BY n", may_fail=True)


def test_a_cast_of_a_grouped_column_counts(sessions_of_18):
    for query in (
        "SELECT n::numeric / 2 FROM readings GROUP BY n",
        "SELECT abs(n::numeric) / 2 FROM readings GROUP BY n HAVING 8 / n::numeric > 1",
        "SELECT value::float8::text, value::float8::numeric FROM readings GROUP BY value",
        "SELECT least(n::numeric, 9) / 2, sum(n::numeric) OVER () / 2 FROM readings GROUP BY n",
        "SELECT a / 2 FROM (SELECT n::numeric AS a FROM readings GROUP BY 1) r",
    ):
        require_answer(sessions_of_18, query)


@open_bug("from 18 on, a grouped column has no place in the query's text")
def test_a_cast_of_a_grouped_column_counts_as_a_branch_of_case(sessions_of_18):
    require_answer(sessions_of_18, "SELECT CASE WHEN n > 0 THEN n::numeric END / 2 FROM readings GROUP BY n")


def test_a_sum_of_bigints_may_be_divided(sessions):
    require_answer(sessions, "SELECT sum(wh) / 1000, sum(wh) / count(*) FROM readings")
    for quotient in "wh / 2", "wh / n", "sum(n) / 2", "max(wh) / 2":
        require_answer(sessions, f"SELECT {quotient} FROM readings", may_fail=True)


def test_a_value_with_a_fallback_may_be_compared(sessions):
    require_answer(sessions, "SELECT count(*) FROM readings WHERE coalesce(value, -999.9) > 50")
    for use in "{} = -999.9", "-{} > 999.90001", "avg({})", "{}::float8":
        value = use.format("coalesce(nullif(value, value), -999.9)")
        require_answer(sessions, f"SELECT {value} FROM readings", may_fail=True)


@pytest.mark.parametrize("value", ["round(level / 2.0)", "(level * 0.5)::int", "level * 0.07 <= 0.35"])
def test_an_integer_beside_a_decimal_is_exact_or_fails(sessions, value):
    require_answer(sessions, f"SELECT {value} FROM readings", may_fail=True)


_REAL = psycopg.postgres.types["float4"].oid
_OPERANDS = [
    *"value n wh level id value n level id tag".split(),
    *"2 0.5 0.07 99.9 1e1 '2' 2::real 3::float8 4::bigint".split(),
]
_FORMS = [
    *(f"({{}} {operator} {{}})" for operator in "+-*/%"),
    *(f"({{}} {operator} {{}})::int" for operator in ("=", "<", ">=")),
    *(f"{name}({{}})" for name in "abs round ceil trunc sqrt ln - to_hex".split()),
    *(f"{name}({{}}, {{}})" for name in "coalesce least greatest nullif mod power".split()),
    *(f"{name}({{}}) OVER ()" for name in "sum avg max first_value".split()),
    *(f"({{}})::{kind}" for kind in "int bigint numeric real float8 text::numeric".split()),
    "to_jsonb({})::numeric",
    "({} IN ({}, 1))::int",
    "({} << 30)",
    "(ARRAY[{}]::numeric[])[1]",
    "(SELECT {})",
]


@pytest.mark.parametrize("count", [1500, pytest.param(30_000, marks=pytest.mark.long)])
def test_generated_arithmetic_gets_the_plants_answer_or_fails(sessions, count):
    """Only the sixteenth digit of a quotient may differ. In binary, a real comes with its exact value."""
    choose = random.Random(count).choice

    def expression(depth):
        if depth == 0:
            return choose(_OPERANDS)
        return choose(_FORMS).format(expression(depth - 1), expression(choose(range(depth))))

    valid, answered, wrong = 0, 0, []
    for _ in range(count):
        query = f"SELECT {expression(choose([1, 2, 2, 3]))} FROM readings"
        try:
            on_plant = sessions[1].execute(query, binary=True, prepare=False)
        except psycopg.Error:
            continue
        valid += 1
        try:
            (got,) = sessions[0].execute(query, binary=True).fetchone()
        except psycopg.Error as error:
            assert is_refusal(error), query
            continue
        answered += 1
        (right,) = on_plant.fetchone()
        if on_plant.description[0].type_code == _REAL and re.search("coalesce|least|greatest", query):
            got = got and ctypes.c_float(got).value  # A fallback of 0.07 is shown as the plant writes it.
        if got != right and not (got and right and math.isclose(float(got), float(right), rel_tol=1e-15)):
            wrong.append(f"{query} gives {got} for {right}")
    promise(not wrong, "\n".join(sorted(wrong, key=len)[:40]))
    assert answered > valid * 0.7


def cpu_ticks(session):
    fields = Path(f"/proc/{session.info.backend_pid}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11])


def test_a_long_list_of_limits_costs_about_as_much_as_its_parts(sessions):
    def ticks_for(count):
        limits = ", ".join(f"({tag}::int, {tag}.5::float8, {tag}.25::numeric)" for tag in range(count))
        query = f"""SELECT count(*) FROM readings JOIN (VALUES {limits}) limits (tag, low, high) USING (tag)
          WHERE value > low AND n > high"""
        before = cpu_ticks(sessions[0])
        assert rows(sessions[0], query) == [(1,)]
        return cpu_ticks(sessions[0]) - before

    parts, whole = sum(ticks_for(count) for count in range(150, 250)), ticks_for(20000)
    promise(whole < 10 * parts + 200, f"{whole} ticks of the processor for the parts' {parts}")


def test_a_cast_does_not_cover_its_uncast_twin(sessions):
    query = """SELECT DISTINCT ON ((n + i) / 100) (n::numeric + i) / 100
               FROM readings, generate_series(1, 3) i"""
    require_answer(sessions, f"SELECT count(*) FROM ({query}) t", may_fail=True)


_KEYS = [
    "SELECT DISTINCT ON ({key}) {output} FROM {rows}",
    "SELECT {output}, count(*) OVER (PARTITION BY {key}) FROM {rows} ORDER BY i",
    "SELECT {output}, rank() OVER w FROM {rows} WINDOW w AS (ORDER BY {key}) ORDER BY i",
    "SELECT {output} FROM {rows} ORDER BY {key}, i DESC",
    "SELECT array_agg({output} ORDER BY {key}, i DESC) FROM {rows}",
    "SELECT count(*) OVER (PARTITION BY {key}) FROM {rows} ORDER BY {output}",
    "SELECT {output} FROM {rows} GROUP BY n, i ORDER BY {key}, i DESC",
]


@pytest.mark.parametrize(
    "output", ["(r.n::numeric + i) / 100", "(n + i) / 100::numeric", "CAST(n + i AS decimal) / 100"]
)
def test_each_key_needs_its_own_cast(sessions, output):
    source = "readings r, generate_series(1, 3) i"
    for query in _KEYS:
        require_answer(sessions, query.format(key="(n + i) / 100", output=output, rows=source), may_fail=True)
        for key in output, output.replace("r.", ""), "(n + i) / 100.0", "(n + i)::float8 / 100":
            require_answer(sessions, query.format(key=key, output=output, rows=source))
