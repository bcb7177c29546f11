"""A hub of each version answers as a local union of the plants' tables would, and leaves the work to mirrors.

The three plants differ in version, time zone, date style, search path, collation, and their columns' types.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from generated_queries import ZONES, Generator, TiedGenerator
from generated_shapes import ShapeGenerator
from hub_tools import BY_AGE, HUB_SERVERS, fails, hub_over, last_query, needs_hub, rows
from same_answers import answer, compare, compare_unordered

from lab import wait_for
from lab.hub import login_of, major_of

pytestmark = needs_hub

_COLUMNS = """id int, tag {tag}, ts timestamptz, value {value}, spread float4, quality {quality},
    counter int8, energy numeric(14, 6), odd numeric, label text {collate}, unit varchar(8), code char(3),
    mode mode, alarm bool, day date, extra jsonb, samples int[], note text"""
_ON_HUB = dict(tag="int8", value="float8", quality="int2", collate="")

_PLANT = """
CREATE TYPE mode AS ENUM ('manual', 'auto');
CREATE DOMAIN quality AS int2;
CREATE TABLE readings ({columns}) PARTITION BY HASH (id);
CREATE TABLE readings_0 PARTITION OF readings FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE readings_1 PARTITION OF readings FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE FUNCTION pick(VARIADIC a text[]) RETURNS text LANGUAGE sql
  AS 'SELECT a[floor(random() * (cardinality(a) + 0.7))::int + 1]';
SELECT setseed({seed});
INSERT INTO readings
  SELECT i, random() * 12, '2026-03-01+00'::timestamptz + floor(random() * 24000) * interval '15 min',
         nullif(round(random() * 200) / 4 - 10, 0), round(random() * 64) / 8,
         pick('0', '3', '192')::int, random() * 1e10, random() ^ 12 * 1e4 - 0.01,
         CASE WHEN random() < 0.02 THEN pick('NaN', 'Infinity', '-Infinity')::numeric ELSE i / 8.0 END,
         pick('a', 'A', 'b', 'B', 'é', 'É', 'z', '', 'o''k\\'), pick('kV', 'A', '°C'), pick('x', 'yy'),
         pick('manual', 'auto')::mode, pick('t', 'f')::bool, '2026-03-01'::date + (random() * 250)::int,
         pick('{{"k": "a"}}', '{{"k": "B"}}', '[]')::jsonb,
         pick('{{1,2}}', '{{}}', '{{NULL,3}}')::int[], pick('a', 'north')
  FROM generate_series(1, 200) i;
{drift};

-- What these show depends on the reader's time zone, date style and search path.
CREATE FUNCTION newest() RETURNS date STABLE LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT max(day) FROM readings); END';
CREATE VIEW recent AS SELECT * FROM readings WHERE day > (SELECT newest()) - 150 AND ts::text NOT LIKE '1%';
CREATE TABLE guarded AS TABLE readings;
ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
CREATE POLICY day_shift ON guarded USING (extract(hour FROM ts) BETWEEN 6 AND 17);

CREATE VIEW sleeping AS SELECT pg_sleep(600) IS NULL AS woke;
CREATE VIEW forever AS SELECT 'infinity'::text::interval AS span;

CREATE TABLE setpoints AS SELECT i AS tag, i AS secret FROM generate_series(1, 4) i;
REVOKE ALL ON setpoints FROM pgdiode_readers;
GRANT SELECT (tag) ON setpoints TO pgdiode_readers;

