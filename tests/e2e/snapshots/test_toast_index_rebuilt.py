"""A TOAST index that is rebuilt lacks the long values of rows that the plant's own readers no longer see."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from small_labs import FOR_READERS, bring_up
from verdict import promise

from lab import wait_for

PATIENCE = 120
TABLE = """
CREATE TABLE captures (wave text); ALTER TABLE captures ALTER wave SET STORAGE EXTERNAL;
INSERT INTO captures VALUES (repeat('a', 6000))"""
UPDATE = "UPDATE captures SET wave = repeat('b', 6000)"


def start(new_lab, **options):
    lab = new_lab(FOR_READERS, primary_settings={"autovacuum": "off"}, **options)
    lab.historian.primary.sql(TABLE)
    lab.historian.primary.sql("VACUUM")  # So that no catalog is pruned, which would end a report by chance.
    bring_up(lab)
    return lab.historian


def rebuild_without_old_values(h):
    """Of the TOAST index alone."""
    h.primary.sql(UPDATE)
    h.primary.wait_for_snapshots()
    toast = h.primary.value("SELECT reltoastrelid::regclass::text FROM pg_class WHERE relname = 'captures'")
    h.primary.sql(f"REINDEX TABLE {toast}")
    h.sync(PATIENCE)


def state_after(reader, sql, after_first_row=lambda: None):
    """The SQLSTATE with which it fails, if any."""
    try:
        if not sql.startswith("COPY"):
            reader.execute(sql)
            return None
        with reader.cursor().copy(sql) as copy:
            copy.read()
            after_first_row()
            list(copy)
    except psycopg.Error as error:
        return error.sqlstate or str(error)
    return None


@pytest.mark.parametrize("command", ["REINDEX TABLE", "VACUUM FULL"])
def test_a_report_gets_its_long_value_or_a_conflict_after_a_rebuild(new_lab, command):
    h = start(new_lab)
    with contextlib.closing(h.mirrors[0].connect()) as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        h.primary.sql(UPDATE)
        h.primary.sql(f"{command} captures")
        h.sync(PATIENCE)
        try:
            answer = report.execute("SELECT left(wave, 1) FROM captures").fetchone()[0]
        except psycopg.OperationalError:
            answer = "conflict"
        except psycopg.errors.DataCorrupted as error:
            answer = str(error)
    promise(answer in ("a", "conflict"), answer)


def test_a_running_statement_gets_its_long_value_or_a_conflict(new_lab):
    """It waits between finding its row and fetching the value."""
    h = start(new_lab)
    mirror = h.mirrors[0]
    h.primary.sql(
        """CREATE FUNCTION initial(wave text) RETURNS text LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT left(wave, 1)); END'"""
    )
    paused = "SELECT {} FROM captures WHERE pg_advisory_xact_lock(2)::text = ''".format
    waits = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"
    # A block fetches the value as it assigns it, after the query has run.
    block = f"DO $$DECLARE value text; BEGIN {{}} {paused('wave INTO value')}; END$$".format
    statements = [paused("left(wave, 1)"), paused("initial(wave)"), f"COPY ({paused('wave')}) TO STDOUT"]
    for sql in [*statements, block(""), block("COMMIT;")]:
        h.sync(PATIENCE)
        with ThreadPoolExecutor() as pool, contextlib.closing(mirror.connect()) as reader:
            with contextlib.closing(mirror.connect()) as holder:
                holder.execute("SELECT pg_advisory_lock(2)")
                query = pool.submit(state_after, reader, sql)
                wait_for(lambda: mirror.value(waits), "the statement to wait", PATIENCE)
                rebuild_without_old_values(h)
            promise(query.result() in (None, "40001"), f"{query.result()} from {sql}")


@pytest.mark.long
def test_a_running_copy_gets_its_long_values_or_a_conflict(new_lab):
    """It waits for a client that has read only the first."""
    h = start(new_lab)
    h.primary.sql("INSERT INTO captures SELECT repeat('a', 1000000) FROM generate_series(1, 40)")
    h.sync(PATIENCE)
    with contextlib.closing(h.mirrors[0].connect()) as reader:
        state = state_after(reader, "COPY captures TO STDOUT", lambda: rebuild_without_old_values(h))
    promise(state in (None, "40001"), state)
