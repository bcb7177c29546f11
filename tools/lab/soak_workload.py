"""Transactions that are awkward for a standby's restart, and a reader that checks a mirror's every answer.

Each writer owns a table. Just before it ends a transaction, it has the plant store a digest of that table in
the same transaction. So any snapshot of a mirror holds the plant's own answer beside the rows.
"""

import contextlib
import random
import threading
from collections import Counter

import psycopg

from lab.historian import Historian
from lab.node import Mirror
from lab.sql import Row

Session = psycopg.Connection[Row]

_DIGEST = "SELECT count(*) || ' ' || coalesce(sum(hash_record_extended(t.*, 0)), 0) FROM {t} t"
_KEYS = "SELECT coalesce(sum(id), 0) FROM {t} WHERE id >= 0"  # An index-only scan can answer it.
_FILL = """INSERT INTO {t} SELECT i, {n}, repeat('x', 300) FROM generate_series({k}, {k} + 400) i
    ON CONFLICT DO NOTHING"""
_UPDATE = "UPDATE {t} SET n = {n} WHERE id BETWEEN {k} AND {k} + 60"

_CHANGES = {
    "inserts": _FILL,
    "updates": _UPDATE,
    "deletes": "DELETE FROM {t} WHERE id > {k}",
    "multixacts": "SELECT FROM {t} FOR SHARE; SAVEPOINT m; " + _UPDATE,
    "undone savepoints": "SAVEPOINT u; DELETE FROM {t} WHERE id < {k}; ROLLBACK TO u",
    "overflowed subtransactions": """DO $$ BEGIN FOR i IN {k} .. {k} + 150 LOOP BEGIN
        INSERT INTO {t} VALUES (i, {n}) ON CONFLICT (id) DO UPDATE SET n = {n};
        PERFORM 1 / (i % 7); EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$""",
    "truncations": "SAVEPOINT t; TRUNCATE {t}; " + _FILL,
}
_WEIGHTS = [4, 4, 1, 3, 2, 2, 1]
_CHORES = ["VACUUM {t}", "VACUUM {t}", "VACUUM FREEZE {t}", "VACUUM FULL {t}", "REINDEX TABLE {t}"]


class Writer:
    def __init__(self, historian: Historian, number: int, seed: int) -> None:
        self.table = f"soak_{number}"
        self.counts: Counter[str] = Counter()
        self.committed = {0}  # The transactions, by this writer's numbers, whose commits it has asked for.
        self._historian = historian
        self._random = random.Random(f"{seed} {self.table}")
        self._number = 0
        historian.primary.sql(
            f"""CREATE TABLE {self.table} (id int PRIMARY KEY, n int, pad text);
            CREATE TABLE {self.table}_answer AS SELECT 0 AS n, '0 0' AS digest, 0::int8 AS keys"""
        )

    def run(self, done: threading.Event) -> None:
        while not done.wait(0.1):
            # The plant may be restarting or failing over.
            with contextlib.suppress(psycopg.OperationalError), self._historian.primary.connect() as session:
                if session.execute("SELECT FROM pg_prepared_xacts WHERE gid = %s", [self.table]).rowcount:
                    self._end(session, f"PREPARED '{self.table}'")
                while not done.wait(0.03):
                    self._transact(session, done)

    def _transact(self, session: Session, done: threading.Event) -> None:
        self._number += 1
        session.execute("BEGIN")
        for kind in self._random.choices(list(_CHANGES), _WEIGHTS, k=self._random.randint(1, 3)):
            session.execute(
                _CHANGES[kind].format(t=self.table, n=self._number, k=self._random.randrange(2000))
            )
            self.counts[kind] += 1
            self._dawdle(done)
        answers = f"n = {self._number}, digest = ({_DIGEST}), keys = ({_KEYS})".format(t=self.table)
        session.execute(f"UPDATE {self.table}_answer SET {answers}")
        if self._random.random() < 0.3:
            session.execute(f"PREPARE TRANSACTION '{self.table}'")
            self.counts["prepared transactions"] += 1
            self._dawdle(done, chance=0.4)
            self._end(session, f"PREPARED '{self.table}'")
        else:
            self._end(session, "")
        if self._random.random() < 0.2:
            session.execute(self._random.choice(_CHORES).format(t=self.table))

    def _dawdle(self, done: threading.Event, chance: float = 0.05) -> None:
        """Long enough for a mirror to stop and start."""
        if self._random.random() < chance:
            done.wait(self._random.uniform(0, 4))

    def _end(self, session: Session, which: str) -> None:
        commits = self._random.random() < 0.8
        if commits:
            self.committed.add(self._number)
        session.execute(f"{'COMMIT' if commits else 'ROLLBACK'} {which}")


