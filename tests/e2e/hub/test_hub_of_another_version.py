"""A hub may run any PostgreSQL. Where versions differ, it answers by its own, whatever it sends."""

import pytest
from hub_tools import BY_AGE, HUB_SERVERS, hub_over, outcome, rows
from same_answers import union_of

from lab.hub import major_of

pytestmark = pytest.mark.skipif(len(HUB_SERVERS) < 2, reason="it needs several versions of PostgreSQL")

_PLANT = """
CREATE TABLE log AS SELECT timestamptz '2026-01-05 09:00' AS ts, 'Oil added' AS note, 0.0012345 AS risk,
  '1.9 years' AS period, '2026-01-05 08:00 CST' AS noted"""
_VALUES = [
    "ts >= '2026-01-05 08:00 CST'",
    "to_tsvector('english', note) @@ to_tsquery('english', 'add')",
    "risk ^ 8 > 0",
    "ts + interval '1.9 years'",
    "ts + period::interval",
    "ts - noted::timestamptz",
    """ts >= ANY ('{"2026-01-05 08:00 CST"}')""",
    "ts AT TIME ZONE 'CST'",
    "ts AT TIME ZONE right(noted, 3)",
    "date_trunc('day', ts, 'cst')",
    "to_char(ts, 'DD of Month')",
    "extract(quarter FROM -period::interval)",
    "width_bucket(risk, 0, 0.012345, 10)",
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
def test_a_hub_answers_as_a_union_of_its_own_version(lab, server):
    labs = {"north": lab}
    with hub_over(labs, server, allow_stale=True) as hub:
        with hub.session() as alice, union_of(hub, labs, ["log"]) as union:
            assert outcome(alice, _ALIKE) == lab.historian.primary.sql(_ALIKE)
            for value in _VALUES:
                for query in f"SELECT {value} FROM log", f"SELECT {value} FROM log GROUP BY 1":
                    assert rows(alice, query) == rows(union, query), query
