"""A query of a column that is wider on one plant gets the narrower plant's answer, or fails with reason."""

from pathlib import Path

import pytest
from hub_tools import HUB_SERVERS, hub_over, is_refusal, needs_hub, outcome, rows
from verdict import open_bug, promise

from lab.hub import major_of

pytestmark = needs_hub

_TABLE = """CREATE TABLE readings AS
  SELECT 99.9::{} AS value, 7::{} AS n, 7::{} AS wh, 5::{} AS level, 1 AS tag"""


@pytest.fixture(scope="module")
def sessions(create_plant):
    server = max(HUB_SERVERS, key=major_of)
    north, south = create_plant(pg_bin=server), create_plant(pg_bin=server)
    north.historian.primary.sql(_TABLE.format("real", "int", "bigint", "int"))
    south.historian.primary.sql(_TABLE.format("float8", "numeric", "numeric", "float8") + " LIMIT 0")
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


@open_bug("from 18 on, each use of a grouped column takes the cast of the one in GROUP BY")
def test_a_cast_of_a_grouped_column_counts_only_where_it_stands(sessions_of_18):
    assert is_refusal(outcome(sessions_of_18[0], "SELECT n, n / 2 FROM readings GROUP BY n"))
    require_answer(sessions_of_18, "SELECT n::numeric, n / 2 FROM readings GROUP BY n", may_fail=True)


@open_bug("from 18 on, a grouped column has no place in the query's text")
def test_a_cast_of_a_grouped_column_counts(sessions_of_18):
    require_answer(sessions_of_18, "SELECT n::numeric / 2 FROM readings GROUP BY n")


def test_a_sum_of_bigints_may_be_divided(sessions):
    require_answer(sessions, "SELECT sum(wh) / 1000, sum(wh) / count(*) FROM readings")
    for quotient in "wh / 2", "wh / n", "sum(n) / 2", "max(wh) / 2":
        require_answer(sessions, f"SELECT {quotient} FROM readings", may_fail=True)


@open_bug("a fallback that a real would round is refused even beside a number that is far from it")
def test_a_value_with_a_fallback_may_be_compared(sessions):
    require_answer(sessions, "SELECT count(*) FROM readings WHERE coalesce(value, -999.9) > 50")


@open_bug("what is a numeric on a plant is a double precision on the hub")
@pytest.mark.parametrize("value", ["round(level / 2.0)", "(level * 0.5)::int", "level * 0.07 <= 0.35"])
def test_an_integer_beside_a_decimal_is_exact_or_fails(sessions, value):
    require_answer(sessions, f"SELECT {value} FROM readings", may_fail=True)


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
