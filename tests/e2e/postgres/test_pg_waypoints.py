"""After a crash a mirror resumes at its last waypoint, unless it has any doubt about that."""

import contextlib
import os
import random
import re
import signal
import struct
from pathlib import Path

import psutil
import psycopg
import pytest
from files_tools import (
    DAMAGE,
    PAGE,
    as_superuser,
    builds,
    file_of,
    flip,
    kill,
    make_visible,
    overwrite,
    pgdata,
    repairs,
    settle,
)
from kits.waypoints import (
    OFTEN,
    RESUMED,
    assert_no_start_has_failed,
    cut_power,
    pass_waypoint,
    start_and_resume,
    suspend_when_idle,
    waypoint_of,
)
from plant_tools import PATIENCE, assert_mirrored, wait_for_answer
from steps import filler, lsn_number

from lab import compare, soak_restarts, wait_for
from lab.disk import BadDisk
from lab.power import VolatileDisk

FROM_CHECKPOINT = "from the plant's checkpoint"
STATE = """SELECT (SELECT array_agg(n ORDER BY n) FROM t), pg_snapshot_xmin(pg_current_snapshot())::text,
    (SELECT max(pg_xact_commit_timestamp(xmin)) FROM t)"""


@pytest.fixture
def start(start_lab):
    return lambda **options: start_lab(
        initdb_args=soak_restarts.INITDB_ARGS,
        primary_settings={**soak_restarts.PRIMARY_SETTINGS, "checkpoint_timeout": "1h", "autovacuum": "off"},
        config={"mirror": OFTEN},
        **options,
    ).historian


@contextlib.contextmanager
def volatile(mirror):
    mirror.stop()
    with VolatileDisk.of(mirror) as disk:
        start_and_resume(mirror)
        yield disk


def position_in_control_file(h, mirror, name):
    report = mirror.site.run([h.primary.bin_dir / "pg_controldata", pgdata(mirror).resolve()]).stdout
    return lsn_number(report.partition(f"{name} location:")[2].split()[0])


@pytest.mark.every_version
def test_open_transactions_and_their_locks_outlast_power_cuts(start):
    h = start()
    primary, mirror = h.primary, h.mirrors[0]
    with volatile(mirror) as disk, primary.connect() as long:
        primary.sql("CREATE TABLE t AS SELECT 0 n; CREATE TABLE locked (); CREATE TABLE prepared ()")
        primary.sql("BEGIN; SELECT FROM t FOR SHARE; SAVEPOINT multixact; UPDATE t SET n = 1; COMMIT")
        primary.sql("BEGIN; SAVEPOINT s; LOCK prepared; INSERT INTO t VALUES (2); PREPARE TRANSACTION 'p'")
        long.execute("BEGIN; LOCK locked")
        for n in range(3, 103):
            long.execute(f"SAVEPOINT s; INSERT INTO t VALUES ({n})")
        pass_waypoint(h, mirror)
        for seed in (1, 2):
            primary.sql("INSERT INTO t VALUES (-1)")
            h.sync()
            assert cut_power(disk, mirror, seed)
            assert mirror.sql(STATE) == primary.sql(STATE)
            for table in ("locked", "prepared"):
                with pytest.raises(psycopg.errors.LockNotAvailable):
                    mirror.sql(f"BEGIN; LOCK {table} IN ACCESS SHARE MODE NOWAIT")
        long.execute("COMMIT")
        primary.sql("COMMIT PREPARED 'p'")
        assert_mirrored(h)
    assert FROM_CHECKPOINT not in mirror.log() and builds(mirror) == 1


