"""What a plant's staff and programs do beside writing readings: DDL, vacuums, and small busy tables."""

import itertools
import random
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Self

import psycopg

from lab import Primary
from lab.sql import Row

Connection = psycopg.Connection[Row]

_HOT_TABLES = 10
_MOST_TABLES, _MOST_DATABASES = 8, 3
_COLUMNS = "(id bigserial PRIMARY KEY, n int, tags int[], note text)"
_ROWS = "SELECT g, ARRAY[g % 50, g % 7], repeat(md5(g::text), g % 4) FROM generate_series(1, {rows}) g"
_INSERT = "INSERT INTO {t} (n, tags, note) " + _ROWS
_UPSERT = """INSERT INTO {t} (id, n) SELECT -g, 0 FROM generate_series({rows} / 2, {rows}) g
    ON CONFLICT (id) DO UPDATE SET n = {t}.n + 1"""

# What can be done to a table `t` that exists. Each statement of a list has a transaction of its own.
_CHANGES = {
    "insert": [_INSERT],
    "toast": ["INSERT INTO {t} (note) SELECT string_agg(md5(g::text), '') FROM generate_series(0, {rows}) g"],
    "update": ["UPDATE {t} SET n = n + 1 WHERE id % 7 = {rows} % 7"],
    "upsert": [_UPSERT],
    "lock rows": ["BEGIN; SELECT FROM {t} FOR SHARE; SAVEPOINT s; UPDATE {t} SET n = 0 WHERE n < 99; COMMIT"],
    "abort": ["BEGIN; TRUNCATE {t}; " + _INSERT + "; ROLLBACK", "BEGIN; " + _INSERT + "; ROLLBACK"],
    "shrink": ["DELETE FROM {t} WHERE id > (SELECT avg(id) FROM {t})", "VACUUM {t}"],
    "vacuum": ["VACUUM ANALYZE {t}"],
    "freeze": ["VACUUM FREEZE {t}"],
    "truncate": ["TRUNCATE {t}", _INSERT],
    "copy frozen": ["BEGIN; TRUNCATE {t}; COPY {t} (n) FROM PROGRAM 'seq {rows}' (FREEZE); COMMIT"],
    "vacuum full": ["VACUUM FULL {t}"],
    "cluster": ["CLUSTER {t} USING {t}_pkey"],
    "retype": ["ALTER TABLE {t} ALTER n TYPE int USING n + 1"],
    "unlog": ["ALTER TABLE {t} SET UNLOGGED", _INSERT, "ALTER TABLE {t} SET LOGGED"],
    "btree": ["DROP INDEX IF EXISTS {t}_b", "CREATE INDEX CONCURRENTLY {t}_b ON {t} (n)"],
    "hash": ["DROP INDEX IF EXISTS {t}_h", "CREATE INDEX {t}_h ON {t} USING hash (id)"],
    "gin": ["DROP INDEX IF EXISTS {t}_n", "CREATE INDEX {t}_n ON {t} USING gin (tags)"],
    "gist": ["DROP INDEX IF EXISTS {t}_g", "CREATE INDEX {t}_g ON {t} USING gist (point(id, n))"],
    "spgist": ["DROP INDEX IF EXISTS {t}_s", "CREATE INDEX {t}_s ON {t} USING spgist (point(id, n))"],
    "brin": ["DROP INDEX IF EXISTS {t}_r", "CREATE INDEX {t}_r ON {t} USING brin (id)"],
    "reindex": ["REINDEX TABLE {t}"],
    "catalog": ["VACUUM FULL pg_class", "VACUUM FREEZE pg_attribute"],
    "checkpoint": ["CHECKPOINT"],
}
_ALWAYS = ["insert", "update", "vacuum"]


