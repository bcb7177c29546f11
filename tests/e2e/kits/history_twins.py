"""Kept tables with twins that never run retention, and queries that compare them on a mirror and a hub."""

import contextlib
import hashlib
import itertools
import json
import random
import shutil
from collections import Counter, defaultdict

import psycopg
import pytest
from story import LOSSLESS

from kits.history_days import PATIENCE, Calendar, history
from lab import toml, wait_for
from lab.hub import Hub

KEEPS = 7
ROLES = "reader", "crew", "clerk"

# It runs once in the schema public, and once in twin.
SCHEMA = """
    CREATE TABLE tags (id int PRIMARY KEY, name text);
    INSERT INTO tags SELECT n, 'BAY' || n FROM generate_series(1, 20) n;
    CREATE TABLE readings (tag int, gone int, ts timestamptz NOT NULL, value real, kv numeric(6, 2))
      PARTITION BY RANGE (ts);
    CREATE INDEX ON readings (tag, ts);
    CREATE TABLE events (path varchar(20), stamp bigint NOT NULL, site int, grade public.grade);
    CREATE TABLE kinds (id uuid, day public.a_day, ok bool, small int2, raw bytea, doc jsonb, span interval,
      list text[], exact numeric, since timestamp, until date, code char(4), odd numeric(4, 1), big float8);
    ALTER TABLE events ENABLE ROW LEVEL SECURITY;
    CREATE POLICY everything ON events TO reader USING (true);
    CREATE POLICY own ON events TO crew USING (site IN (SELECT id FROM tags WHERE id % 2 = 0));
    CREATE VIEW plain AS SELECT tag, ts FROM readings;
    CREATE VIEW peaks AS SELECT tag, ts, value FROM readings WHERE value > 50;
    CREATE VIEW opened AS SELECT tag, ts FROM readings WHERE tag = 3;
    CREATE FUNCTION trend(int) RETURNS TABLE (ts timestamptz, value float8) STABLE LANGUAGE sql
      AS 'SELECT ts, value FROM readings WHERE tag = $1';
    GRANT SELECT ON tags, readings, events, kinds, peaks TO reader;
    GRANT SELECT ON tags, events TO crew;
    GRANT SELECT ON events, plain, peaks, opened TO clerk;
    GRANT SELECT (ts) ON readings TO clerk;
"""
RULES = {
    "readings": {"time": "ts", "keys": "tag"},
    "events": {"time": "stamp", "keys": "path"},
    "kinds": {"time": "day", "keys": "id"},
}
SETTINGS = toml.flatten(
    {
        "past.keep_days": 1000,
        "history": {
            "database": "postgres",
            "tables": {name: rules | {"plant_keeps_days": KEEPS} for name, rules in RULES.items()},
            "open": ["events", "public.opened"],
        },
    }
)
# By role and table. Each {when} chooses the times.
QUERIES = {
    ("reader", "readings"): [
        "SELECT * FROM readings WHERE {when}",
        "SELECT count(*) FROM readings WHERE {when}",
        "SELECT tag, count(*), max(value), sum(kv) FROM readings WHERE {when} GROUP BY 1",
        "SELECT ts, value FROM readings WHERE tag = {tag} AND {when}",
        "SELECT ts FROM readings WHERE tag = ANY ('{{{tag}, NULL, 2}}'::int8[]) AND value > 20 AND {when}",
        "SELECT ts FROM readings WHERE {tag} > tag AND tag <> 1 AND {when} ORDER BY ts DESC LIMIT 5",
        "SELECT name, ts FROM tags JOIN readings ON id = tag WHERE name = 'BAY{tag}' AND {when}",
        "SELECT id, (SELECT max(ts) FROM readings WHERE tag = id AND {when}) FROM tags WHERE id < 4",
        "SELECT id FROM tags WHERE NOT EXISTS (SELECT FROM readings WHERE tag = id AND kv < -9 AND {when})",
        "WITH w AS MATERIALIZED (SELECT * FROM peaks WHERE {when}) SELECT tag, count(*) FROM w GROUP BY 1",
        "SELECT tag FROM readings WHERE {when} UNION ALL SELECT id FROM tags",
    ],
    ("clerk", "readings"): [
        "SELECT * FROM plain WHERE {when}",
        "SELECT * FROM opened WHERE {when}",
        "SELECT count(ts) FROM readings WHERE {when}",
    ],
    ("reader", "events"): [
        "SELECT * FROM events WHERE {when}",
        "SELECT stamp FROM events WHERE path IN ('é/{tag}', 'none') AND {when}",
    ],
    ("crew", "events"): ["SELECT * FROM events WHERE 1 / (1 - site % 2) = 1 AND {when}"],
    ("clerk", "events"): ["SELECT count(*) FROM events WHERE {when}"],
    ("reader", "kinds"): [
        "SELECT * FROM kinds WHERE {when}",
        "SELECT day FROM kinds WHERE id = md5('{tag}')::uuid AND {when}",
    ],
}
ON_A_MIRROR = [
    "SELECT r::text, to_json(r)::text FROM readings r",
    "SELECT count(*) FROM trend(3)",
    "SELECT count(*) FROM readings pgdiode_live",
    "SELECT id, count(r) FROM tags LEFT JOIN readings r ON tag = id AND value > 98 GROUP BY 1",
    "SELECT count(*) FROM readings a JOIN readings b USING (tag, ts) WHERE a.tag = 2",
    "SELECT count(*) FROM tags, LATERAL (SELECT id, ts FROM readings WHERE tag = id LIMIT 7) r",
]


