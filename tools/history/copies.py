"""Tables that have the same rows as the recorded two, and that the plant treats as historians treat theirs.

So any of them can stand in for a recorded table in a read, and the judge needs no other truth.
"""

import itertools
import math
import random
from collections.abc import Iterator

from history.clients import Client, Writer
from history.events import Change, Clocks, Log, now
from history.tables import TABLES, Connection

SCHEMA = "recorded"  # The hub's and the mirrors' settings name it, so it cannot be new each time.
DAY_SECONDS = 8
KEEPS_DAYS = 8
LATE_SECONDS = 6  # One transaction in twenty has rows that bear a time this long ago.

KEPT = ("left_kept", "right_kept")  # The first loses old rows by DELETE, and the second by DROP.
FAMILY, MEMBERS = "left_months", "left_month_*"  # Its rows move from member to member.
SHIFTING = "right_shifting"  # Its columns, types and indexes change.

CREATE = """;
CREATE TABLE recorded.left_kept (LIKE recorded.left_rows, ts timestamptz NOT NULL);
CREATE TABLE recorded.right_kept (LIKE recorded.left_kept) PARTITION BY RANGE (ts);
CREATE TABLE recorded.right_today PARTITION OF recorded.right_kept DEFAULT;
CREATE INDEX ON recorded.left_kept (writer, number);
CREATE INDEX ON recorded.right_kept (writer, number);
CREATE TABLE recorded.left_month_0 (LIKE recorded.left_rows INCLUDING ALL);
CREATE TABLE recorded.right_shifting (LIKE recorded.left_rows INCLUDING ALL);
GRANT SELECT ON ALL TABLES IN SCHEMA recorded TO PUBLIC;
ALTER DEFAULT PRIVILEGES IN SCHEMA recorded GRANT SELECT ON TABLES TO PUBLIC"""

_COLUMNS = "writer, number, part, value"
_COPY = f"""
WITH l AS (SELECT * FROM recorded.left_rows WHERE writer = %(writer)s AND number = %(number)s),
     r AS (SELECT * FROM recorded.right_rows WHERE writer = %(writer)s AND number = %(number)s),
     a AS (INSERT INTO recorded.left_kept ({_COLUMNS}, ts)
           SELECT *, now() - make_interval(secs => %(late)s) FROM l),
     b AS (INSERT INTO recorded.right_kept SELECT *, now() - make_interval(secs => %(late)s) FROM r),
     c AS (INSERT INTO recorded.left_month_0 TABLE l)
INSERT INTO recorded.right_shifting ({_COLUMNS}) TABLE r"""

_NUMBERED = """
SELECT substring(relname FROM '[0-9]+$')::bigint FROM pg_class
WHERE relnamespace = 'recorded'::regnamespace AND relkind = 'r' AND relname ~ %s ORDER BY 1"""

# The lock spares the plant's own readers the anomaly of a partition that appears under them.
_NEW_PARTITION = """
LOCK recorded.right_kept;
CREATE TABLE recorded.right_day_{0} (LIKE recorded.right_kept);
WITH moved AS (
  DELETE FROM recorded.right_today WHERE ts >= to_timestamp({0}) AND ts < to_timestamp({1}) RETURNING *)
INSERT INTO recorded.right_day_{0} TABLE moved;
ALTER TABLE recorded.right_kept ATTACH PARTITION recorded.right_day_{0}
  FOR VALUES FROM (to_timestamp({0})) TO (to_timestamp({1}))"""

_NEW_MEMBER = """
CREATE TABLE recorded.left_month_{0} (LIKE recorded.left_rows INCLUDING ALL);
WITH moved AS (DELETE FROM recorded.left_month_0 RETURNING *)
INSERT INTO recorded.left_month_{0} TABLE moved"""

_MERGE_MEMBERS = """
INSERT INTO recorded.left_month_{0} TABLE recorded.left_month_{1}; DROP TABLE recorded.left_month_{1}"""

