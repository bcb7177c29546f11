"""A command that builds an index on its way fails no older transaction that does not scan that index."""

import psycopg
import pytest
from small_labs import FOR_READERS, bring_up
from story import commit

from lab.plant import PATIENCE

TABLES = """
CREATE TABLE parts (id int, value int) PARTITION BY RANGE (id);
CREATE TABLE part_1 PARTITION OF parts FOR VALUES FROM (0) TO (100);
INSERT INTO parts SELECT n, n FROM generate_series(0, 99) n;
CREATE TABLE part_2 AS SELECT n AS id, n AS value FROM generate_series(100, 199) n;
CREATE TABLE tags AS SELECT ('tag' || n)::varchar(20) AS name FROM generate_series(1, 100) n;
CREATE INDEX ON parts (value);
CREATE INDEX ON tags (lower(name))
"""


@pytest.mark.parametrize(
    "change, source",
    [
        ("parts ATTACH PARTITION part_2 FOR VALUES FROM (100) TO (200)", "parts WHERE id < 100"),
        ("tags ALTER name TYPE varchar(40)", "tags"),
    ],
    ids=["attach", "widen"],
)
def test_a_report_outlasts_a_command_that_builds_an_index_on_the_way(new_lab, change, source):
    lab = new_lab(FOR_READERS, primary_settings={"autovacuum": "off"})
    h = lab.historian
    h.primary.sql(TABLES)
    bring_up(lab)
    with h.mirrors[0].connect() as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        commit(h)
        h.primary.sql(f"ALTER TABLE {change}")
        h.sync(PATIENCE)
        assert report.execute(f"SELECT count(*) FROM {source}").fetchone() == (100,)


def keeping_catalog_rows(new_lab):
    """Pruning those would end the report. A logical slot keeps them, and no rows of tables."""
    settings = {"autovacuum": "off", "wal_level": "logical", "allow_in_place_tablespaces": "on"}
    lab = new_lab(FOR_READERS, primary_settings=settings)
    lab.historian.primary.sql("SELECT pg_create_logical_replication_slot('catalogs', 'pgoutput')")
    return lab


def test_what_a_new_index_lacks_stays_with_its_file(new_lab):
    lab = keeping_catalog_rows(new_lab)
    h = lab.historian
    h.primary.sql("CREATE TABLESPACE cold LOCATION ''")
    widen = "ALTER TABLE {0} ALTER tag TYPE varchar(40)"
    cases = {
        "widened": ["CREATE INDEX {0}_tag ON {0} (tag)", widen],
        "at_once": ["CREATE INDEX {0}_tag ON {0} (tag); " + widen],
        "moved": ["CREATE INDEX {0}_tag ON {0} (tag)", "ALTER INDEX {0}_tag SET TABLESPACE cold", widen],
    }
    for table in cases:
        h.primary.sql(
            f"CREATE TABLE {table} AS SELECT n, 'a'::varchar(20) tag FROM generate_series(1, 100) n"
        )
    bring_up(lab)
    for table, commands in cases.items():
        with h.mirrors[0].connect() as report:
            report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SET enable_seqscan = off")
            h.primary.sql(f"DELETE FROM {table} WHERE n <= 60")
            h.primary.wait_for_snapshots()
            for command in commands:
                h.primary.sql(command.format(table))
            h.sync(PATIENCE)
            with pytest.raises(psycopg.errors.SerializationFailure):
                report.execute(f"SELECT count(n) FROM {table} WHERE tag = 'a'")
        assert h.mirrors[0].value(f"SELECT count(n) FROM {table} WHERE tag = 'a'") == 40


def test_a_stored_plan_trusts_no_unique_index_that_is_too_new_for_an_older_snapshot(new_lab):
    lab = keeping_catalog_rows(new_lab)
    h = lab.historian
    tables = "by_cursor", "widened", "imported"
    join = "SELECT count(*) FROM alarms LEFT JOIN {} USING (tag)"
    h.primary.sql("CREATE TABLE alarms AS SELECT 'a'::varchar(20) tag")
    for table in tables:
        h.primary.sql(
            f"""CREATE TABLE {table} (tag varchar(20), n int); INSERT INTO {table} VALUES ('a', 1), ('a', 2);
            CREATE FUNCTION {table}() RETURNS bigint STABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN ({join.format(table)}); END'"""
        )
    bring_up(lab)
    for table in tables:
        with h.mirrors[0].connect() as older, h.mirrors[0].connect() as other:
            if table == "imported":
                older.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                (snapshot,) = older.execute("SELECT pg_export_snapshot()").fetchone()
            else:
                older.execute(f"BEGIN; DECLARE c CURSOR FOR SELECT {table}() FROM generate_series(1, 2)")
            h.primary.sql(f"DELETE FROM {table} WHERE n = 2")
            h.primary.wait_for_snapshots()
            h.primary.sql(f"CREATE UNIQUE INDEX ON {table} (tag)")
            if table == "widened":
                h.primary.sql(f"ALTER TABLE {table} ALTER tag TYPE varchar(40)")
            h.sync(PATIENCE)
            if table == "imported":
                assert other.execute(f"SELECT {table}()").fetchone() == (1,)
                other.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'")
                assert other.execute(f"SELECT {table}()").fetchone() == (2,)
            else:
                assert older.execute(f"SELECT {table}()").fetchone() == (1,)
                assert older.execute("FETCH c").fetchone() == (2,)
        assert "Join" not in str(h.mirrors[0].sql("EXPLAIN " + join.format(table)))
