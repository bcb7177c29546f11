"""A mirror that stopped cleanly resumes where it was, and any other replays from the plant's checkpoint."""

import contextlib
import os
import re
import signal
import subprocess

import psycopg
import pytest
from files_tools import as_superuser, builds, file_of, kill, overwrite, pgdata, settle
from kits.damage import set_full_page_writes
from plant_tools import PATIENCE, answer, assert_mirrored, wait_for_answer
from steps import ended, filler, lsn_number, missed, replayed

from lab import soak_restarts, wait_for
from lab.daemon import end, identify

STATE = """SELECT (SELECT array_agg(n ORDER BY n) FROM t), pg_snapshot_xmin(pg_current_snapshot())::text,
    (SELECT max(pg_xact_commit_timestamp(xmin)) FROM t)"""
PAUSE_AFTER = """DO $$ BEGIN
    PERFORM pg_wal_replay_resume();
    WHILE pg_last_wal_replay_lsn() <= {} LOOP END LOOP;
    PERFORM pg_wal_replay_pause();
    WHILE pg_get_wal_replay_pause_state() = 'pause requested' LOOP PERFORM pg_sleep(0.001); END LOOP;
END $$"""


@pytest.fixture
def lab(start_lab):
    return start_lab(
        initdb_args=soak_restarts.INITDB_ARGS,
        primary_settings={**soak_restarts.PRIMARY_SETTINGS, "checkpoint_timeout": "1h"},
    )


def stand_ins(mirror):
    return [lsn_number(lsn) for lsn in re.findall("resumes at the stand-in checkpoint (.*)", mirror.log())]


def move_on(historian):
    """Far enough for a stand-in to be worth using."""
    filler(historian, 3)
    historian.sync()


def start(mirror):
    mirror.start()
    mirror.wait_for_state("live", timeout=PATIENCE)


@pytest.mark.every_version
def test_open_transactions_and_their_locks_outlast_a_stop_and_a_kill(lab):
    h = lab.historian
    primary, mirror = h.primary, h.mirrors[0]
    primary.sql("CREATE TABLE t AS SELECT 0 n; CREATE TABLE locked (); CREATE TABLE prepared ()")
    primary.sql("BEGIN; SELECT FROM t FOR SHARE; SAVEPOINT multixact; UPDATE t SET n = 1; COMMIT")
    primary.sql("BEGIN; SAVEPOINT s; LOCK prepared; INSERT INTO t VALUES (2); PREPARE TRANSACTION 'p'")
    with primary.connect() as long:
        long.execute("BEGIN; LOCK locked")
        for n in range(3, 103):
            long.execute(f"SAVEPOINT s; INSERT INTO t VALUES ({n})")
        move_on(h)
        for stop in (mirror.stop, mirror.kill_alone):
            reached = replayed(mirror)
            stop()
            start(mirror)
            assert stand_ins(mirror)[-1] >= reached
            assert mirror.sql(STATE) == primary.sql(STATE)
            for table in ("locked", "prepared"):
                with pytest.raises(psycopg.errors.LockNotAvailable):
                    mirror.sql(f"BEGIN; LOCK {table} IN ACCESS SHARE MODE NOWAIT")
        long.execute("COMMIT")
    primary.restart()  # The standby now relies on its own list of prepared transactions.
    h.sync()
    assert mirror.value("SELECT count(*) FROM t") == 101
    primary.sql("COMMIT PREPARED 'p'")
    assert_mirrored(h)
    assert len(stand_ins(mirror)) == 2 and builds(mirror) == 1


@pytest.mark.three_versions
def test_overflowed_subtransactions_outlast_a_stop_after_a_restart_of_the_plant(lab):
    h = lab.historian
    primary, mirror = h.primary, h.mirrors[0]
    primary.restart()
    primary.sql("CREATE TABLE t (n int)")
    with primary.connect() as long:
        long.execute("BEGIN;" + "SAVEPOINT s; INSERT INTO t VALUES (0);" * 100)
        # Each row has a reader look in pg_subtrans, of which they fill over two pages.
        primary.sql(
            """DO $$ BEGIN FOR n IN 1..5000 LOOP
                SET LOCAL synchronous_commit = off; INSERT INTO t VALUES (n); COMMIT;
            END LOOP; END $$"""
        )
        move_on(h)
        mirror.stop()
        start(mirror)
        assert len(stand_ins(mirror)) == 1
        assert mirror.sql(STATE) == primary.sql(STATE)


