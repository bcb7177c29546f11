"""What the plant's own readers are spared while it changes its tables, a mirror's are too."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
from story import during
from verdict import promise

from lab import wait_for

AUDIT = {"receivers": 1, "mirrors": 0, "audit_mirrors": 1}
NO_AUTOVACUUM = {"autovacuum": "off"}


def let_replay(h):
    """Until the mirror has replayed all that the plant has written, or has had the time to."""
    lsn = h.primary.lsn()
    for _ in during(6):
        if h.mirrors[0].has_replayed(lsn):
            return


def test_a_report_that_has_read_a_partitioned_table_keeps_its_partitions_or_fails(start_lab):
    h = start_lab(receivers=1, primary_settings=NO_AUTOVACUUM).historian
    answers = []
    for table in "abcd":  # The pruning of a catalog's page is a conflict by chance.
        h.primary.sql(
            f"""CREATE TABLE {table} (n int) PARTITION BY LIST (n);
            CREATE TABLE {table}1 PARTITION OF {table} FOR VALUES IN (1);
            CREATE TABLE {table}2 PARTITION OF {table} FOR VALUES IN (2);
            INSERT INTO {table} VALUES (1), (2)"""
        )
        h.sync()
        report = h.mirrors[0].connect()
        report.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM {table} WHERE n = 1")
        h.primary.sql(f"ALTER TABLE {table} DETACH PARTITION {table}2 CONCURRENTLY")
        let_replay(h)
        try:
            answers.append(report.execute(f"SELECT count(*) FROM {table}").fetchone()[0])
        except psycopg.OperationalError:
            pass  # A live mirror may cancel it.
        report.close()
    promise(all(answer == 2 for answer in answers), f"{answers} rows for 2")


def test_an_audit_that_has_waited_for_a_lock_keeps_its_rows(start_lab):
    def prepare(h):
        h.primary.sql(
            "CREATE TABLE locked (n int); CREATE TABLE readings AS SELECT generate_series(1, 100) n"
        )

    h = start_lab(prepare, **AUDIT, primary_settings=NO_AUTOVACUUM).historian
    mirror = h.mirrors[0]
    with ThreadPoolExecutor() as pool, mirror.connect() as audit, h.primary.connect() as migration:
        writer = h.primary.connect()
        writer.execute("BEGIN; DELETE FROM readings WHERE n <= 40")
        migration.execute("BEGIN; LOCK locked")
        h.primary.sql("SELECT pg_logical_emit_message(true, 'test', '')")
        h.sync()
        audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        read = pool.submit(audit.execute, "SELECT FROM locked")
        waits = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        wait_for(lambda: mirror.value(waits), "the audit to wait")
        writer.execute("COMMIT")
        writer.close()
        h.primary.sql("VACUUM FULL readings")
        let_replay(h)
        migration.execute("COMMIT")
        try:
            read.result()
            rows = audit.execute("SELECT count(*) FROM readings").fetchone()[0]
        except psycopg.OperationalError:
            rows = None  # One that began while the plant held a lock may be ended.
        audit.close()
    promise(rows in (100, None), f"{rows} rows for 100")


def test_an_audit_outlives_the_move_of_its_database(start_lab):
    def prepare(h):
        h.primary.sql("CREATE DATABASE works")
        h.primary.sql("CREATE TABLESPACE larger LOCATION ''")

    h = start_lab(prepare, **AUDIT, primary_settings={"allow_in_place_tablespaces": "on"}).historian
    audit = h.mirrors[0].connect(dbname="works")
    audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    h.primary.sql("ALTER DATABASE works SET TABLESPACE larger")
    # The removal of the old files follows the commit, and is flushed only with the next.
    h.primary.sql("SELECT pg_logical_emit_message(true, 'test', '')")
    let_replay(h)
    try:
        audit.execute("SELECT count(*) FROM pg_class")
    except psycopg.OperationalError as error:
        promise(False, str(error))
    finally:
        audit.close()