class Churn:
    """Works until the end of its `with` block. Each seed leaves out half of the kinds of change, so that the
    rest meet each other often."""

    def __init__(self, primary: Primary, seed: int, upserts: bool) -> None:
        self.done = Counter[str]()
        self.databases = ["postgres"]
        # A database that is made by copying files fails any base copy that is under way.
        self.may_copy_files = False
        self._primary = primary
        self._seed = seed
        self._upserts = upserts
        others = sorted(_CHANGES.keys() - {*_ALWAYS, "upsert"})
        self._kinds = [*_ALWAYS, *random.Random(seed).sample(others, len(others) // 2), *["upsert"] * upserts]
        self._tables: dict[str, list[str]] = {"postgres": []}
        self._numbers = itertools.count(1)
        self._logs_databases = int(primary.value("SHOW server_version_num")) >= 150000
        self._stopping = threading.Event()
        self._pool = ThreadPoolExecutor(3)

        draw = random.Random(seed)
        with primary.connect() as connection:
            for number in range(_HOT_TABLES):
                connection.execute(f"CREATE TABLE hot_{number} {_COLUMNS}")
            for _ in range(_MOST_TABLES // 2):
                self._create_table(connection, draw)
        self._create_database(draw, copy_files=False)

    def __enter__(self) -> Self:
        work = ((self._heat, 0.1), (self._change_postgres, 0.1), (self._change_databases, 0.3))
        self._running = [self._pool.submit(self._repeat, *each) for each in work]
        return self

    def __exit__(self, *_: object) -> None:
        self._stopping.set()
        self._pool.shutdown()
        for running in self._running:
            running.result()

    def _repeat(self, step: Callable[[random.Random], None], pause: float) -> None:
        draw = random.Random(f"{self._seed} {step.__name__}")
        while not self._stopping.wait(draw.uniform(0, 2 * pause)):
            step(draw)

    def _heat(self, draw: random.Random) -> None:
        """Autovacuum keeps making these all-visible, and each visit undoes that for a page or two."""
        statements = [_INSERT, "UPDATE {t} SET n = n + 1 WHERE id = (SELECT max(id) - {rows} FROM {t})"]
        statement = "; ".join([*statements, *[_UPSERT] * self._upserts])
        self._primary.sql(statement.format(t=f"hot_{draw.randrange(_HOT_TABLES)}", rows=draw.randint(2, 400)))

    def _change_postgres(self, draw: random.Random) -> None:
        self._change_a_table("postgres", draw)

    def _change_databases(self, draw: random.Random) -> None:
        others = self.databases[1:]
        chance = draw.random() if self.done["create database"] > 1 else 0  # One is made as the copy begins.
        if chance < 0.1 and len(others) < _MOST_DATABASES and (self._logs_databases or self.may_copy_files):
            self._create_database(draw, copy_files=self.may_copy_files and draw.random() < 0.5)
        elif chance > 0.95 and len(others) > 1:
            self.databases.remove(name := draw.choice(others))
            self._primary.sql(f"DROP DATABASE {name} (FORCE)")
            self.done["drop database"] += 1
        else:
            self._change_a_table(draw.choice(others), draw)

    def _create_database(self, draw: random.Random, copy_files: bool) -> None:
        name = f"side_{next(self._numbers)}"
        strategy = "STRATEGY file_copy" if copy_files and self._logs_databases else ""
        self._primary.sql(f"CREATE DATABASE {name} TEMPLATE template0 {strategy}")
        self.databases.append(name)
        self._tables[name] = []
        with self._primary.connect(dbname=name) as connection:
            connection.execute(f"GRANT CONNECT ON DATABASE {name} TO pgdiode_readers")
            connection.execute("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO pgdiode_readers")
            self._create_table(connection, draw)
        self.done["create database"] += 1

    def _create_table(self, connection: Connection, draw: random.Random) -> None:
        name = f"churn_{next(self._numbers)}"
        connection.execute(f"CREATE TABLE {name} {_COLUMNS}")
        connection.execute(_INSERT.format(t=name, rows=draw.choice([0, 100, 5000, 50_000])))
        self._tables[connection.info.dbname].append(name)
        self.done["create table"] += 1

    def _change_a_table(self, database: str, draw: random.Random) -> None:
        tables, chance = self._tables[database], draw.random()
        with self._primary.connect(dbname=database) as connection:
            if chance < 0.1 and len(tables) < _MOST_TABLES:
                self._create_table(connection, draw)
            elif chance > 0.92 and len(tables) > 1:
                connection.execute(f"DROP TABLE {tables.pop(draw.randrange(len(tables)))}")
                self.done["drop table"] += 1
            else:
                kind, table, rows = (
                    draw.choice(self._kinds),
                    draw.choice(tables),
                    int(20_000 ** draw.random()),
                )
                for statement in _CHANGES[kind]:
                    connection.execute(statement.format(t=table, rows=rows))
                self.done[kind] += 1