@pytest.mark.three_versions
def test_a_mirror_resumes_just_before_a_run_of_index_inserts(lab):
    h = lab.historian
    primary, mirror = h.primary, h.mirrors[0]
    primary.sql("CREATE TABLE t (n int, begins pg_lsn); CREATE INDEX ON t (n); CREATE INDEX ON t (n)")
    move_on(h)
    as_superuser(h, mirror, PAUSE_AFTER.format("'0/0'"))
    primary.sql("INSERT INTO t SELECT n, pg_current_wal_insert_lsn() FROM generate_series(1, 100000) n")
    rows = [lsn_number(lsn) for (lsn,) in primary.sql("SELECT begins::text FROM t ORDER BY n")]
    position = rows[1]
    while position in rows:  # Otherwise the table has a row that its indexes lack.
        as_superuser(h, mirror, PAUSE_AFTER.format(f"'0/0'::pg_lsn + {position}"))
        position = replayed(mirror)
    if position > rows[-1]:
        pytest.skip("replay paused within no row")
    mirror.stop()
    start(mirror)
    assert_mirrored(h)
    if "CONTEXT:  WAL redo at" in mirror.log().rpartition("recovery has paused")[2].partition("stopping")[0]:
        missed("replay paused inside a record, as it looked ahead into the next segment")
    assert len(stand_ins(mirror)) == 1


def test_a_page_that_is_torn_or_old_is_written_again_from_the_plants_checkpoint(lab):
    h = lab.historian
    primary, mirror = h.primary, h.mirrors[0]
    primary.sql("CREATE TABLE t AS SELECT 0 n")
    settle(h)
    file = file_of(h, mirror, "t")
    old = file.read_bytes()
    primary.sql("INSERT INTO t VALUES (1)")  # Only this record has the page's image.
    move_on(h)
    mirror.stop()
    start(mirror)
    primary.sql("INSERT INTO t VALUES (2)")
    h.sync()

    end(mirror.processes()[::-1])
    overwrite(file, 4096, old[4096:])
    start(mirror)
    assert mirror.value("SELECT sum(n) FROM t") == 3

    mirror.stop()
    assert (pgdata(mirror) / "pg_wal/pgdiode.stand-in").exists()
    overwrite(file, 0, old)
    start(mirror)
    assert mirror.value("SELECT sum(n) FROM t") == 3
    assert len(stand_ins(mirror)) == 1

    mirror.stop()
    start(mirror)
    overwrite(file, 0, old)
    with contextlib.suppress(psycopg.Error):
        assert mirror.value("SELECT sum(n) FROM t") == 3
    wait_for_answer(mirror, "SELECT sum(n) FROM t", 3)
    assert len(stand_ins(mirror)) == 2 and builds(mirror) == 1


def test_the_check_beside_replay_finds_an_old_page_before_any_reader(start_lab):
    h = start_lab(initdb_args=soak_restarts.INITDB_ARGS, checksums=False).historian
    primary, mirror = h.primary, h.mirrors[0]
    primary.sql("CREATE TABLE t AS SELECT 0 n")
    settle(h)
    file = file_of(h, mirror, "t")
    old = file.read_bytes()
    primary.sql("INSERT INTO t VALUES (1)")
    settle(h)
    mirror.stop()  # That saves its page map. With an older one, it would check before replay.
    start(mirror)
    primary.vacuum("t")  # Its record has no image, and would give the old page the right LSN.
    filler(h, 20)
    h.sync()
    end(mirror.processes()[::-1])
    overwrite(file, 0, old)
    before = len(mirror.log())
    mirror.start()
    assert wait_for(lambda: answer(mirror, "SELECT count(*) FROM t"), "an answer", PATIENCE) == 2
    log = mirror.log()[before:]
    assert log.index("starting PostgreSQL") < log.index(f"{file.parent.name}/{file.name}")


def test_replay_without_page_images_does_not_build_on_an_old_page(lab):
    h = lab.historian
    primary, mirror = h.primary, h.mirrors[0]
    primary.sql("CREATE TABLE t AS SELECT 0 n")
    settle(h)
    file = file_of(h, mirror, "t")
    old = file.read_bytes()
    primary.sql("INSERT INTO t VALUES (1)")
    settle(h)
    set_full_page_writes(h, "off")
    primary.sql("DELETE FROM t WHERE n = 0")  # It fits the old page too, and would give it the right LSN.
    primary.sql("ALTER SYSTEM SET full_page_writes = on")  # The sender waits for that.
    primary.sql("SELECT pg_reload_conf()")
    filler(h, 100)
    h.sync()
    end(mirror.processes()[::-1])
    overwrite(file, 0, old)
    mirror.start()
    rows = "SELECT count(*) || ' rows' FROM t"
    assert wait_for(lambda: answer(mirror, rows), "an answer", PATIENCE) == "1 rows"