def test_a_hot_page_is_not_written_and_no_reader_gets_it_as_the_disk_has_it(start):
    """The checkpointer is held up until a page has changed again after the draft."""
    h = start()
    primary, mirror = h.primary, h.mirrors[0]
    primary.sql("CREATE TABLE t AS SELECT 0 n")
    primary.vacuum("t")
    settle(h)
    pass_waypoint(h, mirror)
    table = file_of(h, mirror, "t")
    old, checkpointer = table.read_bytes(), mirror.process_titled("checkpointer")
    with primary.connect() as unfinished:
        for _ in range(20):  # A draft from before the insert would have the page written.
            before = waypoint_of(mirror)
            suspend_when_idle(checkpointer)
            primary.sql("INSERT INTO t VALUES (1)")
            inserted = lsn_number(primary.lsn())
            filler(h, 3)
            unfinished.execute("BEGIN; INSERT INTO t VALUES (2)")
            changed = lsn_number(unfinished.execute("SELECT pg_switch_wal()::text").fetchone()[0])
            mirror.wait_for_lsn(f"0/{changed:X}")
            checkpointer.resume()
            wait_for(lambda: waypoint_of(mirror) != before, "the next waypoint", PATIENCE)
            if waypoint_of(mirror).position > inserted:
                break
            unfinished.execute("ROLLBACK")
        kill(mirror)
        assert position_in_control_file(h, mirror, "Minimum recovery ending") >= waypoint_of(mirror).logged_to
        assert struct.unpack_from("II", table.read_bytes())[1] < inserted
        overwrite(table, 0, old)
        assert start_and_resume(mirror)
        assert mirror.sql("SELECT count(*) FROM t") == primary.sql("SELECT count(*) FROM t")
    assert FROM_CHECKPOINT not in mirror.log()


def test_a_waypoint_waits_for_hot_maps_and_pg_control_and_outlasts_a_save_of_the_page_map(start):
    h = start(checksums=False)
    primary, mirror = h.primary, h.mirrors[0]
    primary.sql("CREATE TABLE t AS SELECT 0 n; CREATE TABLE cold AS SELECT 0 n")
    make_visible(h, "t")
    settle(h)
    pass_waypoint(h, mirror)
    checkpointer, the_map = mirror.process_titled("checkpointer"), Path(f"{file_of(h, mirror, 't')}_vm")
    with primary.connect() as unfinished:
        suspend_when_idle(checkpointer)
        before = waypoint_of(mirror)
        primary.sql("INSERT INTO t VALUES (1)")
        filler(h, 3)
        drafted = lsn_number(primary.lsn())
        make_visible(h, "t")
        # This commit advances minRecoveryPoint, so that writing pg_xact has no more cause to.
        primary.sql("CREATE TABLE dropped (); DROP TABLE dropped")
        unfinished.execute("BEGIN; INSERT INTO cold VALUES (1)")
        changed = lsn_number(unfinished.execute("SELECT pg_switch_wal()::text").fetchone()[0])
        mirror.wait_for_lsn(f"0/{changed:X}")
        checkpointer.resume()
        wait_for(lambda: waypoint_of(mirror) != before, "the next waypoint", PATIENCE)
        logged_to = waypoint_of(mirror).logged_to
        assert position_in_control_file(h, mirror, "Minimum recovery ending") >= logged_to
        assert struct.unpack_from("II", the_map.read_bytes())[1] > drafted

    # The page map is saved at the plant's checkpoint, while the journal lacks the image for this change.
    pass_waypoint(h, mirror)
    page_map = pgdata(mirror) / "pgdiode.pagemap"
    suspend_when_idle(checkpointer)
    primary.sql("INSERT INTO cold VALUES (2)")
    for _ in range(2):
        h.sync()
        root = page_map.read_bytes()[:PAGE]
        primary.sql("CHECKPOINT")
        wait_for(lambda: page_map.read_bytes()[:PAGE] != root, "a save of the page map", PATIENCE)
    mirror.send_signal(signal.SIGSTOP)
    checkpointer.kill()
    kill(mirror)
    assert start_and_resume(mirror)
    assert_mirrored(h)


