"""Sound clients that fail on a mirror, though the plant has done nothing that would mislead them."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import psycopg
import pytest
from kits.clients import PATIENCE, TABLES, start
from steps import missed, repeating, within
from story import during
from verdict import promise

from lab import wait_for

AUDIT = {"mirrors": 0, "audit_mirrors": 1}


@contextmanager
def long_turns(h, mirror):
    """Reports overlap while the plant locks a table, so replay's turns grow to seconds."""

    def report():
        with mirror.connect() as session:
            session.execute("SELECT pg_sleep(3), count(*) FROM tags")

    with ThreadPoolExecutor(16) as pool:
        with repeating(lambda: pool.submit(report), 1), repeating(
            lambda: h.primary.sql("TRUNCATE staging"), 1
        ):
            yield


def outcome(session):
    """Waits for the command that was sent, and gives its SQLSTATE, or None."""
    (result,) = iter(session.pgconn.get_result, None)
    return result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)


def asleep(session):
    return Path(f"/proc/{session.info.backend_pid}/stat").read_text().rpartition(")")[2].split()[0] == "S"


def test_ctrl_c_ends_a_query_that_waits_for_an_audit_mirrors_turn(new_lab):
    _, h, mirror = start(new_lab, TABLES, **AUDIT)
    query = b"SELECT pg_sleep(30)"

    def interrupt(kind):
        with closing(mirror.connect(prepare_threshold=None)) as session:
            session.pgconn.prepare(b"long", query)
            for _ in during(15):
                if kind == "chained":
                    session.execute("BEGIN; COMMIT AND CHAIN")
                    time.sleep(2)  # For a turn to begin in.
                if kind == "prepared":
                    session.pgconn.send_query_prepared(b"long", None)
                else:
                    session.pgconn.send_query(query)
                time.sleep(0.5)
                wait_for(lambda: asleep(session), "the server to notice the query", PATIENCE)
                session.cancel()
                if outcome(session) != b"57014":
                    return kind
                if kind == "chained":
                    session.execute("ROLLBACK")
        return None

    def cancel_nothing():
        """A request that finds a session idle must not end its next query."""
        with mirror.connect() as session:
            for _ in during(15):
                session.cancel()
                wait_for(lambda: asleep(session), "the server to notice the request", PATIENCE)
                session.execute("SELECT 1")

    with long_turns(h, mirror), ThreadPoolExecutor(4) as pool:
        bystander = pool.submit(cancel_nothing)
        ran_on = list(filter(None, pool.map(interrupt, ["plain", "prepared", "chained"])))
        bystander.result()
    promise(not ran_on, f"the queries that ran to their end after Ctrl-C: {ran_on}")


@pytest.mark.long
def test_a_session_that_waits_for_an_audit_mirrors_turn_is_not_idle(new_lab):
    _, h, mirror = start(new_lab, TABLES, **AUDIT)
    # They are all sent at once, so the server never waits for this client.
    commands = [b"SET idle_session_timeout = '2s'"] + [b"SELECT pg_sleep(0.1)"] * 120
    with closing(mirror.connect()) as session:
        connection = session.pgconn
        with long_turns(h, mirror):
            connection.enter_pipeline_mode()
            for command in commands:
                connection.send_query_params(command, None)
                connection.pipeline_sync()
            for _ in commands:
                result = connection.get_result()
                if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
                    promise(False, result.error_message.decode())
                assert connection.get_result() is None
                assert connection.get_result().status == psycopg.pq.ExecStatus.PIPELINE_SYNC
        process = Path(f"/proc/{session.info.backend_pid}")
        wait_for(lambda: not process.exists(), "the limit to end the session once it is idle", PATIENCE)


def test_an_older_transaction_outlives_an_empty_partition_that_is_made_and_then_attached(new_lab):
    schema = """CREATE TABLE readings (day int PRIMARY KEY) PARTITION BY LIST (day);
        CREATE TABLE day1 PARTITION OF readings FOR VALUES IN (1); INSERT INTO readings VALUES (1)"""
    _, h, mirror = start(new_lab, schema)
    with closing(mirror.connect()) as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        # This way takes a weaker lock on the parent than PARTITION OF does.
        h.primary.sql("CREATE TABLE day2 (LIKE readings INCLUDING DEFAULTS INCLUDING CONSTRAINTS)")
        h.primary.sql("ALTER TABLE readings ATTACH PARTITION day2 FOR VALUES IN (2)")
        attached = "SELECT relispartition FROM pg_class WHERE relname = 'day2'"
        wait_for(lambda: within(1, lambda: mirror.sql(attached) == [(True,)]), "the partition", PATIENCE)
        try:
            answer = report.execute("SELECT count(*) FROM readings").fetchone()[0]
        except psycopg.OperationalError as error:
            answer = str(error)
    if "row versions" in str(answer):
        missed("a catalog was pruned")
    promise(answer == 1, f"the report got: {answer}")
