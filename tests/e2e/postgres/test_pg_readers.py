"""What readers can and cannot do on a mirror."""

import contextlib
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from plant_tools import PATIENCE, Writer, answer, assert_mirrored, wait_for_answer, write_and_sync
from psycopg.conninfo import conninfo_to_dict

from lab import wait_for

RUN_AS_SUPERUSER = """
CREATE FUNCTION run(sql text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'
"""


def test_a_reader_cannot_write(start_lab):
    h = start_lab(lambda h: h.primary.sql("GRANT ALL ON ticks, ticks_id_seq TO reader")).historian
    mirror = h.mirrors[0]
    with Writer(h):
        for statement in (
            "INSERT INTO ticks DEFAULT VALUES",
            "DELETE FROM ticks",
            "TRUNCATE ticks",
            "CREATE TEMPORARY TABLE t (n int)",
            "SELECT nextval('ticks_id_seq')",
            "SELECT FROM ticks FOR UPDATE",
            "SELECT lo_create(0)",
            "NOTIFY plant",
            "BEGIN READ WRITE",
            "SET transaction_read_only = off",
            "SET ROLE postgres",
            "ALTER SYSTEM SET work_mem = '1GB'",
            "CHECKPOINT",
            "COPY ticks TO PROGRAM 'true'",
            "SELECT pg_promote()",
            "SELECT pg_wal_replay_pause()",
            "SELECT pg_create_physical_replication_slot('mine')",
            "SELECT pg_read_file('PG_VERSION')",
            "SELECT FROM pg_authid",
        ):
            with pytest.raises(psycopg.DatabaseError) as refused:
                mirror.sql(statement)
            assert not isinstance(refused.value, psycopg.errors.SyntaxError) and refused.value.sqlstate

        for dsn in (h.primary.dsn, h.primary.sender_dsn):
            login = conninfo_to_dict(dsn)
            for replication in ("false", "true"):
                with pytest.raises(psycopg.OperationalError, match="pg_hba.conf"):
                    mirror.connect(user=login["user"], password=login["password"], replication=replication)
    assert_mirrored(h)


def test_a_reader_that_is_made_a_superuser_gains_nothing(start_lab):
    h = start_lab(lambda h: h.primary.sql("CREATE USER bob PASSWORD 'b' IN ROLE pgdiode_readers")).historian
    mirror = h.mirrors[0]
    try_until_it_works = """DO $$ BEGIN LOOP
        BEGIN PERFORM pg_read_file('PG_VERSION'); RETURN; EXCEPTION WHEN insufficient_privilege THEN END;
        COMMIT;
    END LOOP; END $$"""
    with Writer(h), ThreadPoolExecutor() as pool, mirror.connect(user="bob", password="b") as bystander:
        with mirror.connect() as session:
            attempt = pool.submit(session.execute, try_until_it_works)
            h.primary.sql("ALTER ROLE reader SUPERUSER")
            assert isinstance(attempt.exception(PATIENCE), psycopg.OperationalError)
        wait_for(lambda: "reader is a superuser" in str(mirror.status()["warnings"]), "a warning")
        assert not mirror.answers()
        assert bystander.execute("SELECT pg_is_in_recovery()").fetchone() == (True,)

        mirror.kill()
        mirror.start()
        wait_for_answer(mirror, "SELECT true", True, user="bob", password="b")
        assert not mirror.answers()
        h.primary.sql("ALTER ROLE reader NOSUPERUSER")
    assert_mirrored(h)


def test_a_superusers_function_that_runs_any_sql_writes_nothing(start_lab):
    def prepare(h):
        h.primary.sql(RUN_AS_SUPERUSER)
        h.primary.sql("CREATE EXTENSION dblink; SELECT lo_from_bytea(4242, 'spoilt')")

    h = start_lab(prepare).historian
    mirror = h.mirrors[0]
    write_and_sync(h)
    pgdata = next((mirror.home / "data").glob("*/pgdata"))
    table = pgdata / mirror.value("SELECT pg_relation_filepath('ticks')")
    private = f"host=/proc/self/cwd/pgdiode port={conninfo_to_dict(mirror.dsn)['port']} user=postgres"
    with Writer(h):
        for statement in (
            f"COPY (SELECT 'spoilt') TO '{table}'",
            f"COPY (SELECT 'spoilt') TO '{mirror.home}/data/new'",
            "SELECT lo_export(4242, 'pg_hba.conf')",
            f"COPY (SELECT 'spoilt') TO PROGRAM 'cat > {table}'",
            f"SELECT dblink_exec('{private}', 'ALTER SYSTEM SET cluster_name = spoilt')",
            "SELECT pg_promote()",
            "DELETE FROM ticks",
        ):
            wait_for_answer(mirror, "SELECT true", True)
            with mirror.connect() as session, pytest.raises(psycopg.DatabaseError):
                session.execute("SELECT run(%s)", [statement])
            h.sync(PATIENCE)
    assert_mirrored(h)
    assert not (mirror.data_dir / "new").exists()
    for path in (table, pgdata / "pg_hba.conf", pgdata / "postgresql.auto.conf"):
        assert b"spoilt" not in path.read_bytes()


