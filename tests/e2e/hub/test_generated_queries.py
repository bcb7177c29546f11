"""Seeded queries get the same answer from a hub as from a server like the plants' that has all their rows.

The plants have another locale, encoding, time zone and date order than the hub's machine.
"""

import itertools
import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from generated_queries import BroadGenerator
from hub_tools import HUB_SERVERS, hub_over, needs_hub, rows
from same_answers import compare

from lab.hub import major_of

pytestmark = needs_hub

_ICU = ["--locale-provider=icu", "--icu-locale=sv-SE", "--locale=C"]
# For initdb, by whether PostgreSQL has ICU: the usual plant's arguments, and those for another encoding.
_LOCALES = {
    True: ([*_ICU, "--encoding=WIN1252"], [*_ICU, "--encoding=LATIN9"]),
    False: (["--locale=sv_SE.iso885915", "--encoding=LATIN9"], ["--locale=sv_SE.utf8", "--encoding=UTF8"]),
}
_SETTINGS = {"timezone": "Europe/Oslo", "datestyle": "iso, dmy", "jit": "off"}

# `historian` is empty on a plant.
_TABLES = """
CREATE TYPE mode AS ENUM ('manual', 'auto', 'arrêt');
CREATE TABLE readings ({historian} id int, tag int, ts timestamptz, value float8, spread float4, quality int2,
  counter int8, energy numeric(14, 6), odd numeric, label text, unit varchar(8), code char(3), mode mode,
  alarm bool, day date, extra jsonb, samples int[], note text);
CREATE TABLE old_readings () INHERITS (readings);
CREATE TABLE oldest_readings () INHERITS (old_readings);
CREATE VIEW recent AS SELECT * FROM readings WHERE day > '2026-06-01';
CREATE VIEW guarded AS SELECT * FROM ONLY readings WHERE extract(hour FROM ts) BETWEEN 6 AND 17;
CREATE TABLE assets ({historian} tag int, kind text, label varchar);
CREATE TABLE setpoints ({historian} tag int)"""
_FILLED = ["readings", "old_readings", "oldest_readings", "assets", "setpoints"]
_KINDS = "CREATE TABLE kinds AS SELECT unnest('{pump,fan}'::text[]) AS kind"
_ROWS = """
CREATE FUNCTION pick(VARIADIC a text[]) RETURNS text LANGUAGE sql
  AS 'SELECT a[floor(random() * (cardinality(a) + 0.7))::int + 1]';
INSERT INTO readings
  SELECT i, random() * 12, '2026-03-01+00'::timestamptz + floor(random() * 24000) * interval '15 min',
         nullif(round(random() * 200) / 4 - 10, 0), round(random() * 64) / 8, pick('0', '3', '192')::int,
         random() * 1e10, random() ^ 12 * 1e4 - 0.01, i / 8.0,
         pick('a', 'A', 'b', 'B', 'é', 'É', 'z', 'å', 'Š', '€', '', 'o''k\\'), pick('kV', 'A', '°C'),
         pick('x', 'yy'), pick('manual', 'auto', 'arrêt')::mode, pick('t', 'f')::bool,
         '2026-03-01'::date + (random() * 250)::int,
         jsonb_strip_nulls(jsonb_build_object('k', pick('a', 'B', 'é', 'Z', 'œ'), 'n', pick('3', '7')::int,
                                              'list', pick('[1.50, 2]', '[]')::jsonb)),
         pick('{1,2}', '{}', '{NULL,3}')::int[], pick('a', 'north')
  FROM generate_series(1, 120) i;
WITH moved AS (DELETE FROM readings WHERE id % 3 = 0 RETURNING *) INSERT INTO old_readings TABLE moved;
WITH moved AS (DELETE FROM readings WHERE id % 9 = 0 RETURNING *) INSERT INTO oldest_readings TABLE moved;
INSERT INTO assets VALUES (1, 'pump', 'a'), (2, 'valve', 'B'), (NULL, 'pump', NULL),
  (random() * 9, 'pump', 'é');
INSERT INTO setpoints SELECT generate_series(1, 4);
CREATE TABLE meters AS SELECT id, 0 AS total FROM generate_series(1, 4) id;
CREATE TABLE batches (id serial PRIMARY KEY, meter int);
CREATE TABLE pulses (batch int REFERENCES batches, amount int)"""

_COMMIT = """WITH batch AS (INSERT INTO batches (meter) VALUES (%(meter)s) RETURNING id),
  pulse AS (INSERT INTO pulses SELECT id, %(amount)s FROM batch)
  UPDATE meters SET total = total + %(amount)s WHERE id = %(meter)s"""
# After each commit, all of these have one value.
_TOTALS = [
    "SELECT sum(total) FROM meters",
    "SELECT sum(amount) FROM pulses",
    "SELECT sum(coalesce(amount, 1000)) FROM batches b"
    " LEFT JOIN pulses p ON (p.historian, p.batch) = (b.historian, b.id)",
    "SELECT sum(amount) FROM pulses WHERE (historian, batch) IN (SELECT historian, id FROM batches)",
    "SELECT sum((SELECT sum(total) FROM meters WHERE id = n)) FROM generate_series(1, 4) n",
    "SELECT sum(n) / 2 FROM (SELECT total FROM meters UNION ALL SELECT amount FROM pulses) u (n)",
]


def _has_icu(server):
    return b"ucol_open" in Path(server, "postgres").read_bytes()


