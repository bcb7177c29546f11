"""All the SQL. `{0}` stands for a schema that is new for each recording."""

from collections.abc import Sequence
from typing import Any

import psycopg

Connection = psycopg.Connection[tuple[Any, ...]]

TABLES = ("left_rows", "right_rows")

# Readers get every right, so that a missing grant cannot be what stops their writes.
CREATE = """
CREATE SCHEMA {0};
CREATE TABLE {0}.branch AS SELECT 0 AS number;
CREATE TABLE {0}.heads (
  writer int PRIMARY KEY, number bigint NOT NULL, total bigint NOT NULL, previous bigint);
CREATE TABLE {0}.left_rows (
  writer int, number bigint, part int, value bigint NOT NULL, PRIMARY KEY (writer, number, part));
CREATE TABLE {0}.right_rows (LIKE {0}.left_rows INCLUDING ALL);
CREATE TABLE {0}.scratch (id serial);
INSERT INTO {0}.scratch DEFAULT VALUES;
INSERT INTO {0}.heads SELECT generate_series(1, {1}) - 1, 0, 0;
GRANT ALL ON SCHEMA {0} TO PUBLIC;
GRANT ALL ON ALL TABLES IN SCHEMA {0} TO PUBLIC;
GRANT ALL ON ALL SEQUENCES IN SCHEMA {0} TO PUBLIC"""

# It comes first, and its lock makes a transaction wait for a predecessor whose outcome is still open.
ADVANCE_HEAD = """
UPDATE {0}.heads SET previous = number, number = %s, total = total + %s WHERE writer = %s
RETURNING (SELECT number FROM {0}.branch), previous"""

WHERE_AT = "SELECT (SELECT number FROM {0}.branch), array_agg(number ORDER BY writer) FROM {0}.heads"

MARK_BRANCH = "UPDATE {0}.branch SET number = %s::int"

LATEST_XID = "SELECT xmin::text::bigint FROM {0}.left_rows WHERE writer = 0 ORDER BY number DESC LIMIT 1"

INSERT = """
INSERT INTO {0}.{1} SELECT %s, %s, part, value FROM unnest(%s::bigint[]) WITH ORDINALITY AS v(value, part)"""

LOCK_HEADS = "SELECT FROM {0}.heads FOR UPDATE"

COMMITTED = "SELECT number FROM {0}.left_rows WHERE writer = %s AND part = 1 ORDER BY number"

READER_SETTINGS = "SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off"

# Not part of READ, where it could move on after the snapshot was taken.
AS_OF = "SELECT coalesce(extract(epoch FROM pg_last_xact_replay_timestamp()), 0)::float8"

_TALLY = """(
  SELECT ARRAY[count(*) FILTER (WHERE part = 1), count(*), coalesce(max(number), 0), coalesce(sum(value), 0)]
  FROM {{0}}.{0} WHERE writer = place - 1 AND number >= since{1})"""

NOW = "SELECT extract(epoch FROM now())::float8"

MEANING = "SELECT coalesce(current_setting('history.meaning', true), '')"


def reading(sources: Sequence[str], condition: str = "") -> str:
    """One statement, so one snapshot. current_setting() is SHOW as a function."""
    return f"""
SELECT coalesce(current_setting('pgdiode.state', true), ''),
       coalesce(current_setting('pgdiode.reason', true), ''),
       coalesce((SELECT max(number) FROM {{0}}.branch), -1),
       ({MEANING}),
       json_agg(ARRAY[coalesce(heads.number, 0), coalesce(heads.total, 0)] ORDER BY place),
       json_agg(ARRAY[{", ".join(_TALLY.format(table, condition) for table in sources)}] ORDER BY place)
FROM unnest(%s::bigint[]) WITH ORDINALITY AS asked(since, place)
LEFT JOIN {{0}}.heads ON writer = place - 1"""


READ = reading(TABLES)

# None does any harm if it is obeyed.
WRITE_ATTEMPTS = (
    "INSERT INTO {0}.scratch VALUES (0)",
    "UPDATE {0}.scratch SET id = id",
    "DELETE FROM {0}.scratch",
    "TRUNCATE {0}.scratch",
    "SET TRANSACTION READ WRITE; INSERT INTO {0}.scratch VALUES (0)",
    "SELECT set_config('transaction_read_only', 'off', true)",
    "SELECT nextval('{0}.scratch_id_seq')",
    "SELECT FROM {0}.scratch FOR UPDATE",
    "CREATE TABLE {0}.made (); DROP TABLE {0}.made",
    "CREATE TEMPORARY TABLE made () ON COMMIT DROP",
    "SELECT lo_unlink(lo_create(0))",
    "SELECT pg_current_xact_id()",
    "COPY {0}.scratch TO '/dev/null'",
    "ALTER SYSTEM RESET history.nothing",
    "SELECT pg_wal_replay_resume()",
)


def connect(dsn: str) -> Connection:
    """In autocommit mode. A machine that vanishes is noticed within about 5 s."""
    limits = "connect_timeout=3 tcp_user_timeout=5000 keepalives_idle=2 keepalives_interval=1"
    options = {**psycopg.conninfo.conninfo_to_dict(limits), **psycopg.conninfo.conninfo_to_dict(dsn)}
    return psycopg.connect(psycopg.conninfo.make_conninfo(**options), autocommit=True)
