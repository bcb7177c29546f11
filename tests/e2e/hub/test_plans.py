"""Queries that the hub once planned wrongly. Each is compared with the same query on the plant."""

import itertools
import random

import pytest
from hub_tools import HUB_SERVERS, fails, hub_over, last_query, needs_hub, rows

from lab.hub import major_of

pytestmark = needs_hub

_PLANT = """
CREATE TABLE readings AS SELECT i AS id, i % 10 AS tag FROM generate_series(1, 100) i;
CREATE VIEW versions AS SELECT id, xmin, ctid FROM readings;
CREATE TABLE meter AS SELECT generate_series(1, 3) AS id;
CREATE TABLE meter_2026 () INHERITS (meter);
INSERT INTO meter_2026 SELECT generate_series(4, 50);
CREATE TABLE parted (id int) PARTITION BY LIST (id);
CREATE TABLE part PARTITION OF parted DEFAULT;
INSERT INTO parted VALUES (1);

CREATE TYPE state AS ENUM ('open', 'closed');
CREATE TABLE breakers AS SELECT unnest('{open,open,closed,NULL}'::state[]) AS state;
CREATE FUNCTION shown(state) RETURNS text IMMUTABLE RETURN CASE $1 WHEN 'open' THEN 'Open' ELSE 'Closed' END;
CREATE CAST (state AS text) WITH FUNCTION shown(state);
CREATE TABLE coded (code char(3), alarm bool, word int2);
INSERT INTO coded VALUES ('x', true, -3), ('x', false, 1), ('yy', false, 7);
"""
_LOCAL = """
CREATE TEMP TABLE assets (id int PRIMARY KEY, tag int, notes text[]);
INSERT INTO assets
  SELECT i, nullif(i % 13, 12), ARRAY[CASE i % 3 WHEN 1 THEN 'open' ELSE 'done' END]
  FROM generate_series(1, 1000) i;
CREATE TEMP TABLE few AS SELECT * FROM assets WHERE id IN (1, 2, 3, 11, 12);
ANALYZE assets, few;
SET jit = off;
"""


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant()
    lab.historian.primary.sql(_PLANT)
    return lab


@pytest.fixture(scope="module", params=HUB_SERVERS, ids=lambda server: f"hub{major_of(server)}")
def hub(request, lab):
    with hub_over({"north": lab}, request.param, allow_stale=True) as hub:
        yield hub


@pytest.fixture
def sessions(hub, lab):
    with hub.session() as fleet, lab.historian.primary.connect() as plant:
        for session in (fleet, plant):
            session.execute(_LOCAL)
        yield fleet, plant


def _compare(sessions, *queries):
    for query in queries:
        got, wanted = (sorted(rows(session, query), key=repr) for session in sessions)
        assert got == wanted, query


def test_a_join_sends_all_its_keys_whatever_the_plan(sessions):
    sides = (
        "assets a WHERE id = 7 AND",
        "assets a WHERE id = 11 AND",
        "few a LEFT JOIN unnest(a.notes) note ON note IS DISTINCT FROM 'done' WHERE note IS NULL AND",
        "few f JOIN assets a ON a.id = f.id + 1 WHERE",
        "few f LEFT JOIN assets a ON a.id = f.tag WHERE f.id = 2 AND",
        "few f, LATERAL (VALUES (f.id, f.tag), (0, f.id)) a (id, tag) WHERE",
        "assets a LEFT JOIN readings l ON l.tag = a.tag WHERE a.id = 7 AND",
        "few a CROSS JOIN generate_series(1, a.id) g JOIN readings l ON l.id = g WHERE",
    )
    tests = (
        "EXISTS (SELECT FROM readings r WHERE r.tag = a.tag)",
        "NOT EXISTS (SELECT FROM readings r WHERE r.tag = a.tag)",
        "a.tag IN (SELECT id FROM readings)",
        "true",
    )
    queries = [f"SELECT a.id, a.tag FROM {side} {test}" for side, test in itertools.product(sides, tests)]
    _compare(sessions, queries[0])
    assert last_query(sessions[0], "rows") == {"north": 10}
    choose = random.Random(1)
    for _ in range(8):
        _compare(sessions, *queries)
        for method in ("hashjoin", "mergejoin", "nestloop", "material", "seqscan", "sort", "hashagg"):
            sessions[0].execute(f"SET enable_{method} = {choose.random() < 0.5}")