class Indexer:
    """Keeps every kind of index busy in a table that outgrows a mirror's buffers, and truncates others."""

    _FILL = """INSERT INTO soak_kinds (n, words, at, name)
        SELECT random() * 1e5, ARRAY[random() * 999, random() * 9999]::int[], random(), md5(random()::text)
        FROM generate_series(1, 200)"""
    _SUMMARIZE = """INSERT INTO soak_emptied SELECT generate_series(1, 1000);
        SELECT brin_summarize_new_values('soak_ranges')"""
    _CHORES = (
        "UPDATE soak_kinds SET n = n + 1 WHERE id IN (SELECT id FROM soak_kinds TABLESAMPLE SYSTEM (0.5))",
        "DELETE FROM soak_kinds WHERE id < (SELECT max(id) - 60000 FROM soak_kinds)",
        "VACUUM soak_kinds",
        "INSERT INTO soak_cut SELECT i, repeat('x', 500) FROM generate_series(1, 1000) i",
        "DELETE FROM soak_cut WHERE id > 100",
        "VACUUM soak_cut",
        "TRUNCATE soak_emptied",
    )

    def __init__(self, historian: Historian, seed: int) -> None:
        self._historian = historian
        self._random = random.Random(f"{seed} kinds")
        historian.primary.sql(
            """CREATE EXTENSION bloom; CREATE TABLE soak_cut (id int, pad text);
            CREATE TABLE soak_emptied (id int);
            CREATE INDEX soak_ranges ON soak_emptied USING brin (id) WITH (pages_per_range = 1);
            CREATE TABLE soak_kinds (id serial PRIMARY KEY, n int, words int[], at float8, name text)
                WITH (fillfactor = 80)"""
        )
        for index in (
            "btree (n)",
            "hash (n)",
            "gin (words)",
            "gist (point(at, n))",
            "spgist (name)",
            "brin (id)",
            "bloom (n)",
        ):
            historian.primary.sql(f"CREATE INDEX ON soak_kinds USING {index}")

    def run(self, done: threading.Event) -> None:
        while not done.wait(0.1):
            with contextlib.suppress(psycopg.OperationalError), self._historian.primary.connect() as session:
                while not done.wait(0.1):
                    session.execute(self._FILL)
                    session.execute(self._SUMMARIZE)
                    session.execute(self._random.choice(self._CHORES))


class Reader:
    def __init__(self, mirror: Mirror, writers: list[Writer], commit_times: bool) -> None:
        self.answers = 0
        self.wrong: list[str] = []
        self.commit_times: set[tuple[str, str]] = set()  # Each XID and its time, as the mirror gave them.
        self._mirror = mirror
        self._time = "extract(epoch FROM pg_xact_commit_timestamp(xmin))" if commit_times else "NULL"
        self._shown = {writer: 0 for writer in writers}

    def run(self, done: threading.Event) -> None:
        while not done.wait(0.05):
            # A mirror may be closed, or cancel a query. Any other error counts as a wrong answer.
            try:
                with contextlib.suppress(psycopg.OperationalError), self._mirror.connect() as session:
                    session.execute("SET lock_timeout = 20; SET enable_seqscan = off; SET jit = off")
                    while not done.wait(0.03):
                        for writer in self._shown:
                            with contextlib.suppress(psycopg.errors.LockNotAvailable):
                                self._check(session, writer)
            except psycopg.Error as error:
                self.wrong.append(f"{self._mirror.name}: {error}")

    def _check(self, session: Session, writer: Writer) -> None:
        query = f"""SELECT n, digest = ({_DIGEST}), keys = ({_KEYS}), xmin::text,
            {self._time}::text FROM {{t}}_answer"""
        rows = session.execute(query.format(t=writer.table), prepare=False).fetchall()
        self.answers += 1
        if len(rows) == 1 and rows[0][1:3] == (True, True):
            number = rows[0][0]
            if number in writer.committed and number >= self._shown[writer]:
                self._shown[writer] = number
                self.commit_times.add((rows[0][3], rows[0][4]))
                return
        self.wrong.append(f"{self._mirror.name}: {writer.table} gave {rows} after {self._shown[writer]}")