-- These hide PostgreSQL's own from a name that lacks its schema.
CREATE SCHEMA own;
CREATE FUNCTION own.never(text, text) RETURNS bool RETURN false;
CREATE OPERATOR own.= (LEFTARG = text, RIGHTARG = text, FUNCTION = own.never);
CREATE FUNCTION own.abs(int8) RETURNS int8 RETURN 0;
CREATE AGGREGATE own.sum(float8) (SFUNC = float8mi, STYPE = float8);
CREATE DOMAIN own.int8 AS bool;
ALTER ROLE reader SET search_path = own, pg_catalog, public;
ALTER ROLE reader SET timezone = '{zone}';
ALTER ROLE reader SET datestyle = '{style}';
ALTER ROLE reader SET timezone_abbreviations = 'Australia';
ALTER ROLE reader SET extra_float_digits = -14;
"""
_PLANTS = {
    "north": dict(tag="int2", value="float8", zone="America/Los_Angeles", style="German", drift=""),
    "south": dict(
        tag="int4",
        value="float4",
        zone="Asia/Tokyo",
        style="SQL, MDY",
        drift="ALTER TABLE readings DROP note",
    ),
    "east": dict(tag="int8", value="float8", zone="Europe/Oslo", style="ISO", drift=""),
}

# For generated_shapes.py. One plant lacks a table, one lacks a column, and one has an empty table.
_SMALL = "k int, v {tag}, s text {collate}"
_SMALL_TABLE = """CREATE TABLE {table} ({columns});
INSERT INTO {table}
  SELECT nullif(floor(random() * 5), 4), nullif(floor(random() * 9), 8), pick('north', 'south', 'x')
  FROM generate_series(1, 5);"""
_SMALL_DRIFT = {"north": "DROP TABLE c", "south": "ALTER TABLE a DROP s", "east": "TRUNCATE b"}

_VALUES = {
    "bool": "t",
    "oid": "4000000000",
    "float4": "-0",
    "float8": "NaN",
    "numeric": "1e-400",
    "bytea": "\\x00ff",
    "date": "-infinity",
    "time(2)": "24:00",
    "timetz": "01:02+05:45",
    "timestamp": "0044-03-15 BC",
    "timestamptz": "infinity",
    "interval": "-1 mon 2 days",
    "uuid": "a" * 32,
    "json": '{"b":  1}',
    "jsonb": "null",
    "inet": "::1/64",
    "cidr": "10/8",
    "macaddr": "0" * 12,
    "bit(3)": "101",
    "varbit": "10",
    "point": "(1,2)",
    "pg_lsn": "1/2",
    "int4range": "[1,2]",
    "int8range": "empty",
    "numrange": "(,1.0]",
    "daterange": "[epoch,)",
    "tsrange": "(,)",
    "tstzrange": "[epoch,infinity]",
    "line": "{1,2,0.1}",
    "lseg": "[(0,0),(1,0.123)]",
    "box": "(0,0),(1,0.123)",
    "path": "[(0,0),(1,0.123)]",
    "polygon": "((0,0),(1,0.123),(2,0))",
    "circle": "<(0,0),0.123>",
    "macaddr8": "0" * 16,
    **dict.fromkeys(("int4multirange", "int8multirange", "nummultirange"), "{[1,2),[4,)}"),
    **dict.fromkeys(("datemultirange", "tsmultirange", "tstzmultirange"), "{[epoch,)}"),
    "char(2)[]": "[0:0][1:2]={{a,NULL}}",
}
_TYPED = "CREATE TABLE typed AS SELECT " + ", ".join(
    f"'{value}'::{kind} AS c{i}" for i, (kind, value) in enumerate(_VALUES.items())
)

# Around changes of summer time, where releases of the time zone database differ, and at the ends of time.
_INSTANTS = """CREATE TABLE instants AS SELECT ts, ts AT TIME ZONE 'UTC' AS local FROM (
  SELECT day + n * interval '30 min' FROM generate_series(-30, 30) n, unnest(
    '{2026-03-08Z, 2026-03-29Z, 2026-04-05Z, 2026-09-06Z, 2026-10-04Z, 2026-10-25Z, 2026-11-01Z, 1945-09-16Z,
      1800-01-01Z, 2100-01-01Z, 0044-07-15Z BC, 2100-03-14Z, 2150-12-01Z, 2999-07-01Z, 9999-12-31Z,
      -infinity, infinity, NULL}'::timestamptz[]) day) t (ts)"""

_COMPOSITES = """CREATE DOMAIN level AS float8;
CREATE TYPE sample AS (ts timestamptz, gone int, value level, "Note" varchar(3));
ALTER TYPE sample DROP ATTRIBUTE gone;
CREATE TABLE samples (id int, one sample, many sample[]);
INSERT INTO samples VALUES (1, ('2026-03-04Z', 10.125, 'é'), '{"(,9,)",NULL}'), (2, (NULL, NULL, NULL), '{}'),
  (3, NULL, NULL), (4, ('2026-03-04Z', 9, NULL), '{"(2026-01-02Z,0.125,a)"}')"""

# What the plants' view and policy show goes by each session's settings, so the union cannot hold a copy.
_VIEWS_OF_UNION = """
CREATE VIEW recent AS
  SELECT r.* FROM readings r JOIN (SELECT historian, max(day) FROM readings GROUP BY 1) n USING (historian)
  WHERE day > max - 150 AND ts::text NOT LIKE '1%';
CREATE VIEW guarded AS SELECT * FROM readings WHERE extract(hour FROM ts) BETWEEN 6 AND 17"""

_LOCAL = """
CREATE TABLE assets (historian text, tag int, kind text, label varchar);
INSERT INTO assets VALUES ('north', 1, 'pump', 'a'), ('north', 2, 'valve', 'B'),
  ('south', 2, 'pump', 'é'), ('south', 2, 'pump', 'é'), ('east', NULL, 'pump', NULL),
  ('east', 7, 'valve', 'z'), ('gone', 3, 'pump', 'b');
CREATE TABLE kinds AS SELECT unnest('{pump,fan}'::text[]) AS kind;
CREATE TABLE l (historian text, k int, v int8, s varchar);
INSERT INTO l VALUES ('north', 1, 2, 'south'), ('south', 2, 3, 'x'), ('south', 1, NULL, 'south'),
  (NULL, 1, 5, 'east'), ('gone', 0, 1, NULL), ('east', NULL, 7, 'north');
GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC;
GRANT UPDATE ON assets TO PUBLIC;
ANALYZE assets, kinds, l;
"""
_HAS_ICU = "SELECT EXISTS (SELECT FROM pg_collation WHERE collname = 'en-x-icu')"


@pytest.fixture(scope="module")
def labs(create_plant):
    labs = {
        name: create_plant(pg_bin=server)
        for name, server in zip(_PLANTS, (BY_AGE[0], HUB_SERVERS[0], BY_AGE[-1]))
    }
    for seed, (name, lab) in enumerate(labs.items()):
        collate = 'COLLATE "en-x-icu"' if name != "north" and lab.historian.primary.value(_HAS_ICU) else ""
        columns = _COLUMNS.format(**_PLANTS[name], quality="quality", collate=collate)
        lab.historian.primary.sql(_PLANT.format(**_PLANTS[name], columns=columns, seed=seed / 10))
        lab.historian.primary.sql(f"{_TYPED}; {_INSTANTS}; {_COMPOSITES}")
        columns = _SMALL.format(tag=_PLANTS[name]["tag"], collate=collate)
        small = "".join(_SMALL_TABLE.format(table=table, columns=columns) for table in "abc")
        lab.historian.primary.sql(f"SELECT setseed({seed / 7}); {small} {_SMALL_DRIFT[name]}")
    return labs


def _copy_union(labs, union):
    """Fills tables with what each plant itself shows the reader."""
    tables = {"readings": _COLUMNS.format(**_ON_HUB), "setpoints": "tag int"}
    tables |= dict.fromkeys("abc", _SMALL.format(**_ON_HUB))
    union.execute("CREATE TYPE mode AS ENUM ('manual', 'auto')")
    for table, columns in tables.items():
        union.execute(f"CREATE TABLE {table} (historian text, {columns})")
    for name, lab in labs.items():
        with lab.historian.primary.connect(**login_of(lab.historian.mirrors[0])) as plant:
            plant.execute("SET extra_float_digits = 3")
            for table in [table for table in tables if (name, table) != ("north", "c")]:
                granted = "tag" if table == "setpoints" else "*"
                ((content,),) = rows(
                    plant, f"SELECT json_agg(t)::text FROM (SELECT {granted} FROM {table}) t"
                )
                union.execute(
                    f"INSERT INTO {table} SELECT *"
                    f" FROM json_populate_recordset(json_populate_record(NULL::{table}, %s), %s)",
                    [f'{{"historian": "{name}"}}', content],
                )


@pytest.fixture(scope="module", params=HUB_SERVERS, ids=lambda server: f"hub{major_of(server)}")
def hub(request, labs):
    """Its database `local` has the union. On a busy machine a mirror can be stale, which changes no row."""
    own = dict(
        datestyle="iso, mdy", extra_float_digits=1, timezone_abbreviations="Default", search_path="public"
    )
    chosen = {
        "postgres.locale": "C",
        "postgres.timezone": "UTC",
        "postgres.settings": own,
        "may_lack": ["c", "public.a.s", "public.*.note"],
    }
    with hub_over(labs, request.param, allow_stale=True, **chosen) as hub:
        (hub.sql_dir / "local.sql").write_text(_LOCAL)
        hub.reload()
        hub.admin.sql("CREATE DATABASE local")
        with hub.admin.connect(dbname="local") as union:
            _copy_union(labs, union)
            union.execute(f"{_TYPED}; {_INSTANTS}; {_COMPOSITES}; {_VIEWS_OF_UNION}; {_LOCAL}")
        for database in ("historian", "local") if hub.value(_HAS_ICU) else ():
            with hub.admin.connect(dbname=database) as admin:
                admin.execute('CREATE COLLATION public.english FROM "en-x-icu"')
        yield hub


@pytest.fixture
def sessions(hub):
    with hub.session() as fleet, hub.admin.connect(user="alice", dbname="local") as union:
        union.prepare_threshold = None
        fleet.execute("SET pgdiode.allow_mixed_joins = on")
        yield fleet, union


@pytest.mark.parametrize("count", [100, pytest.param(10_000, marks=pytest.mark.long)])
def test_generated_queries_equal_those_of_a_local_union(hub, sessions, count):
    generator = Generator(f"{hub.major} {count}", ["C", "english"] if hub.value(_HAS_ICU) else ["C"])
    with_rows = 0
    for _ in range(count):
        zone = f"SET timezone = '{generator.random.choice(ZONES)}';"
        for session in sessions:
            session.execute(zone)
        with_rows += bool(compare(sessions, generator.query(), zone))
    assert with_rows > count * 0.6


def _is_one_part(session, query):
    plan = str(rows(session, f"EXPLAIN {query}"))
    return "(Part)" in plan and plan.count("Mirror SQL") == 1


def _compare_both_ways(sessions, query, check):
    for pushdown in ("off", "on"):
        sessions[0].execute(f"SET pgdiode.pushdown = {pushdown}")
        got = check(sessions, query, f"With pushdown {pushdown}:")
    return got


@pytest.mark.parametrize("count", [100, pytest.param(5000, marks=pytest.mark.long)])
def test_generated_expressions_mean_the_same_within_parts(hub, sessions, count):
    generator = TiedGenerator(f"{hub.major} {count}", ["C", "english"] if hub.value(_HAS_ICU) else ["C"])
    with_rows = whole = 0
    for _ in range(count):
        zone = f"SET timezone = '{generator.random.choice(ZONES)}'"
        for session in sessions:
            session.execute(zone)
        query = generator.query()
        with_rows += bool(_compare_both_ways(sessions, query, compare))
        whole += _is_one_part(sessions[0], query)
    assert with_rows > count * 0.5 and whole > count * 0.4


@pytest.mark.parametrize("count", [200, pytest.param(5000, marks=pytest.mark.long)])
def test_generated_shapes_near_the_edge_of_the_rule(hub, sessions, count):
    """Only the shallow ones run without pushdown too, since the others would take thousands of scans."""
    with_rows = whole = 0
    for session in sessions:
        session.execute("SET jit = off")
    for number in range(count):
        depth = number % 3
        query = ShapeGenerator(f"{hub.major} {count} {number}").query(depth)
        got = (
            _compare_both_ways(sessions, query, compare_unordered)
            if depth < 2
            else compare_unordered(sessions, query)
        )
        with_rows += bool(got)
        whole += _is_one_part(sessions[0], query)
    assert with_rows > count * 0.4 and whole > count * 0.3


def test_awkward_queries_do_too(sessions):
    for hash_joins in ("on", "off"):
        sessions[0].execute(f"SET enable_hashjoin = {hash_joins}")
        for query in Path(__file__).with_name("awkward_queries.sql").read_text().split(";")[:-1]:
            compare(sessions, query)


# Each with the most rows that any one mirror may send, of its 200.
_PUSHED_DOWN = {
    "SELECT id FROM readings WHERE id < 4 AND ts < now() + interval '99 years' ORDER BY 1": 3,
    "SELECT count(*) FROM readings WHERE ts >= '2026-06-01'::date AND label < 'b' AND mode = 'auto'": 1,
    "SELECT value FROM readings ORDER BY value DESC NULLS LAST LIMIT 5 OFFSET 2": 7,
    "SELECT label FROM readings ORDER BY historian, label LIMIT 30": 30,
    "SELECT id FROM readings ORDER BY 1 LIMIT 9223372036854775807 OFFSET 590": 200,
    "SELECT sum(energy)::text, avg(energy)::text, stddev(energy)::text FROM readings": 1,
    "SELECT sum(odd), variance(odd) FROM readings": 1,
    "SELECT historian, id, stddev(odd) FROM readings WHERE odd > 99 GROUP BY 1, 2 ORDER BY 1, 2": 9,
    "SELECT historian < 'o', count(*) FROM readings WHERE historian < 'o' GROUP BY 1": 1,
    "SELECT count(*) FROM readings WHERE mode IN ('auto', 'manual') GROUP BY mode ORDER BY mode": 2,
    "SELECT sum(counter), avg(counter), stddev(counter) FROM readings": 1,
    "SELECT sum(counter * -900000000), avg(-counter), stddev(-id) FROM readings": 1,
    "SELECT avg(id), stddev(id), stddev(quality) FROM readings": 1,
    "SELECT historian, avg(value), stddev(value), min(label) FROM guarded GROUP BY 1 ORDER BY 1": 1,
    "SELECT date_trunc('month', ts), count(*) FROM readings GROUP BY 1 ORDER BY 1": 9,
    "SELECT extract(hour FROM ts), count(*) FROM readings GROUP BY 1 ORDER BY 1": 24,
    "SELECT historian, count(*) FROM readings WHERE historian = 'east' AND id < 0 GROUP BY 1": 0,
    "SELECT count(*) FROM readings r JOIN assets a ON a.tag = r.id WHERE kind = 'valve'": 2,
    "SELECT count(*) FROM readings r JOIN assets a ON a.tag = r.id JOIN kinds USING (kind)": 4,
    "SELECT count(r.id) FROM assets a LEFT JOIN readings r ON (a.historian, a.tag) = (r.historian, r.id)": 2,
    "SELECT count(*) FROM readings WHERE id IN (SELECT tag FROM assets)": 4,
    "SELECT count(*) FROM assets a WHERE NOT EXISTS (SELECT FROM readings WHERE id = a.tag)": 4,
    "SELECT count(*) FROM assets a WHERE EXISTS (SELECT FROM readings WHERE id = a.tag)": 4,
    "WITH s AS MATERIALIZED (SELECT tag FROM setpoints) SELECT sum(id) FROM readings JOIN s ON s.tag = id": 8,
    "SELECT count(*) FROM readings a JOIN readings b USING (historian) WHERE ln(a.id) = ln(b.id)": 400,
    "SELECT count(md5(id::text || g)) FROM readings, generate_series(1, 50) g": 200,
    "SELECT count(*), max(r.id) FROM readings r JOIN assets a ON r.id BETWEEN a.tag AND a.tag * 9": 1,
    "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY id) FROM readings WHERE historian = 'east'": 1,
    "SELECT DISTINCT alarm FROM readings WHERE label ~ '^[ab]$' ORDER BY 1": 3,
    "SELECT site, count(*) FROM (SELECT upper(historian) site FROM readings) v GROUP BY 1 ORDER BY 1": 1,
    "SELECT * FROM (SELECT historian, id, upper(label) FROM readings) v ORDER BY 2, 1 LIMIT 4": 4,
    "SELECT to_jsonb(r) FROM readings r WHERE id = 9 ORDER BY historian": 1,
}


def test_mirrors_filter_limit_aggregate_and_match_keys(sessions):
    for session in sessions:
        session.execute("SET timezone = 'CET'")  # Also an abbreviation, which has no summer time.
    for query, most in _PUSHED_DOWN.items():
        compare(sessions, query)
        assert max(last_query(sessions[0], "rows").values()) <= most, query


def test_local_time_follows_the_hubs_rules_whatever_a_mirrors_are(sessions):
    """Vancouver's rules changed in release 2026b, and Oslo's past depends on how the database was built."""
    differing = ["America/Vancouver", "Europe/Oslo", "CET", "EST5EDT"]
    for zone in [*differing, "UTC", "America/Santiago", "America/Havana", "Australia/Lord_Howe", "AAA3BBB"]:
        for session in sessions:
            session.execute(f"SET timezone = '{zone}'")
        named = zone if "/" in zone else "UTC"
        for years in ("WHERE ts BETWEEN '1802-01-01' AND '2099-01-01'", ""):
            query = f"""SELECT ts, ts::timestamp, date_trunc('Hours', ts), date_trunc('day', ts),
                date_trunc('year', ts, '{named}'), local AT TIME ZONE '{named}', ts - interval '1 day -1 hour'
                FROM instants {years} GROUP BY 1, 2, 3, 4, 5, 6, 7 ORDER BY 1"""
            compare(sessions, query, zone)
            assert "GROUP BY" in str(rows(sessions[0], f"EXPLAIN {query}"))


def test_times_far_ahead_are_right_or_fail(sessions):
    ahead = "SELECT count(*), max((day + interval '{} years') AT TIME ZONE '{}') FROM readings"
    compare(sessions, ahead.format(90_000, "Asia/Tokyo"))
    with fails("22008", "cannot work out summer time after the year 10000"):
        sessions[0].execute(ahead.format(90_000, "Europe/Oslo"))
    compare(sessions, "SELECT count(*) FROM readings WHERE ts < '300000-01-01'::date")
    # The mirrors are asked twice, and must get the join's keys both times.
    assert compare(
        sessions,
        """SELECT id FROM readings JOIN assets a ON a.tag = id
        WHERE (day + interval '900 years') AT TIME ZONE 'Europe/Oslo' > ts ORDER BY 1""",
    )


def test_composite_values_are_rows_as_on_the_plants(sessions):
    for query in (
        "SELECT DISTINCT id, one::text, many::text, one IS NULL, one IS NOT NULL FROM samples ORDER BY 1",
        "SELECT min(id), (one).value FROM samples GROUP BY one ORDER BY one",
        "SELECT DISTINCT id FROM samples WHERE one IS NULL OR (many[1]).value < 1 ORDER BY 1",
    ):
        assert compare(sessions, query)


def test_a_join_that_locks_local_rows_needs_only_the_columns_that_it_names(sessions):
    for query in (
        "UPDATE assets a SET tag = s.tag FROM setpoints s WHERE s.tag = a.tag RETURNING a.tag",
        "SELECT tag FROM assets a JOIN setpoints USING (tag) FOR UPDATE OF a",
    ):
        assert compare(sessions, f"WITH locked AS ({query}) SELECT tag FROM locked ORDER BY 1")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM readings WHERE $1 = '' OR tag = $1::int",
        "SELECT count(*) FROM readings WHERE $1 <> '' AND tag = $1::int",
        "SELECT count(*) FROM readings WHERE alarm OR $1 <> '' AND tag = $1::int",
        "SELECT count(*) FROM readings WHERE CASE $1::varchar WHEN '' THEN alarm ELSE tag = $1::int END",
        "SELECT sum(CASE WHEN alarm AND $1 <> '' THEN id * $1::int ELSE length($1) END) FROM readings",
        "SELECT sum(id * $1::int) FILTER (WHERE $1 <> ''), sum(id + length($1)) FROM readings",
    ],
    ids=["or", "and", "and_within_or", "simple_case", "case", "filter"],
)
def test_a_parameter_is_not_worked_out_where_the_query_guards_against_it(sessions, query):
    for session in sessions:
        session.execute(f"SET plan_cache_mode = force_generic_plan; PREPARE guarded (text) AS {query}")
    for value in ("3", ""):
        compare(sessions, f"EXECUTE guarded ('{value}')")
        assert set(last_query(sessions[0], "rows").values()) <= {1}