def test_a_parallel_plan_can_gather_the_keys(hub):
    (hub.sql_dir / "many.sql").write_text(
        "CREATE TABLE many AS SELECT i % 12 AS tag, ARRAY['open', 'done'] AS notes, 'T' || i AS name"
        " FROM generate_series(1, 400000) i"
    )
    hub.reload()
    assert hub.value(
        "SELECT name FROM many a LEFT JOIN unnest(notes) note ON note = 'late'"
        " WHERE note IS NULL AND EXISTS (SELECT FROM readings r WHERE r.tag = a.tag) LIMIT 1"
    )


def test_a_part_keeps_the_hubs_own_rights(hub):
    (hub.sql_dir / "rights.sql").write_text(
        """CREATE TABLE closed AS SELECT 1 AS tag; CREATE TABLE half AS SELECT 1 AS tag, 2 AS secret;
        CREATE VIEW pairs AS SELECT a.id FROM readings a JOIN readings b USING (historian, id);
        REVOKE ALL ON closed, half, pairs FROM PUBLIC; GRANT SELECT (tag) ON half TO PUBLIC;
        CREATE TABLE own AS SELECT generate_series(1, 4) AS tag;
        ALTER TABLE own ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON own USING (tag < 3);
        CREATE VIEW fenced WITH (security_barrier) AS SELECT * FROM readings WHERE id + 0 * tag * tag <> 7"""
    )
    hub.reload()
    with hub.session() as alice:
        for source in "pairs", "readings JOIN closed USING (tag)", "readings JOIN half ON secret = id":
            with fails("42501", "permission denied"):
                alice.execute(f"SELECT count(*) FROM {source}")
        for source, count in ("readings JOIN half USING (tag)", 10), ("readings JOIN own USING (tag)", 20):
            assert rows(alice, f"SELECT count(*) FROM {source}") == [(count,)]
            assert last_query(alice, "rows") == {"north": 1}
        assert rows(alice, "SELECT count(*) FROM fenced WHERE 1 / (id - 7) < 9") == [(99,)]


def test_a_prepared_part_follows_what_it_was_made_from(sessions):
    define = """CREATE OR REPLACE FUNCTION pg_temp.odd() RETURNS SETOF int STABLE LANGUAGE sql
                AS 'SELECT id FROM readings WHERE tag = {}'"""
    for session in sessions:
        session.execute(define.format(1))
        session.execute("PREPARE total AS SELECT sum(o) FROM pg_temp.odd() o JOIN few ON few.id = o")
    for change in "SELECT", define.format(3), "INSERT INTO few VALUES (13)", "TRUNCATE few":
        for session in sessions:
            session.execute(change)
        _compare(sessions, "EXECUTE total")


def test_a_part_can_stand_wherever_a_query_can(sessions):
    counts = "SELECT tag, count(*) AS n FROM readings WHERE historian = 'north' GROUP BY 1"
    for query in (
        f"UPDATE few SET tag = n FROM ({counts}) c WHERE c.tag = few.id RETURNING few.id, few.tag",
        f"SELECT id, n FROM few JOIN ({counts}) c USING (tag) FOR UPDATE OF few",
        f"WITH c AS ({counts}) INSERT INTO few SELECT 100 + tag, n FROM c RETURNING id, tag",
        f"SELECT c::text FROM few LEFT JOIN ({counts}) c USING (tag)",
        f"SELECT id, (SELECT max(n + few.id) FROM ({counts}) c WHERE c.tag < few.id) FROM few",
        f"SELECT n FROM assets a JOIN ({counts}) c USING (tag) WHERE a.id = 3",
    ):
        assert "(Part)" in str(rows(sessions[0], f"EXPLAIN (VERBOSE) {query}"))
        got = rows(sessions[0], query)
        assert sorted(got, key=repr) == sorted(
            rows(sessions[1], query.replace("historian", "'north'")), key=repr
        ), query


def test_local_rows_that_outgrow_their_estimate_have_a_limit(hub):
    with hub.admin.connect() as session:
        session.execute("SET pgdiode.max_pull = '1MB'")
        with fails("53400", "more local rows than"):
            session.execute(
                "SELECT count(*) FROM public.readings JOIN generate_series(1, (SELECT 100000)) g ON g = id"
            )


def test_a_reader_cannot_call_the_wrappers_own_functions(hub, sessions):
    with fails("42601", "user requires a parameter"):
        hub.admin.sql("SELECT pgdiode.validator('{user}', 'pg_user_mapping'::regclass)")
    for call in ("validator('{user}', 'pg_user_mapping'::regclass)", "handler()", "widest_type('{}')"):
        with fails("42501", "permission denied for function"):
            sessions[0].execute(f"SELECT pgdiode.{call}")