def test_a_superusers_function_cannot_read_the_key_file(start_lab):
    h = start_lab(lambda h: h.primary.sql(RUN_AS_SUPERUSER)).historian
    mirror = h.mirrors[0]
    key = mirror.home / mirror.config()["key_file"]
    hidden = not key.is_relative_to("/dev/shm")
    mirror.sql("SELECT run($$SELECT pg_read_file('PG_VERSION')$$)")
    refusal = pytest.raises(psycopg.DatabaseError, match="could not open file .*Permission denied")
    with refusal if hidden else contextlib.nullcontext():
        mirror.sql(f"SELECT run($$SELECT pg_read_file('{key}')$$)")


def test_a_superusers_function_cannot_read_another_servers_shared_memory(start_lab):
    h = start_lab(lambda h: h.primary.sql(RUN_AS_SUPERUSER)).historian
    with tempfile.NamedTemporaryFile(dir="/dev/shm", prefix="PostgreSQL.") as memory:
        os.chmod(memory.name, 0o644)
        for path in (memory.name, f"/proc/self/root/dev/..{memory.name}"):
            with pytest.raises(psycopg.DatabaseError, match="could not open file .*Permission denied"):
                h.mirrors[0].sql(f"SELECT run($$SELECT pg_read_binary_file('{path}')$$)")


def test_paused_replay_is_named_and_resumed(start_lab):
    h = start_lab(lambda h: h.primary.sql(RUN_AS_SUPERUSER)).historian
    mirror = h.mirrors[0]
    with Writer(h):
        mirror.sql("SELECT run('SELECT pg_wal_replay_pause()')")
        assert "paused" in mirror.wait_for_state("halted")["reason"]
    assert_mirrored(h)


@pytest.mark.timed
def test_a_frozen_mirror_does_not_go_on_saying_live(start_lab):
    h = start_lab().historian
    mirror = h.mirrors[0]
    with Writer(h), mirror.connect() as session:

        def state():
            return session.execute("SHOW pgdiode.state").fetchone()[0]

        for _ in range(2):
            h.sync(PATIENCE)
            wait_for(lambda: state() == "live", "the mirror to be live")
            mirror.pause(children=False)
            frozen = time.monotonic()
            # Nobody reads the standby's log now, and these errors are more than its pipe holds.
            for _ in range(40):
                with contextlib.suppress(psycopg.DataError):
                    session.execute("SELECT repeat('x', 4000)::int")
            wait_for(lambda: state() == "stale", "the mirror to be stale")
            assert mirror.value("SHOW pgdiode.state") == "stale"
            # One that has just thawed may have called the plant silent before it froze again.
            wait_for(lambda: "pgdiode" in mirror.value("SHOW pgdiode.reason"), "a new session to say why")
            assert time.monotonic() - frozen < 3
            mirror.resume()
    assert_mirrored(h)


CONFLICTS = {
    "snapshot": ["DELETE FROM parts WHERE n % 2 = 0", "VACUUM parts"],
    "frozen_inserts": ["INSERT INTO parts SELECT generate_series(1, 1000)", "VACUUM FREEZE parts"],
    "lock": ["DROP TABLE high"],
}


@pytest.mark.timed
def test_replay_wins_on_a_live_mirror_and_queries_on_an_audit_mirror(start_lab):
    def prepare(h):
        h.primary.sql(
            """CREATE TABLE parts (n int) PARTITION BY RANGE (n);
            CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (5000);
            CREATE TABLE high PARTITION OF parts DEFAULT;
            INSERT INTO parts SELECT generate_series(1, 10000)"""
        )

    h = start_lab(prepare, audit_mirrors=1, primary_settings={"autovacuum": "off"}).historian
    live, audit = h.mirrors
    count = "SELECT count(*) FROM parts"
    with Writer(h) as writer:
        for kind, statements in CONFLICTS.items():
            h.sync(PATIENCE)
            with live.connect() as hurried, audit.connect() as auditor:
                for session in (hurried, auditor):
                    session.execute("SET statement_timeout = 0; BEGIN ISOLATION LEVEL REPEATABLE READ")
                    before = session.execute(count).fetchone()
                for statement in statements:
                    h.primary.wait_for_snapshots()  # Or a vacuum may find nothing to do.
                    h.primary.sql(statement)
                writer.goes_on(2)
                lsn, written = h.primary.lsn(), time.monotonic()

                live.wait_for_lsn(lsn)
                assert time.monotonic() - written < 3, kind
                with pytest.raises(psycopg.OperationalError, match="conflict with recovery|closed"):
                    hurried.execute(count)

                audit.wait_for_state("catching_up")
                assert not audit.has_replayed(lsn), kind
                assert auditor.execute(count).fetchone() == before
                assert answer(audit, "SHOW pgdiode.state") != "halted"
    assert_mirrored(h)