_CHANGES = {
    "add_column": "ALTER TABLE recorded.right_shifting ADD IF NOT EXISTS note text DEFAULT 'n'",
    "drop_column": "ALTER TABLE recorded.right_shifting DROP IF EXISTS note",
    "widen": "ALTER TABLE recorded.right_shifting ALTER part TYPE bigint",
    "narrow": "ALTER TABLE recorded.right_shifting ALTER part TYPE int",
    "swap": f"""
        LOCK recorded.right_shifting;
        CREATE TABLE recorded.successor (LIKE recorded.left_rows INCLUDING ALL);
        INSERT INTO recorded.successor SELECT {_COLUMNS} FROM recorded.right_shifting;
        DROP TABLE recorded.right_shifting; ALTER TABLE recorded.successor RENAME TO right_shifting""",
    "reload": f"""
        LOCK recorded.right_shifting;
        CREATE TABLE recorded.aside AS SELECT {_COLUMNS} FROM recorded.right_shifting;
        TRUNCATE recorded.right_shifting;
        INSERT INTO recorded.right_shifting ({_COLUMNS}) TABLE recorded.aside; DROP TABLE recorded.aside""",
    "vacuum_full": "VACUUM FULL recorded.right_shifting",
    "reindex": "REINDEX TABLE recorded.right_shifting",
    "freeze": "VACUUM FREEZE " + ", ".join(f"recorded.{table}" for table in (*TABLES, *KEPT)),
    "add_kept_column": "ALTER TABLE recorded.left_kept ADD IF NOT EXISTS note text",
    "rewrite_kept": "VACUUM FULL recorded.left_kept",
    "swap_kept": f"""
        LOCK recorded.left_kept;
        CREATE TABLE recorded.successor (ts timestamptz NOT NULL, LIKE recorded.left_rows INCLUDING INDEXES);
        INSERT INTO recorded.successor SELECT ts, {_COLUMNS} FROM recorded.left_kept;
        DROP TABLE recorded.left_kept; ALTER TABLE recorded.successor RENAME TO left_kept""",
}


class CopyingWriter(Writer):
    def also(self, connection: Connection, writer: int, number: int) -> None:
        late = LATE_SECONDS if number % 20 == 0 else 0
        connection.execute(_COPY, {"writer": writer, "number": number, "late": late})


class Caretaker(Client):
    """Runs the plant's retention each day, and changes a table about every 4 s."""

    def __init__(self, dsn: str, log: Log, day_seconds: int, seed: int) -> None:
        super().__init__(dsn, SCHEMA, log, 1)
        self.may_remove = False  # History has nothing from before its first step.
        self._day = day_seconds
        self._draw = random.Random(f"caretaker {seed}")
        self._members = itertools.count(1)
        self._today = 0

    def step(self, connection: Connection) -> None:
        before = now()
        clock = float(connection.execute("SELECT extract(epoch FROM clock_timestamp())").fetchall()[0][0])
        self.log.add(Clocks(before, max(abs(clock - before), abs(clock - now()))))
        today = math.floor(clock / self._day) * self._day
        for kind, command, removed_until in self._due(connection, today):
            start = now()
            try:
                connection.execute(command)
            finally:
                self.log.add(Change(kind, start, now(), removed_until))
        self._today = today

    def _due(self, connection: Connection, today: int) -> Iterator[tuple[str, str, float]]:
        def numbered(name: str) -> list[int]:
            return [row[0] for row in connection.execute(_NUMBERED, (f"^{name}_[0-9]+$",))]

        if today != self._today:
            days, yesterday = numbered("right_day"), today - self._day
            if yesterday not in days:
                yield "partition", _NEW_PARTITION.format(yesterday, today), 0
            if self.may_remove:
                until = today - KEEPS_DAYS * self._day
                commands = [f"DROP TABLE recorded.right_day_{day}" for day in days if day < until]
                for table in ("left_kept", "right_today"):
                    commands.append(f"DELETE FROM recorded.{table} WHERE ts < to_timestamp({until})")
                yield "retention", "; ".join(commands), until
        if self._draw.random() < 0.25:
            kind = self._draw.choice([*_CHANGES, *["member"] * 3])
            if kind != "member":
                yield kind, _CHANGES[kind], 0
            elif len(members := numbered("left_month")) < 4:
                yield "new_member", _NEW_MEMBER.format(next(self._members)), 0
            else:
                yield "merge_members", _MERGE_MEMBERS.format(*members[1:3]), 0