def test_a_prepared_statement_goes_on_leaving_its_work_to_mirrors(sessions):
    for rest in (
        "WHERE ts AT TIME ZONE $1 > '2030-01-01'",
        "ORDER BY ts AT TIME ZONE $1, id LIMIT 1",
    ):
        for session in sessions:
            session.execute(f"DEALLOCATE ALL; PREPARE zoned (text) AS SELECT id FROM readings {rest}")
        for _ in range(7):  # PostgreSQL considers a generic plan after five.
            compare(sessions, "EXECUTE zoned ('Asia/Tokyo')")
        assert max(last_query(sessions[0], "rows").values()) <= 1, rest


def test_nesting_does_not_make_a_mirrors_statement_huge(sessions):
    for form in ("nullif({}, 1)", "({} IS DISTINCT FROM 1)::int", "CASE {} WHEN 1 THEN 2 WHEN 2 THEN 1 END"):
        value = "id"
        for _ in range(12):
            value = form.format(value)
        query = f"SELECT sum({value}) FROM readings"
        assert len(str(rows(sessions[0], f"EXPLAIN {query}"))) < 20_000
        compare(sessions, query)


def test_only_the_historians_that_can_match_are_asked(sessions):
    fleet = sessions[0]
    for session in sessions:
        session.execute("SET plan_cache_mode = force_generic_plan")
        session.execute(
            "PREPARE top (text, int) AS SELECT id FROM readings WHERE historian = $1 ORDER BY 1 LIMIT $2"
        )
    for query, asked in {
        "SELECT count(*) FROM readings WHERE historian ~ 'th$'": {"north": 1, "south": 1},
        "SELECT count(*) FROM readings WHERE historian = (SELECT min(historian) FROM assets)": {"east": 1},
        "SELECT count(*) FROM readings WHERE historian LIKE 'nowhere'": {},
        "SELECT sum(n) FROM assets a LEFT JOIN LATERAL (SELECT count(*) n FROM readings r"
        " WHERE (r.historian, r.id) = (a.historian, a.tag) GROUP BY r.id) c ON true WHERE a.label = 'a'": {
            "north": 1
        },
        "SELECT count(DISTINCT id), sum(id) FROM readings WHERE historian = (SELECT 'nowhere')": {},
        "SELECT count(*) FROM a JOIN b USING (historian) WHERE historian ~ 'th$'": {"north": 1, "south": 1},
        "SELECT count(*) FROM a WHERE (historian, k) IN (SELECT historian, k FROM l WHERE v = 3)": {
            "south": 1
        },
        "EXECUTE top ('north', 2)": {"north": 2},
        "EXECUTE top ('south', 9)": {"south": 9},
        "EXECUTE top ('east', NULL)": {"east": 200},
        "SELECT count(*) FROM readings WHERE (historian, id) IN (('north', 1), ('east', 2))": {
            "north": 1,
            "east": 1,
        },
        "SELECT count(*) FROM readings r JOIN assets a ON (a.historian, a.tag) = (r.historian, r.id)"
        " WHERE kind = 'pump'": {"north": 1, "south": 1},
    }.items():
        compare(sessions, query)
        assert last_query(fleet, "rows") == asked, query