def test_a_stop_syncs_no_page_and_a_power_cut_loses_nothing_by_that(start):
    h = start()
    primary, mirror = h.primary, h.mirrors[0]
    primary.sql("CREATE TABLE t AS SELECT 0 n FROM generate_series(1, 20000)")

    def change():
        pass_waypoint(h, mirror)
        primary.sql("UPDATE t SET n = n + 1 WHERE ctid < '(20,0)' OR n > 0")
        h.sync()

    def restart(stop):
        stop()
        before = mirror.log().count("resumes at the stand-in")
        start_and_resume(mirror)
        assert mirror.log().count("resumes at the stand-in") > before

    with volatile(mirror) as disk:
        change()
        mirror.stop()
        stand_in = pgdata(mirror) / "pg_wal/pgdiode.stand-in"
        unsynced = stand_in.read_bytes()
        assert unsynced[4] == 2
        disk.cut_power(random.Random(1))
        stand_in.write_bytes(unsynced)  # It may well reach the disk before the pages do.
        assert start_and_resume(mirror)
        assert_mirrored(h)

        change()
        restart(mirror.stop)
        assert cut_power(disk, mirror)
        assert_mirrored(h)

        for stop in (mirror.stop, mirror.kill_alone):
            change()
            restart(stop)
            pass_waypoint(h, mirror)  # It must sync what the last start wrote.
            assert cut_power(disk, mirror)
            assert_mirrored(h)
    assert FROM_CHECKPOINT not in mirror.log() and builds(mirror) == 1


@pytest.mark.three_versions
def test_a_checkpoint_that_starts_have_skipped_can_still_become_a_restartpoint(start):
    """A patch needs that, and so does a sibling that asks for a page."""
    h = start()
    primary, mirror = h.primary, h.mirrors[0]
    if int(primary.value("SHOW server_version_num")) < 150000:
        pytest.skip("PostgreSQL 14 waits for the plant's next checkpoint")
    settle(h)
    primary.sql("CREATE TABLE t AS SELECT 0 n; CHECKPOINT")
    redo = lsn_number(primary.value("SELECT redo_lsn::text FROM pg_control_checkpoint()"))
    for _ in range(2):
        primary.sql("INSERT INTO t VALUES (1)")
        pass_waypoint(h, mirror)
        kill(mirror)
        assert start_and_resume(mirror)
    as_superuser(h, mirror, "CHECKPOINT")
    assert position_in_control_file(h, mirror, "Latest checkpoint's REDO") == redo

    kill(mirror)
    (pgdata(mirror) / "pg_wal/pgdiode.waypoint").unlink()
    start_and_resume(mirror)
    assert_mirrored(h)
    assert builds(mirror) == 1 and DAMAGE not in mirror.log()


def test_any_doubt_has_it_replay_from_the_plants_checkpoint(start):
    h = start()
    primary, mirror = h.primary, h.mirrors[0]
    primary.sql("CREATE TABLE t AS SELECT 0 n")
    settle(h)
    table, wal = file_of(h, mirror, "t"), pgdata(mirror) / "pg_wal"
    old = table.read_bytes()
    harms = [
        lambda: flip(wal / "pgdiode.waypoint", 60),
        lambda: [os.truncate(journal, 10) for journal in wal.glob("pgdiode.images.*")],
        lambda: os.truncate(table, 0),
        lambda: overwrite(table, 0, old),  # The disk has lost a write that it had called durable.
    ]
    for rows, harm in enumerate(harms, 2):
        primary.sql("INSERT INTO t VALUES (1)")
        pass_waypoint(h, mirror)
        kill(mirror)
        harm()
        mirror.start()

        def count():
            with contextlib.suppress(psycopg.Error):
                return [mirror.value("SELECT count(*) FROM t")]

        assert wait_for(count, "an answer", PATIENCE) == [rows]
    assert builds(mirror) == 1 and DAMAGE not in mirror.log()


