"""Reports on an audit mirror, beside vacuums and rebuilt indexes."""

import psycopg
from story import during

TABLES = """
CREATE TABLE other (n int);
CREATE TABLE meters (id int) WITH (fillfactor = 50);
INSERT INTO meters SELECT generate_series(1, 20000);
ANALYZE meters"""
BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"
DELETE = "DELETE FROM meters WHERE id <= 40"
BUILD = "CREATE INDEX ON meters (id)"
COUNT = "SELECT count(*) FROM meters WHERE id BETWEEN 1 AND 100"
# Pages with room are not pruned, which would be a conflict.
INDEXED_TABLES = """
CREATE TABLE other (n int);
CREATE TABLE ranged (at int, copy int) WITH (fillfactor = 50);
CREATE INDEX by_range ON ranged USING brin (at) WITH (pages_per_range = 4);
INSERT INTO ranged SELECT i, i FROM generate_series(1, 20000) i;
CREATE TABLE hashed (key int, copy int) WITH (fillfactor = 50);
CREATE INDEX ON hashed USING hash (key);
INSERT INTO hashed SELECT i, i FROM generate_series(1, 100) i"""
BY_INDEX = "SET enable_seqscan = off"


def start(start_lab, sql, role="live", **options):
    h = start_lab(
        lambda h: h.primary.sql(sql),
        receivers=1,
        mirrors=int(role == "live"),
        audit_mirrors=int(role == "audit"),
        primary_settings={"autovacuum": "off"},
        **options,
    ).historian
    return h, h.mirrors[0]


def let_replay(h):
    """Until the mirror has replayed all that the plant has written, or has had the time to."""
    h.primary.sql("SELECT pg_logical_emit_message(true, 'test', '')")
    lsn = h.primary.lsn()
    for _ in during(5):
        if h.mirrors[0].has_replayed(lsn):
            return


def count(report, query):
    try:
        return report.execute(query).fetchone()[0]
    except psycopg.OperationalError:
        return None