def test_only_leaves_out_the_children(sessions):
    for session in sessions:
        session.execute(
            """CREATE TEMP VIEW own AS SELECT id FROM ONLY meter;
            CREATE TEMP VIEW every AS SELECT id FROM meter;
            CREATE TEMP TABLE copied AS SELECT id FROM ONLY meter;
            CREATE FUNCTION pg_temp.inlined() RETURNS SETOF int STABLE LANGUAGE sql
              AS 'SELECT id FROM ONLY meter';
            PREPARE prepared AS SELECT id FROM ONLY meter;
            DECLARE held CURSOR WITH HOLD FOR SELECT id FROM ONLY meter"""
        )
    _compare(
        sessions,
        "SELECT count(*) FROM ONLY meter",
        "SELECT count(*) FROM ONLY parted",
        "SELECT count(m), count(to_jsonb(m)) FROM ONLY meter m",
        "SELECT public.meter.id FROM ONLY public.meter ORDER BY id DESC LIMIT 1",
        "SELECT id FROM ONLY meter UNION ALL SELECT id FROM ONLY meter_2026 UNION ALL SELECT id FROM meter",
        "SELECT id FROM few WHERE id IN (SELECT id FROM ONLY meter)",
        "SELECT a.id, b.id FROM meter a LEFT JOIN ONLY meter b USING (id)",
        "WITH m AS MATERIALIZED (TABLE ONLY meter) SELECT id FROM m",
        "UPDATE few SET tag = 0 FROM ONLY meter m WHERE m.id = few.id RETURNING few.id",
        "TABLE own",
        "TABLE ONLY every",
        "TABLE copied",
        "SELECT * FROM pg_temp.inlined()",
        "EXECUTE prepared",
        "FETCH ALL held",
    )
    fleet = sessions[0]
    assert (
        fleet.execute("MERGE INTO few USING ONLY meter m ON m.id = few.id WHEN MATCHED THEN DELETE").rowcount
        == 3
    )
    with fleet.cursor().copy("COPY (SELECT count(*) FROM ONLY meter) TO STDOUT") as copy:
        assert list(copy.rows()) == [("3",)]
    with fails("42501", "permission denied"):
        fleet.execute("DELETE FROM ONLY meter")
    for body in ("RETURN (SELECT count(*) FROM {})", "BEGIN ATOMIC SELECT count(*) FROM {}; END"):
        define = f"CREATE OR REPLACE FUNCTION pg_temp.unquoted() RETURNS bigint {body}"
        fleet.execute(define.format("meter"))
        with fails("0A000", 'cannot apply ONLY to "meter"'):
            fleet.execute(define.format("ONLY meter"))


def test_a_system_column_is_not_taken_from_an_outer_table(sessions):
    query = "SELECT (SELECT {}::text FROM readings r WHERE r.id = few.id) FROM few"
    for column in ("xmin", "CTID", '"tableoid"'):
        with fails("0A000", "system columns"):
            sessions[0].execute(query.format(column))
    _compare(sessions, query.format("few.ctid"), "SELECT id, xmin::text, ctid::text FROM versions")


def test_a_volatile_subquery_of_the_historian_runs_for_each_row(sessions):
    fleet = sessions[0]
    fleet.execute("CREATE TEMP SEQUENCE turns; CREATE TEMP TABLE names AS SELECT 'north' AS name")
    query = "SELECT count(*) FROM readings WHERE (SELECT {} FROM names WHERE name = historian)"
    assert rows(fleet, query.format("mod(nextval('turns'), 2) = 0")) == [(50,)]
    assert rows(fleet, query.format("name = 'south'")) == [(0,)]
    assert last_query(fleet, "rows") == {}


def test_grouping_works_without_grouping_sets(sessions):
    query = "SELECT historian, GROUPING(historian), count(*) FROM readings GROUP BY historian"
    assert rows(sessions[0], query) == [("north", 0, 100)]


def test_a_report_may_have_more_aggregates_than_a_mirror_can_select(sessions):
    spreads = ", ".join(f"max(id + {i}) - min(id + {i})" for i in range(900))
    _compare(sessions, f"SELECT {spreads} FROM readings")


def test_a_cast_keeps_its_type_on_a_mirror(sessions):
    _compare(
        sessions,
        "SELECT max(word::oid::bigint) FROM coded",
        "SELECT word FROM coded ORDER BY word::oid LIMIT 1",
        "SELECT code::varchar, count(*) FROM coded GROUP BY 1",
        "SELECT alarm::bpchar, count(*) FROM coded GROUP BY 1",
    )


def test_a_plants_cast_to_text_changes_no_value(sessions):
    _compare(sessions, "SELECT count(*) FROM breakers WHERE state = 'open'", "SELECT state FROM breakers")