def test_no_waypoint_is_replayed_across_a_record_of_a_database_or_a_tablespace(start):
    h = start()
    primary, mirror = h.primary, h.mirrors[0]
    primary.sql("CREATE DATABASE other")
    for command in ("CREATE TABLESPACE near LOCATION ''", "DROP DATABASE other"):
        settle(h)
        pass_waypoint(h, mirror)
        with primary.connect() as session:
            session.execute("SET allow_in_place_tablespaces = on")
            before = lsn_number(primary.lsn())
            session.execute(command)
        h.sync()
        assert (waypoint := waypoint_of(mirror)) is None or waypoint.position > before

    # The next start keeps no images for it.
    settle(h)
    pass_waypoint(h, mirror)
    kill(mirror)
    mirror.configure({"postgres.waypoint_mb": 0})
    assert not start_and_resume(mirror)
    assert not [*pgdata(mirror).glob("pg_wal/pgdiode.[wi]*")]


def test_replay_goes_on_while_the_images_cannot_be_saved(start):
    h = start(buffers_mb=128)
    primary, mirror = h.primary, h.mirrors[0]
    primary.sql(
        "CREATE TABLE t WITH (fillfactor = 10) AS SELECT 0 n, repeat('x', 900) FROM generate_series(1, 5000)"
    )
    mirror.stop()
    journals = pgdata(mirror).resolve() / "pg_wal"
    disk = BadDisk(mirror, journals)
    start_and_resume(mirror)
    for turn, fault in enumerate(("stall", "full"), 1):
        pass_waypoint(h, mirror)
        with disk.suffering(fault, then=lambda: filler(h, 10)):
            primary.sql("UPDATE t SET n = n + 1")  # It needs more images than the ring holds.
            wait_for_answer(mirror, "SELECT sum(n) FROM t", 5000 * turn)
            wait_for(lambda: waypoint_of(mirror) is None, "the waypoint to go", PATIENCE)
    pass_waypoint(h, mirror)
    kill(mirror)
    assert start_and_resume(mirror)
    assert_mirrored(h)


@pytest.mark.three_versions
def test_more_hot_pages_than_the_ring_holds_get_a_waypoint_unless_they_leave_their_buffers(start):
    h = start(buffers_mb=128)
    primary, mirror = h.primary, h.mirrors[0]
    mirror.stop()
    disk = BadDisk(mirror, pgdata(mirror).resolve() / "pg_wal")
    start_and_resume(mirror)

    def has_no_draft():
        primary.sql("SELECT pg_logical_emit_message(true, 'x', repeat('x', 50000))")
        h.sync()
        return waypoint_of(mirror).position > lsn_number(primary.lsn()) - 500_000

    def nothing_commits():
        return not primary.value("SELECT count(backend_xid) FROM pg_stat_activity")

    @contextlib.contextmanager
    def draft_after_making(table, pages):
        pass_waypoint(h, mirror)
        wait_for(has_no_draft, "a waypoint of the last moment", PATIENCE)
        checkpointer, before = mirror.process_titled("checkpointer"), waypoint_of(mirror)
        suspend_when_idle(checkpointer)
        rows = f"SELECT 0 n, repeat('x', 900) FROM generate_series(1, {pages})"
        with h.sender.frozen():  # A heartbeat's commit would put the draft in the middle of the table.
            wait_for(nothing_commits, "the last heartbeat to end")
            primary.sql(f"CREATE TABLE {table} WITH (fillfactor = 10) AS {rows}")
        filler(h, 3)
        h.sync()
        yield before
        checkpointer.resume()

    replay = mirror.process_titled("startup")
    with primary.connect() as unfinished:
        with draft_after_making("t", 5000) as before, disk.suffering("stall", then=lambda: filler(h, 10)):
            unfinished.execute("BEGIN; UPDATE t SET n = 1")
            changed = lsn_number(unfinished.execute("SELECT pg_switch_wal()::text").fetchone()[0])
            mirror.wait_for_lsn(f"0/{changed:X}")
            suspend_when_idle(replay)  # Or the next heartbeat would bring a later draft.
        wait_for(lambda: waypoint_of(mirror) != before, "the next waypoint", PATIENCE)
        table = file_of(h, mirror, "t")
        mirror.send_signal(signal.SIGSTOP)
        replay.kill()
        kill(mirror)
        overwrite(table, 0, bytes(5000 * PAGE))
        assert start_and_resume(mirror)
        assert int(re.findall(r"put (\d+) pages back", mirror.log())[-1]) >= 5000
        unfinished.execute("COMMIT")
    wait_for_answer(mirror, "SELECT sum(n) FROM t", 5000)

    with draft_after_making("gone", 200) as before:
        primary.sql("UPDATE gone SET n = 1")
        primary.sql("DROP TABLE gone")
        dropped = lsn_number(primary.lsn())
        h.sync()
    wait_for(lambda: filler(h, 1) or waypoint_of(mirror) != before, "the next waypoint", PATIENCE)
    assert waypoint_of(mirror).position > dropped
    assert FROM_CHECKPOINT not in mirror.log() and builds(mirror) == 1