def test_a_join_is_right_with_too_many_keys_and_with_keys_that_cannot_be_read_twice(sessions):
    for session in sessions:
        session.execute(
            "CREATE TEMP TABLE many AS SELECT repeat(i::text, 1 << 20) label FROM generate_series(10, 19) i"
        )
        session.execute("INSERT INTO many VALUES ('a'); CREATE TEMP SEQUENCE turns")
    compare(sessions, "SELECT count(*) FROM readings JOIN many USING (label)")
    sessions[0].execute("SET pgdiode.pushdown = off")  # Or the table would travel.
    compare(sessions, "SELECT count(*) FROM readings JOIN many USING (label)")
    assert set(last_query(sessions[0], "rows").values()) == {200}
    compare(
        sessions,
        "SELECT count(*) FROM readings JOIN assets a ON a.tag = id WHERE nextval('turns') + 0 * a.tag < 8",
    )


def test_every_portable_type_crosses_between_any_two_versions(hub, sessions):
    fleet, union = sessions
    columns = ", ".join(f"c{i}" for i in range(len(_VALUES)))
    types, (row,) = answer(union, "TABLE typed")
    assert answer(fleet, f"SELECT {columns} FROM typed") == (types, [row] * 3)
    if hub.major < 17 <= major_of(BY_AGE[-1]):
        with fails("22008", "infinite interval"):
            fleet.execute("SELECT span FROM forever WHERE historian = 'east'")


