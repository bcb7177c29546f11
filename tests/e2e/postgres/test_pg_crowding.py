"""Readers that stand in replay's way, or take the room that it needs."""

import contextlib
import ctypes
import os
import signal
import threading

import psycopg
import pytest
from plant_tools import PATIENCE, Writer, assert_mirrored, wait_for_answer
from psycopg.conninfo import conninfo_to_dict

from lab import wait_for


def with_spare_databases(h):
    for n in range(3):
        h.primary.sql(f"CREATE DATABASE spare{n}")


def drop_databases(h):
    """From PostgreSQL 15 on, replay of each waits until every process has closed its files."""
    for n in range(3):
        h.primary.sql(f"DROP DATABASE spare{n}")
    return h.primary.lsn()


def stop_reading(mirror, watcher, **login):
    """A session that is stuck in the middle of a row, which is larger than any socket."""
    session = mirror.connect(**login)
    session.pgconn.send_query(b"SELECT repeat('x', 30000000) FROM generate_series(1, 10)")
    stuck = "SELECT wait_event = 'ClientWrite' FROM pg_stat_activity WHERE pid = %s"
    wait_for(lambda: watcher.execute(stuck, [session.info.backend_pid]).fetchone()[0], "a full socket")
    return session


def started(session):
    return session.execute("SELECT pg_postmaster_start_time()").fetchone()[0]


@pytest.mark.timed
def test_clients_that_stop_reading_do_not_hold_up_a_live_mirror(start_lab):
    h = start_lab(with_spare_databases).historian
    mirror = h.mirrors[0]
    with Writer(h), mirror.connect() as bystander, contextlib.ExitStack() as deaf:
        for database in ("postgres", "postgres", "postgres", "template1", "spare0"):
            deaf.callback(stop_reading(mirror, bystander, dbname=database).close)
        mirror.wait_for_lsn(drop_databases(h), timeout=5)
        assert bystander.execute("SELECT 1").fetchone() == (1,)
    assert_mirrored(h)


@pytest.mark.timed
def test_a_client_that_never_logs_in_does_not_hold_up_a_live_mirror(start_lab):
    h = start_lab(with_spare_databases).historian
    mirror = h.mirrors[0]
    with mirror.connect() as bystander:
        # It stops where the server asks for the password.
        login = psycopg.pq.PGconn.connect_start(mirror.dsn.encode())
        authenticating = f"reader postgres {conninfo_to_dict(mirror.dsn)['host']}"

        def asked():
            titles = mirror.titles().values()
            if any(authenticating in title and "authentication" in title for title in titles):
                return True
            login.connect_poll()

        wait_for(asked, "the login to begin")
        mirror.wait_for_lsn(drop_databases(h), timeout=5)
        assert bystander.execute("SELECT 1").fetchone() == (1,)
        login.finish()


def test_a_session_that_heeds_no_signal_costs_a_restart_and_no_more(start_lab):
    h = start_lab(with_spare_databases).historian
    mirror = h.mirrors[0]
    with contextlib.closing(mirror.connect(dbname="spare2")) as session:
        os.kill(session.info.backend_pid, signal.SIGSTOP)
        mirror.wait_for_lsn(drop_databases(h), timeout=20)
    assert_mirrored(h)


def test_so_does_one_that_a_debugger_holds(start_lab):
    h = start_lab(with_spare_databases).historian
    mirror = h.mirrors[0]
    with contextlib.closing(mirror.connect(dbname="spare2")) as session:
        pid = session.info.backend_pid
        attach = 16  # PTRACE_ATTACH
        if ctypes.CDLL(None).ptrace(attach, pid, None, None) != 0:
            pytest.skip("this machine allows no debugger")

        def reap():  # Its parent hears of its end only after we have.
            while os.WIFSTOPPED(os.waitpid(pid, 0)[1]):
                pass

        threading.Thread(target=reap, daemon=True).start()
        mirror.wait_for_lsn(drop_databases(h), timeout=20)
    assert "restarting the standby" in mirror.log()
    assert_mirrored(h)


@pytest.mark.three_versions
def test_an_audit_mirror_names_the_client_that_stopped_reading(start_lab):
    h = start_lab(with_spare_databases, mirrors=0, audit_mirrors=1).historian
    mirror = h.mirrors[0]
    if int(h.primary.value("SHOW server_version_num")) < 150000:
        pytest.skip("replay of DROP DATABASE waits for no such client")
    with mirror.connect() as auditor, mirror.connect() as watcher:
        auditor.execute("BEGIN; SELECT FROM ticks")
        # In a database that stays, since the readers of a dropped one are disconnected ahead of replay.
        with contextlib.closing(stop_reading(mirror, watcher, dbname="template1")) as deaf:
            drop_databases(h)
            named = f"in process {deaf.info.backend_pid}"
            wait_for(lambda: named in str(mirror.status()["warnings"]), "a warning", 20)
        h.sync(PATIENCE)
        auditor.execute("COMMIT")