@pytest.mark.skipif(os.geteuid() != 0, reason="strace needs root to attach")
def test_a_killed_mirrors_standby_syncs_its_files_before_it_completes_its_stand_in(lab, tmp_path):
    h = lab.historian
    mirror, trace = h.mirrors[0], tmp_path / "trace"
    h.primary.sql("CREATE TABLE t AS SELECT 0 n")
    settle(h)
    table = file_of(h, mirror, "t")
    command = ["strace", "-y", "-o", trace, "-p", str(mirror.process_titled("checkpointer").pid)]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as strace:
        try:
            assert b"attached" in strace.stderr.readline()
            h.primary.sql("INSERT INTO t VALUES (1)")
            move_on(h)
            mirror.kill_alone()
            strace.wait(PATIENCE)
        finally:
            strace.kill()
    calls = re.findall(r"^\w*(write|sync)\w*\(\d+<(.*?)>", trace.read_text(), re.MULTILINE)
    completed = max(at for at, (_, path) in enumerate(calls) if "pgdiode.stand-in" in path)
    for file in (f"/{table.name}", "pg_xact/0000", "pg_commit_ts/0000"):
        touches = [(at, call) for at, (call, path) in enumerate(calls) if path.endswith(file)]
        assert touches[-1][1] == "sync" and touches[-1][0] < completed


def test_a_killed_mirrors_sessions_end_and_it_resumes_while_the_plant_is_silent(lab):
    h = lab.historian
    mirror = h.mirrors[0]
    h.primary.restart()  # So the plant's checkpoint is that of a shutdown.
    h.primary.sql("CREATE TABLE t AS SELECT 7 n")
    move_on(h)
    h.primary.sql("SELECT pg_switch_wal()")  # So the last record is seldom a commit.
    h.sync()
    h.sender.kill()
    last_commit = mirror.value("SELECT pg_last_xact_replay_timestamp()")
    with mirror.connect() as session:
        mirror.kill_alone()
        wait_for(lambda: ended(session), "the session to end")
    mirror.start()
    wait_for_answer(mirror, "SELECT n FROM t", 7)
    assert mirror.value("SELECT pg_last_xact_replay_timestamp()") >= last_commit
    assert len(stand_ins(mirror)) == 1


@pytest.mark.long
def test_a_killed_mirrors_standby_gives_up_a_shutdown_that_hangs(lab):
    mirror = lab.historian.mirrors[0]
    standby = mirror.processes()[1:]
    mirror.process_titled("checkpointer").send_signal(signal.SIGSTOP)
    mirror.kill_alone()
    wait_for(
        lambda: not any(p.is_running() and identify(p.pid) for p in standby), "the standby to end", PATIENCE
    )


@pytest.mark.every_version
def test_a_start_from_a_checkpoint_opens_though_subtransactions_have_overflowed(lab):
    h = lab.historian
    primary, mirror = h.primary, h.mirrors[0]
    primary.sql("CREATE TABLE t AS SELECT 0 n; CREATE TABLE locked ()")
    with primary.connect() as kept, primary.connect() as undone:
        kept.execute("BEGIN; LOCK locked")
        undone.execute("BEGIN")
        for first in (1, 201):
            for n in range(first, first + 100):
                kept.execute(f"SAVEPOINT s; INSERT INTO t VALUES ({n})")
                undone.execute(f"SAVEPOINT s; INSERT INTO t VALUES (-{n})")
            kept.execute("ROLLBACK TO s")
            primary.sql("INSERT INTO t VALUES (1000)")
            settle(h)
            kill(mirror)
            start(mirror)
            assert mirror.sql(STATE) == primary.sql(STATE)
            with pytest.raises(psycopg.errors.LockNotAvailable):
                mirror.sql("BEGIN; LOCK locked IN ACCESS SHARE MODE NOWAIT")
        with mirror.connect() as report:
            report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            rows = report.execute("SELECT count(*) FROM t").fetchone()
            undone.execute("ROLLBACK")
            kept.execute("COMMIT")
            h.sync()
            assert report.execute("SELECT count(*) FROM t").fetchone() == rows == (3,)
    assert mirror.sql("TABLE t ORDER BY n") == primary.sql("TABLE t ORDER BY n")
    assert not stand_ins(mirror)