def test_a_cancelled_query_ends_on_mirrors_of_any_version(labs, sessions):
    def sleepers():
        query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event LIKE 'PgSleep'"
        return sum(lab.historian.mirrors[0].value(query) for lab in labs.values())

    with ThreadPoolExecutor(1) as pool:
        query = pool.submit(rows, sessions[0], "TABLE sleeping")
        try:
            wait_for(lambda: sleepers() == 3, "every mirror to run the query")
        finally:
            sessions[0].cancel()
        assert isinstance(query.exception(), psycopg.errors.QueryCanceled)
    wait_for(lambda: sleepers() == 0, "the mirrors to end the query", 30, 0.1)
    assert rows(sessions[0], "SELECT count(*) FROM readings") == [(600,)]


def test_text_crosses_whatever_the_clients_encoding(hub):
    query = "SELECT DISTINCT label, unit FROM readings WHERE label = %s AND unit = '°C'"
    with hub.session(client_encoding="LATIN1") as session:
        assert rows(session, query, "é") == [("é", "°C")]


def test_what_a_hub_cannot_do_is_refused(sessions):
    fleet = sessions[0]
    with fails("42501", 'historian "south" refuses this reader.*permission denied for table setpoints'):
        fleet.execute("SELECT secret FROM setpoints WHERE historian = 'south'")
    fleet.execute("SET pgdiode.allow_partial = on")
    with fails("22012", 'historian "east": division by zero'):
        fleet.execute("SELECT sum(1 / (id - 7)) FROM readings WHERE historian = 'east'")
    ((foreign_table,),) = rows(fleet, "SELECT min(ftrelid)::regclass::text FROM pg_foreign_table")
    with fails("0A000", "system columns"):
        fleet.execute(f"SELECT ctid FROM {foreign_table}")
    with fails("42501", "permission denied for view"):
        fleet.execute("DELETE FROM readings")
    with fails("0A000", "cannot be read under REPEATABLE READ"):
        fleet.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM readings")