def test_a_mirror_that_has_resumed_gives_and_takes_pages_and_copies(start):
    h = start(mirrors=2, checksums=False)
    primary, (resumed, other) = h.primary, h.mirrors
    compare.install_amcheck(h)
    for table in ("t", "cold"):
        primary.sql(
            f"CREATE TABLE {table} (n int PRIMARY KEY); INSERT INTO {table} SELECT generate_series(1, 9000)"
        )
    settle(h)
    with volatile(resumed) as disk:
        pass_waypoint(h, resumed)
        primary.vacuum("t")  # No record has an image of these pages.
        h.sync()
        assert cut_power(disk, resumed)

        other.stop()
        other.wipe()
        h.receivers[0].stop()  # It has the plant's copy.
        other.start()
        other.wait_until(
            lambda _: (other.data_dir / "db-1/inherited").exists(), "have the sibling's database"
        )
        assert not [*pgdata(other).glob("pg_wal/pgdiode.[wi]*")]
        h.receivers[0].start()
        other.wait_for_state("live", timeout=PATIENCE)

        pass_waypoint(h, resumed)
        kill(resumed)
        flip(file_of(h, resumed, "cold"), PAGE - 8)
        resumed.start()
        wait_for(lambda: repairs(resumed), "a repair", PATIENCE)
        wait_for_answer(resumed, "SELECT count(*) FROM cold", 9000)
        assert RESUMED not in resumed.log().rpartition("replaced")[2]
        assert_mirrored(h)
        assert [compare.corruption(mirror) for mirror in h.mirrors] == [[], []]
    assert builds(resumed) == 1 and DAMAGE not in other.log()


@pytest.mark.every_version
def test_replay_finds_the_pages_of_files_that_were_dropped_or_cut_since_the_waypoint(start):
    h = start()
    primary, mirror = h.primary, h.mirrors[0]
    fill = "INSERT INTO {} SELECT generate_series(1, 12000)"
    for table in ("gone", "emptied", "queue"):
        primary.sql(f"CREATE TABLE {table} (n int); {fill.format(table)}")
        primary.sql(f"CREATE INDEX {table}_n ON {table} USING brin (n) WITH (pages_per_range = 4)")
    primary.vacuum("queue")
    paths = [file_of(h, mirror, table) for table in ("gone", "emptied", "queue")]
    pass_waypoint(h, mirror)
    suspend_when_idle(mirror.process_titled("checkpointer"))  # So that the waypoint stays.
    for table in ("gone", "emptied"):
        primary.sql(f"{fill.format(table)}; SELECT brin_summarize_new_values('{table}_n')")
    primary.sql("DROP TABLE gone; TRUNCATE emptied")
    for left in (6000, 1000):
        primary.sql(f"DELETE FROM queue WHERE n > {left}")
        primary.vacuum("queue")
    h.sync()
    kill(mirror)
    short = paths[2].stat().st_size
    assert start_and_resume(mirror)
    assert int(re.findall(r"put (\d+) pages back", mirror.log())[-1]) >= 54  # All of the queue's.
    assert_mirrored(h)
    assert [path.exists() and path.stat().st_size for path in paths] == [0, 0, short]
    assert_no_start_has_failed(mirror)