@pytest.fixture(
    scope="module",
    params=[
        pytest.param(server, marks=() if server in (HUB_SERVERS[0], HUB_SERVERS[-1]) else pytest.mark.long)
        for server in HUB_SERVERS
    ],
    ids=lambda server: f"hub{major_of(server)}",
)
def site(request, create_plant):
    """The version, two fleets with the same rows, and a server with those. "mixed" has two encodings.

    The server has them once more in the database `utf8`, for a hub that cannot have the plants' encoding.
    """

    def create(locale, historian=""):
        lab = create_plant(
            pg_bin=request.param,
            initdb_args=locale,
            primary_settings=_SETTINGS,
            audit_mirrors=1,
        )
        lab.historian.primary.sql(_TABLES.format(historian=historian))
        return lab

    has_icu = _has_icu(request.param)
    usual, other = _LOCALES[has_icu]
    north, south, other_south = create(usual), create(usual), create(other)
    whole = create(usual, "historian text,")
    union = whole.historian.primary
    locale = "" if has_icu else "LOCALE 'sv_SE.utf8'"
    union.sql(f"CREATE DATABASE utf8 TEMPLATE template0 ENCODING UTF8 {locale}")
    for seed, lab in (0, north), (1, south), (1, other_south):
        lab.historian.primary.sql(f"SELECT setseed({seed}); {_ROWS}")
    fleets = {"alike": {"north": north, "south": south}, "mixed": {"north": north, "south": other_south}}
    for database, tables in ("postgres", ""), ("utf8", _TABLES.format(historian="historian text,")):
        with union.connect(dbname=database, client_encoding="UTF8") as local:
            local.execute(f"{tables}; {_KINDS}")
            for (name, lab), table in itertools.product(fleets["alike"].items(), _FILLED):
                own = f"SELECT '{name}' AS historian, * FROM ONLY {table}"
                local.execute(
                    f"INSERT INTO {table} SELECT * FROM json_populate_recordset(NULL::{table}, %s)",
                    [lab.historian.primary.value(f"SELECT json_agg(t)::text FROM ({own}) t")],
                )
    yield request.param, fleets, union
    for lab in north, south, other_south, whole:
        lab.stop()


@pytest.mark.parametrize(
    "seed, count", [(0, 200), *(pytest.param(seed, 2000, marks=pytest.mark.long) for seed in (1, 2))]
)
@pytest.mark.parametrize(
    "plants, settings, reason, may_refuse",
    [
        ("alike", {}, None, 0),
        ("mixed", {}, None, 0),
        ("alike", {"postgres.locale": "C"}, "cannot tell letters|and the hub has C", 0.4),
    ],
    ids=["alike", "two_encodings", "other_locale"],
)
def test_a_hub_answers_as_the_plants_would(site, plants, settings, reason, may_refuse, seed, count):
    """A hub that lacks the plants' rules of text may refuse that share of the queries, for that reason."""
    server, fleets, union = site
    collations = ["default", "en-x-icu" if _has_icu(server) else "en_US"]
    generator = BroadGenerator(f"{major_of(server)} {seed} {settings}", collations)
    with_rows, refused = 0, []
    with hub_over(fleets[plants], server, allow_stale=True, **settings) as hub:
        (hub.sql_dir / "kinds.sql").write_text(_KINDS)
        hub.reload()
        database = "utf8" if hub.value("SHOW server_encoding") == "UTF8" else "postgres"
        local = union.connect(dbname=database, client_encoding="UTF8")
        with hub.session(client_encoding="UTF8") as fleet, local:
            local.prepare_threshold = None
            fleet.execute("SET pgdiode.use_audit_mirrors = on; SET pgdiode.allow_mixed_joins = on")
            for _ in range(count):
                try:
                    with_rows += bool(compare((fleet, local), generator.query()))
                except AssertionError as failure:
                    if not (reason and re.search(reason, str(failure.__cause__))):
                        raise
                    refused.append(failure)
    assert len(refused) <= count * may_refuse, refused[0]
    assert with_rows > (count - len(refused)) / 2


def test_tables_agree_with_each_other_while_the_plants_commit(site):
    server, labs = site[0], site[1]["mixed"]
    done = threading.Event()

    def write(name):
        choose, primary = random.Random(name), labs[name].historian.primary
        # The plant keeps its old rows, so that replay has no reason to cancel a query.
        with primary.connect() as keeper, primary.connect() as writer:
            keeper.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
            while not done.wait(0.005):
                writer.execute(_COMMIT, {"meter": choose.randint(1, 4), "amount": choose.randint(1, 9)})

    choose, seen = random.Random(0), set()
    with (
        hub_over(labs, server, allow_stale=True) as hub,
        hub.session() as fleet,
        ThreadPoolExecutor() as pool,
    ):
        fleet.execute("SET pgdiode.use_audit_mirrors = on; SET pgdiode.allow_mixed_joins = on")
        writers = [pool.submit(write, name) for name in labs]
        try:
            while len(seen) < 100 and not any(writer.done() for writer in writers):
                query = "SELECT " + ", ".join(f"coalesce(({q}), 0)" for q in choose.choices(_TOTALS, k=3))
                (totals,) = rows(fleet, query)
                assert len(set(totals)) == 1, query
                seen.add(totals[0])
        finally:
            done.set()
        for writer in writers:
            writer.result()
