"""A hub may run any PostgreSQL. It fails a query that would mean something else in a plant's version."""

import pytest
from hub_tools import BY_AGE, HUB_SERVERS, hub_over, is_refusal, outcome
from verdict import open_bug, promise

from lab.hub import major_of

pytestmark = pytest.mark.skipif(len(HUB_SERVERS) < 2, reason="it needs several versions of PostgreSQL")

_PLANT = """
CREATE TABLE log AS SELECT timestamptz '2026-01-05 09:00' AS ts, 'Oil added' AS note, 0.0012345 AS risk,
  '1.9 years' AS period, '2026-01-05 08:00 CST' AS noted"""
_QUERIES = [
    "SELECT count(*) FROM log WHERE ts >= '2026-01-05 08:00 CST'",
    "SELECT count(*) FROM log WHERE to_tsvector('english', note) @@ to_tsquery('english', 'add')",
    "SELECT count(*) FROM log WHERE risk ^ 8 > 0",
    "SELECT ts + interval '1.9 years' FROM log",
    "SELECT ts + interval 'P1.9Y' FROM log",
    "SELECT ts + interval '-5 months 0.1 years' FROM log",
    "SELECT ts + interval '1.99' year FROM log",
    "SELECT ts + period::interval FROM log",
    "SELECT ts - noted::timestamptz FROM log",
    """SELECT ts >= ANY ('{"2026-01-05 08:00 CST"}') FROM log""",
    "SELECT ts AT TIME ZONE 'CST' FROM log",
    "SELECT date_trunc('day', ts, z) FROM log, (VALUES ('cst')) v (z)",
    "SELECT to_char(ts, 'DD of Month') FROM log",
    "SELECT extract(quarter FROM -interval '5 months') FROM log",
]
_ALIKE = """SELECT ts >= '2026-01-05 08:00 EST', ts >= '2026-01-05 08:00+08', risk::float8 ^ 8,
  to_char(ts, 'DD "of" Month OF'),
  ts + interval '2 years 1.5 days', to_tsvector('simple', note), extract(quarter FROM ts) FROM log"""


@pytest.fixture(scope="module", params=[0, -1], ids=["oldest plant", "newest plant"])
def lab(create_plant, request):
    lab = create_plant(pg_bin=BY_AGE[request.param], primary_settings={"timezone": "Asia/Shanghai"})
    lab.historian.primary.sql(_PLANT)
    return lab


@pytest.mark.parametrize("server", HUB_SERVERS, ids=major_of)
def test_a_hub_of_any_version_gives_the_plants_answer_or_fails(lab, server):
    plant = lab.historian.primary
    differ = int(plant.value("SHOW server_version_num")) // 10_000 != major_of(server)
    with hub_over({"north": lab}, server, allow_stale=True) as hub, hub.session() as alice:
        assert outcome(alice, _ALIKE) == plant.sql(_ALIKE)
        for query in _QUERIES:
            got, right = outcome(alice, query), plant.sql(query)
            promise(got == right or (differ and is_refusal(got)), f"{got} for the plant's {right}: {query}")


@pytest.mark.parametrize(
    "start, value",
    [
        ("$1", "2026-01-05 08:00 CST"),
        pytest.param(
            "timestamp '2026-01-05 08:00' AT TIME ZONE $1",
            "CST",
            marks=open_bug("a hub sees the name of a zone only if it is a constant"),
        ),
    ],
)
def test_a_parameter_is_read_as_the_plants_version_does(create_plant, start, value):
    old, new = min(HUB_SERVERS, key=major_of), BY_AGE[-1]
    if not major_of(old) < 18 <= major_of(new):
        pytest.skip("it needs PostgreSQL 18 or later, and an earlier one")
    lab = create_plant(pg_bin=new, primary_settings={"timezone": "Asia/Shanghai"})
    lab.historian.primary.sql(_PLANT)
    query = f"EXECUTE since ('{value}')"
    with hub_over({"north": lab}, old, allow_stale=True) as hub:
        with hub.session() as alice, lab.historian.primary.connect() as on_plant:
            for session in (alice, on_plant):
                session.execute(f"PREPARE since AS SELECT count(*) FROM log WHERE ts >= {start}")
            got, right = outcome(alice, query), outcome(on_plant, query)
    promise(got == right or is_refusal(got), f"{got} for the plant's {right}")