class Site:
    def __init__(self, create_lab, cleanup, seed, mirrors=1, settings=None, **options):
        self.lab = create_lab(
            diode_args=LOSSLESS,
            receivers=1,
            mirrors=mirrors,
            config={"mirror": {"past.keep_days": 1000, "hub.roles": list(ROLES)}},
            **options,
        )
        self.h = self.lab.historian
        self.mirror = self.h.mirrors[0]
        self.days = Calendar(self.h)
        self.chance = random.Random(seed)
        self.doubts = defaultdict(set)
        self.retention = itertools.cycle(
            self.chance.sample(
                [
                    "DROP TABLE {}",
                    "ALTER TABLE readings DETACH PARTITION {}",
                    "TRUNCATE {}",
                    "DELETE FROM {}",
                ],
                4,
            )
        )
        self.removed_until = -KEEPS
        self.outcomes = Counter()
        self.records = self.mirror.data_dir / "history/_records"
        self.files_seen = {}
        self.cleanup = cleanup
        password = psycopg.conninfo.conninfo_to_dict(self.mirror.dsn)["password"]
        self.h.primary.sql(
            f"""CREATE USER crew PASSWORD '{password}' IN ROLE pgdiode_readers;
                CREATE USER clerk PASSWORD '{password}' IN ROLE pgdiode_readers;
                ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM pgdiode_readers;
                CREATE SCHEMA twin; GRANT USAGE ON SCHEMA twin TO PUBLIC;
                CREATE TYPE grade AS ENUM ('good', 'bad'); CREATE DOMAIN a_day AS date NOT NULL"""
        )
        self.both(SCHEMA)
        self.both("CREATE TABLE rest PARTITION OF readings DEFAULT")
        for day in range(-KEEPS, 1):
            self.write(day)
        self.both("INSERT INTO readings VALUES (1, 1, '-infinity', 'NaN', 'NaN')")
        self.lab.start()
        self.lab.wait_until_ready()
        self.days.store(self.mirror)
        self.mirror.stop()
        self.mirror.configure(SETTINGS | (settings or {}))
        self.mirror.start()
        self.days.pack(self.mirror)
        self.hub = cleanup.enter_context(Hub.over(self.lab.site, {"north": self.h}, self.lab.options.pg_bin))
        self.hub.reload(
            {
                "person": [self.hub.person(role) for role in ROLES],
                "mapping": [{"for": [role], "role": role, "direct": True} for role in ROLES],
            }
        )

    def both(self, statements):
        with self.h.primary.connect() as session, session.transaction():
            for schema in "public", "twin":
                session.execute(f"SET LOCAL search_path = {schema}; {statements}")

    def write(self, day):
        start, first, last = self.days.seconds(day), self.days.time(day), self.days.time(day + 1)
        salt = self.chance.randrange(1000)
        self.both(
            f"""CREATE TABLE day_{start} PARTITION OF readings FOR VALUES FROM ({first}) TO ({last});
                INSERT INTO readings (tag, ts, value, kv)
                SELECT nullif(tag, 20), {first} + n * interval '3 h', (tag * n + {salt}) * 7 % 1000 / 10.1,
                  nullif((tag + n) % 9, 0) * -1.25
                FROM generate_series(1, 20) tag, generate_series(0, 7) n;
                INSERT INTO events SELECT 'é/' || n % 20, {start}000 + n * 1440000, n % 7, 'good'
                FROM generate_series(0, 59) n;
                INSERT INTO kinds SELECT md5(n::text)::uuid, {first} AT TIME ZONE 'UTC', n % 2 = 0, -n,
                  sha256(n::text::bytea), jsonb_build_object('é', n), make_interval(0, -n, 0, n, -1),
                  ARRAY['a,b', NULL, ''], n / 7.0,
                  CASE WHEN n = 1 THEN 'infinity' ELSE timestamp '1901-02-03' END,
                  CASE WHEN n = 2 THEN '-infinity' ELSE date '2100-01-01' END, 'x', n / 10.0, -1e300 / n
                FROM generate_series(1, 20) n"""
        )

    def retain(self, until):
        for day in range(self.removed_until, until):
            self.h.primary.sql(next(self.retention).format(f"day_{self.days.seconds(day)}"))
        self.removed_until = max(self.removed_until, until)
        self.h.primary.sql(
            f"""DELETE FROM rest; DELETE FROM events WHERE stamp < {self.days.seconds(until)}000;
                DELETE FROM kinds WHERE day < '{self.days.date(until)}'"""
        )

    def live_a_day(self):
        """With a late row and corrections for days that are still open. The first two tags get none."""
        self.days.pass_a_day()
        today = self.days.today
        self.write(today)
        self.retain(today - KEEPS)
        late, changed = (self.days.time(today - self.chance.randrange(3) + 0.125) for _ in range(2))
        wrong = self.days.time(today - 2 * today % 3 + 0.125)  # At one age, it would be a retention.
        self.both(
            f"""INSERT INTO readings (tag, ts, value)
                VALUES ({self.chance.randint(3, 19)}, {late} - '1 min'::interval, 1);
                UPDATE readings SET value = -value WHERE ts = {changed} AND tag > 2;
                DELETE FROM readings WHERE ts = {wrong} AND tag = {self.chance.randint(3, 19)}"""
        )

    @contextlib.contextmanager
    def session(self, role="reader", on_hub=False):
        wait_for(self.mirror.answers, "the mirror to open", PATIENCE)
        with self.hub.session(role) if on_hub else self.mirror.connect(user=role) as session:
            session.execute("SET pgdiode.history = on; SET pgdiode.allow_stale = on")
            yield session

    def twins(self, role, query):
        with self.h.primary.connect() as session:
            session.execute(f"SET search_path = twin; SET ROLE {role}")
            return as_text(session.execute(query))

    def when(self, table):
        """A condition, and the days that it touches."""
        first, last = sorted(
            self.chance.randrange(-2 * KEEPS - 2, 2 * self.days.today + 4) / 2 for _ in range(2)
        )
        spell = {
            "readings": self.chance.choice(
                [self.days.time, lambda day: f"({self.days.time(day)})::timestamp"]
            ),
            "events": lambda day: self.days.seconds(day) * 1000,
            "kinds": lambda day: f"date '{self.days.date(day)}'",
        }[table]
        if table == "kinds":
            first, last = first // 1, last // 1
        time = RULES[table]["time"]
        condition, first, last = self.chance.choice(
            [
                ("true", -99, 99),
                (f"{time} >= {spell(first)} AND {time} < {spell(last + 1)}", first, last + 0.9),
                (f"{time} BETWEEN {spell(first)} AND {spell(last)}", first, last),
                (f"{spell(first)} <= {time}", first, 99),
                (f"{time} = {spell(last)}", last, last),
            ]
        )
        return condition, set(range(int(first // 1), int(last // 1) + 1))

    def compare(self):
        self.h.sync(PATIENCE)
        for ((role, table), queries), on_hub in itertools.product(QUERIES.items(), (False, True)):
            with self.session(role, on_hub) as session:
                if on_hub:
                    session.execute("SET pgdiode.allow_mixed_joins = on")
                if self.chance.random() < 0.3:
                    session.execute("SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0")
                    session.execute("SET min_parallel_table_scan_size = 0")
                if self.chance.random() < 0.3:
                    session.execute("SET enable_hashjoin = off; SET enable_mergejoin = off")
                for shape in queries:
                    when, days = self.when(table)
                    query = shape.format(when=when, tag=self.chance.randint(1, 19))
                    self.judge(session, query, self.twins(role, query), days & self.doubts[table])
        with self.session() as session:
            for query in ON_A_MIRROR:
                self.judge(session, query, self.twins("reader", query), self.doubts["readings"])
        self.check_records()

    def check_records(self):
        """What no query shows: each line of the lists, and the files that no longer have a name."""
        for table in RULES:
            slices = {}
            for line in (self.records / table / "list.jsonl").read_text().split("\n")[:-1]:
                ((kind, entry),) = json.loads(line)["entry"].items()
                if kind == "slice":
                    drafted = slices.get(entry["from_us"], {"files": []})["files"]
                    assert rows_of(entry["files"]) >= rows_of(drafted, "rows"), entry
                    slices[entry["from_us"]] = entry
                if kind == "step":
                    cut = entry["closed_until_us"]
                    assert all(each["closed"] for each in slices.values() if each["from_us"] < cut), entry
            for path in (self.records / table).glob("*.parquet"):
                with contextlib.suppress(FileNotFoundError):
                    if path not in self.files_seen:
                        self.files_seen[path] = self.cleanup.enter_context(path.open("rb", buffering=0))
        for path, file in self.files_seen.items():
            if file is not None:
                file.seek(0)
                assert hashlib.sha256(file.read()).hexdigest() == path.stem

    def pack_on_a_bad_disk(self, fault):
        """The mirror must be down, and a day of readings due."""
        orders = self.records.resolve() / "readings/bad-disk"
        orders.mkdir()
        (orders / fault).touch()
        self.lab.site.hand_over(orders)
        library = self.lab.site.program("pgdiode-bad-disk")
        listed = (self.records / "readings/list.jsonl").read_text()
        done = history(
            self.mirror,
            "pack",
            check=False,
            variables=[f"LD_PRELOAD={library}", f"PGDIODE_BAD_DISK={orders}"],
        )
        shutil.rmtree(orders)
        assert done.returncode != 0 and (self.records / "readings/list.jsonl").read_text() == listed
        assert all(file.read_bytes()[:4] == b"PAR1" for file in self.records.glob("readings/*.parquet"))

    def judge(self, session, query, wanted, in_doubt):
        try:
            assert as_text(session.execute(query)) == wanted, query
            self.outcomes["equal"] += 1
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            assert in_doubt, f"{query}: {error} {history(self.mirror, 'list').stdout}"
            self.outcomes["refused"] += 1

    def equals(self, query, settings=""):
        self.h.sync(PATIENCE)
        with self.session() as session:
            session.execute(settings)
            self.judge(session, query, self.twins("reader", query), False)

    def refuses(self, query, words, role="reader"):
        self.h.sync(PATIENCE)
        with self.session(role) as session, pytest.raises(psycopg.Error, match=words):
            session.execute(query)

    def settle(self, decision):
        history(self.mirror, "settle", "--day=1970-01-01", "--to=2100-01-01", decision)
        self.doubts.clear()

    def doubt(self, tables, first, last):
        for table in tables:
            self.doubts[table] |= set(range(first, last + 1))


def rows_of(files, role=None):
    return sum(file["rows"] for file in files if role in (None, file["role"]))


def as_text(cursor):
    """As the server has written the values, since Python has no infinite times."""
    result = cursor.pgresult
    columns = [column for column in range(result.nfields) if result.fname(column) != b"historian"]
    return Counter(
        tuple(result.get_value(row, column) for column in columns) for row in range(result.ntuples)
    )