SAVEPOINTS = """DO $$ BEGIN FOR n IN 1..{} LOOP
    BEGIN INSERT INTO t VALUES (n); EXCEPTION WHEN others THEN END; END LOOP; END $$"""


@pytest.mark.three_versions
def test_neither_an_idle_writer_nor_many_savepoints_spoil_a_waypoint_or_a_stand_in(start):
    h = start()
    primary, mirror = h.primary, h.mirrors[0]
    primary.sql("CREATE TABLE t (n int)")
    pass_waypoint(h, mirror)
    with primary.connect() as idle, primary.connect() as importing:
        idle.execute("BEGIN; INSERT INTO t VALUES (0)")
        # No heartbeat may end a transaction between the last draft and the stop.
        with primary.connect() as session, heartbeats_held(session):
            filler(h, 3)
            session.execute("SELECT pg_sleep(0.1), pg_logical_emit_message(true, 'x', repeat('x', 3000000))")
            importing.execute(f"BEGIN; {SAVEPOINTS.format(60000)}")
            end = lsn_number(importing.execute("SELECT pg_switch_wal()::text").fetchone()[0])
            mirror.wait_for_lsn(f"0/{end:X}")
            mirror.stop()
        assert not start_and_resume(mirror) and "resumes at the stand-in" in mirror.log()

        primary.sql("DO $$ BEGIN FOR n IN 1..520000 LOOP PERFORM txid_current(); ROLLBACK; END LOOP; END $$")
        for _ in range(2):
            importing.execute(SAVEPOINTS.format(100))
            pass_waypoint(h, mirror)
            kill(mirror)
            assert start_and_resume(mirror)
            # A subtransaction that it took for aborted would get a hint, and stay lost.
            assert mirror.value("SELECT count(*) FROM t") == 0
        importing.execute("COMMIT")
        wait_for_answer(mirror, "SELECT count(*) FROM t", 60200)
    assert_no_start_has_failed(mirror)


@contextlib.contextmanager
def heartbeats_held(session):
    query = (
        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'client backend' AND usename <> current_user"
    )
    backends = []
    for (pid,) in session.execute(query).fetchall():
        with contextlib.suppress(psutil.NoSuchProcess, OSError):  # The sender has brief sessions too.
            suspend_when_idle(backend := psutil.Process(pid))
            backends.append(backend)
    assert backends
    try:
        yield
    finally:
        for backend in backends:
            backend.resume()


def test_waypoints_go_on_after_the_plant_restarts_and_it_says_so_while_none_can_be_made(start):
    h = start()
    primary, mirror = h.primary, h.mirrors[0]

    def warns():
        return any("no recent waypoint" in warning for warning in mirror.status()["warnings"])

    pass_waypoint(h, mirror)
    h.sender.stop()
    primary.restart()
    # The first record after the redo point is longer than a segment.
    primary.sql("SELECT pg_logical_emit_message(true, 'x', repeat('x', 3000000))")
    h.sender.start()
    filler(h, 8)
    pass_waypoint(h, mirror)
    asked = "checkpoints_req FROM pg_stat_bgwriter"
    if int(primary.value("SHOW server_version_num")) >= 170000:
        asked = "restartpoints_req FROM pg_stat_checkpointer"
    wait_for(lambda: mirror.value(f"SELECT {asked}"), "a restartpoint that no timer began", PATIENCE)
    wait_for(lambda: not warns(), "no warning", PATIENCE)
    kill(mirror)
    waypoint, earlier = waypoint_of(mirror), len(mirror.log())
    assert start_and_resume(mirror)
    streams = re.findall(r"started streaming WAL from primary at (\S+)", mirror.log()[earlier:])
    assert lsn_number(streams[0]) > waypoint.position - (3 << 20)

    primary.sql("CREATE DATABASE other")
    primary.sql("DROP DATABASE other")
    wait_for(lambda: filler(h, 1) or warns(), "a warning", PATIENCE)
    primary.sql("CHECKPOINT")
    pass_waypoint(h, mirror)
    wait_for(lambda: not warns(), "the warning to end", PATIENCE)