def test_one_that_stopped_reading_in_a_dropped_database_is_disconnected_and_the_audit_goes_on(start_lab):
    h = start_lab(with_spare_databases, mirrors=0, audit_mirrors=1).historian
    mirror = h.mirrors[0]
    with mirror.connect() as auditor, mirror.connect() as watcher:
        auditor.execute("BEGIN; SELECT FROM ticks")
        with contextlib.closing(stop_reading(mirror, watcher, dbname="spare2")) as deaf:
            mirror.wait_for_lsn(drop_databases(h), timeout=PATIENCE)
            sessions = "SELECT FROM pg_stat_activity WHERE pid = %s"
            assert watcher.execute(sessions, [deaf.info.backend_pid]).rowcount == 0
        auditor.execute("SELECT FROM ticks; COMMIT")


def add_partitions(h):
    h.primary.sql("CREATE TABLE days (day int) PARTITION BY LIST (day)")
    h.primary.sql(
        """DO $$ BEGIN FOR n IN 1..4000 LOOP
            EXECUTE format('CREATE TABLE day%s PARTITION OF days FOR VALUES IN (%1$s)', n);
            IF n % 1000 = 0 THEN COMMIT; END IF;  -- The plant's own table of locks has no room for all.
        END LOOP; END $$"""
    )


def lock_all_days(mirror, sessions, count):
    """Leaves `count` transactions open, and returns how many of them failed."""
    failed = 0
    for _ in range(count):
        try:
            session = sessions.enter_context(contextlib.closing(mirror.connect()))
            session.execute("BEGIN; LOCK days IN ACCESS SHARE MODE")
        except psycopg.OperationalError:
            failed += 1
    return failed


def take_many_locks(h):
    h.primary.sql(
        "DO $$ BEGIN FOR n IN 1..1000 LOOP EXECUTE format('CREATE TABLE new%s (n int)', n); END LOOP; END $$"
    )


def test_the_table_of_locks_is_sized_from_the_plant(start_lab):
    config = {"mirror": {"postgres.max_connections": 70}}
    # A vacuum of the catalogs would rightly cancel the readers, for another reason than their locks.
    settings = {"max_connections": 40, "autovacuum": "off"}
    h = start_lab(add_partitions, config=config, primary_settings=settings).historian
    mirror = h.mirrors[0]
    with mirror.connect() as bystander, contextlib.ExitStack() as sessions:
        assert lock_all_days(mirror, sessions, 64) == 0
        take_many_locks(h)
        h.sync(PATIENCE)
        held = "SELECT count(*) FROM pg_locks WHERE relation = 'days'::regclass"
        assert bystander.execute(held).fetchone() == (64,)


@pytest.mark.parametrize("role", ["mirrors", "audit_mirrors"])
def test_a_reader_that_fills_the_table_of_locks_goes_before_replay_fails(start_lab, role):
    h = start_lab(**{"mirrors": 0, role: 1}).historian
    mirror = h.mirrors[0]
    with Writer(h), mirror.connect() as bystander, contextlib.closing(mirror.connect()) as hoarder:
        start = started(bystander)
        with pytest.raises(psycopg.OperationalError):
            hoarder.execute("SELECT count(pg_advisory_lock(n)) FROM generate_series(1, 5000000) n")
        take_many_locks(h)
        h.sync(PATIENCE)
        assert started(bystander) == start
        wait_for(lambda: "table of locks" in str(mirror.status()["warnings"]), "a warning")
    assert_mirrored(h)


@pytest.mark.three_versions
def test_there_is_room_for_all_the_plants_replication_origins(create_lab):
    lab = create_lab()
    h = lab.historian
    recent = int(h.primary.value("SHOW server_version_num")) >= 180000
    h.primary.configure({"max_active_replication_origins" if recent else "max_replication_slots": 3000})
    h.primary.restart()
    lab.start()
    lab.wait_until_ready()
    with h.mirrors[0].connect() as bystander:
        h.primary.sql(
            """SELECT pg_replication_origin_create('o' || n), pg_replication_origin_advance('o' || n, '1/0')
            FROM generate_series(1, 3000) n"""
        )
        h.sync(20)
        assert bystander.execute("SELECT count(*) FROM pg_replication_origin").fetchone() == (3000,)


@pytest.mark.three_versions
def test_a_standby_that_runs_out_of_room_says_so_and_gets_more(start_lab):
    h = start_lab().historian
    mirror = h.mirrors[0]
    recent = int(h.primary.value("SHOW server_version_num")) >= 180000
    # The standby was sized before this, and the sender says nothing until the origins are made.
    h.sender.stop()
    h.primary.configure({"max_active_replication_origins" if recent else "max_replication_slots": 1500})
    h.primary.restart()
    h.primary.sql(
        """SELECT pg_replication_origin_create('o' || n), pg_replication_origin_advance('o' || n, '1/0')
        FROM generate_series(1, 1500) n"""
    )
    h.sender.start()
    wait_for_answer(mirror, "SELECT count(*) FROM pg_replication_origin", 1500)
    assert "replay ran out of room for replication origins" in mirror.log()
    assert "repair its disk" not in mirror.log()
