"""Files that hold no rows can still change an answer. Each is checked, or made afresh."""

import contextlib
import itertools
import threading

import psycopg
import pytest
from files_tools import (
    PAGE,
    ask,
    commit_unhinted,
    file_of,
    fill,
    flip,
    keeping,
    kill,
    mending,
    overwrite,
    pgdata,
    recheck,
    settle,
)
from plant_tools import PATIENCE, answer, assert_mirrored, wait_for_answer

from lab import wait_for

SETTINGS = {"max_prepared_transactions": 10, "track_commit_timestamp": "on"}


def prepare(h, name):
    h.primary.sql(f"BEGIN; INSERT INTO late VALUES (1); PREPARE TRANSACTION '{name}'")


@pytest.mark.three_versions
def test_prepared_transactions_outlive_their_files(start_lab):
    """Without its file, one is taken for aborted when the plant restarts, and a reader hints its rows so."""
    h = start_lab(lambda h: (fill(h), prepare(h, "copied")), primary_settings=SETTINGS).historian
    (mirror,) = h.mirrors
    prepare(h, "logged")
    h.primary.sql("INSERT INTO late VALUES (2)")
    settle(h)
    with keeping(mirror, ask(h.primary)):
        mirror.stop()
        files = {path: path.read_bytes() for path in (pgdata(mirror) / "pg_twophase").iterdir()}
        assert len(files) == 2
        for path in files:
            path.unlink()
    h.primary.restart()
    h.primary.sql("UPDATE twin SET n = 0 WHERE n = 1")
    h.sync(PATIENCE)
    assert ask(mirror) == ask(h.primary)
    assert {path: path.read_bytes() for path in files if path.exists()} == files
    for name in ("copied", "logged"):
        h.primary.sql(f"COMMIT PREPARED '{name}'")
    h.sync(PATIENCE)
    assert mirror.value("SELECT count(*) FROM late") == 3


def test_a_running_transaction_that_the_commit_log_calls_aborted_is_damage(start_lab):
    h = start_lab(fill).historian
    (mirror,) = h.mirrors
    with h.primary.connect() as writer, writer.transaction():
        xid = int(writer.execute("INSERT INTO late VALUES (1) RETURNING xmin::text").fetchone()[0])
        h.primary.sql("INSERT INTO late VALUES (2)")
        settle(h)
        with mending(mirror, ask(h.primary)):
            mirror.stop()
            flip(pgdata(mirror) / "pg_xact/0000", xid // 4, 2 << xid % 4 * 2)
    h.sync(PATIENCE)
    assert mirror.value("SELECT count(*) FROM late") == 2


@pytest.mark.three_versions
def test_commit_times_are_checked_while_they_are_being_written(start_lab):
    h = start_lab(fill, primary_settings=SETTINGS).historian
    (mirror,) = h.mirrors
    xid = int(h.primary.value("INSERT INTO late VALUES (1) RETURNING xmin::text"))
    settle(h)
    h.primary.sql("INSERT INTO late VALUES (2)")
    h.sync(PATIENCE)
    with mending(mirror, ask(h.primary)):
        mirror.stop()
        flip(pgdata(mirror) / "pg_commit_ts/0000", xid // 819 * 8192 + xid % 819 * 10 + 4)
    question = "SELECT pg_xact_commit_timestamp(xmin) FROM late WHERE n = 1"
    assert mirror.value(question) == h.primary.value(question)


def test_a_crash_just_after_commit_times_are_switched_on_does_not_stop_replay(start_lab):
    """PostgreSQL would replay the commits before the switch with them on, into pages that do not exist."""
    h = start_lab(fill).historian
    (mirror,) = h.mirrors
    settle(h)
    h.primary.sql(  # More than a segment of them.
        "DO $$BEGIN FOR i IN 1..27000 LOOP "
        "BEGIN INSERT INTO late VALUES (i); EXCEPTION WHEN others THEN END; END LOOP; END$$"
    )
    h.primary.sql("ALTER SYSTEM SET track_commit_timestamp = on")
    h.primary.restart()
    h.primary.sql("INSERT INTO late VALUES (0)")
    h.sync(PATIENCE)
    recheck(h, mirror, kill)
    question = "SELECT pg_xact_commit_timestamp(xmin) FROM late WHERE n = 0"
    assert mirror.value(question) == h.primary.value(question)


def test_a_stray_init_fork_is_found_before_the_standby_empties_its_table(start_lab):
    h = start_lab(fill).historian
    (mirror,) = h.mirrors
    settle(h)
    h.primary.sql("UPDATE twin SET n = 0 WHERE n = 1000")  # Replay would bring back this page alone.
    h.sync(PATIENCE)
    with mending(mirror, ask(h.primary)):
        mirror.stop()
        stray = file_of(h, mirror, "twin").with_name(file_of(h, mirror, "twin").name + "_init")
        stray.touch()
        mirror.site.hand_over(stray)
    assert f"{stray.name} is not the plant's" in mirror.log()


def test_an_old_visibility_map_shows_no_deleted_row_of_a_page_that_replay_writes(start_lab):
    h = start_lab(fill).historian
    (mirror,) = h.mirrors
    settle(h)
    path = file_of(h, mirror, "samples").with_name(file_of(h, mirror, "samples").name + "_vm")
    old = path.read_bytes()
    h.primary.sql("DELETE FROM samples WHERE id = 1")
    settle(h)
    h.primary.sql("DELETE FROM samples WHERE id = 2")  # Its record has no bit left to clear.
    h.sync(PATIENCE)
    with keeping(mirror, (99998, 99998 * 1234.5, 1998, 500500, 0, 1)):
        mirror.stop()
        overwrite(path, 0, old)


@pytest.mark.parametrize("stamps", ["kept", "lost"])
@pytest.mark.three_versions
def test_an_older_control_file_does_not_have_a_database_copied_again(start_lab, stamps):
    def in_template(h, command):
        with h.primary.connect(dbname="template1") as connection:
            connection.execute(command)

    h = start_lab(lambda h: (fill(h), in_template(h, "CREATE TABLE t AS SELECT 1 n"))).historian
    (mirror,) = h.mirrors
    settle(h)
    control = pgdata(mirror) / "global/pg_control"
    old = control.read_bytes()
    chooses = int(h.primary.value("SHOW server_version_num")) >= 150000
    h.primary.sql("CREATE DATABASE child" + " STRATEGY file_copy" * chooses)
    settle(h)
    in_template(h, "DELETE FROM t")
    settle(h)
    with mending(mirror, ask(h.primary)):
        mirror.stop()
        overwrite(control, 0, old)
        if stamps == "lost":
            (pgdata(mirror) / "pgdiode.stamps").unlink()
    assert "than global/pg_control" in mirror.log() or "pg_control is older" in mirror.log()
    wait_for_answer(mirror, "SELECT count(*) FROM t", 1, dbname="child")


def test_a_page_that_the_wal_does_not_give_whole_is_checked_though_replay_writes_it(start_lab):
    h = start_lab(fill).historian
    (mirror,) = h.mirrors

    def set_full_page_writes(value):
        h.primary.sql(f"ALTER SYSTEM SET full_page_writes = {value}")
        h.primary.sql("SELECT pg_reload_conf()")
        wait_for_answer(h.primary, "SHOW full_page_writes", value)

    def without_full_pages(*commands):
        h.sender.stop()  # It would refuse the setting.
        set_full_page_writes("off")
        for command in ("CHECKPOINT", *commands):  # The checkpointer is what acts on the setting.
            h.primary.sql(command)
        set_full_page_writes("on")
        h.sender.start()
        h.sync(PATIENCE)

    settle(h)
    path = file_of(h, mirror, "twin")
    old = path.read_bytes()[:PAGE]
    change = "UPDATE samples SET value = value + 1 WHERE id % 50 = 0"
    without_full_pages(change, "DELETE FROM twin WHERE n = 1", "CHECKPOINT", "VACUUM samples", change)
    recheck(h, mirror, kill)
    recheck(h, mirror, type(mirror).stop)
    settle(h)
    recheck(h, mirror, kill)

    without_full_pages("DELETE FROM twin WHERE n = 2")
    with mending(mirror, ask(h.primary)):
        kill(mirror)
        overwrite(path, 0, old)


@pytest.mark.three_versions
def test_a_multixact_that_has_lost_its_offset_is_damage(start_lab):
    h = start_lab(fill).historian
    (mirror,) = h.mirrors
    for _ in range(3):
        commit_unhinted(h)
    settle(h)
    with mending(mirror, ask(h.primary)):
        mirror.stop()
        overwrite(pgdata(mirror) / "pg_multixact/offsets/0000", 2 * 4, bytes(4))


@pytest.mark.three_versions
def test_a_login_uses_the_catalogs_cache_only_while_it_is_sound(start_lab):
    h = start_lab().historian
    (mirror,) = h.mirrors
    path = pgdata(mirror) / "global/pg_internal.init"

    def read():
        answer(mirror, "SELECT 1")
        with contextlib.suppress(FileNotFoundError):
            return path.read_bytes()

    def is_used():
        first = read() and path.stat()
        return first and read() and path.stat().st_mtime_ns == first.st_mtime_ns

    wait_for(is_used, "a login to use the cache", PATIENCE)
    overwrite(path, read().index(b"datconnlimit\0"), b"datconnlimiz")
    assert mirror.value("SELECT max(datconnlimit) FROM pg_database") == -1
    assert b"datconnlimit\0" in read()


TRANSACTIONS = [
    "BEGIN; INSERT INTO ticks (era) VALUES ('a'); SAVEPOINT s; DELETE FROM twin; ROLLBACK TO s; "
    "SAVEPOINT t; INSERT INTO ticks (era) VALUES ('b'); PREPARE TRANSACTION 'p{n}'",
    "BEGIN; INSERT INTO ticks (era) VALUES ('c'); SAVEPOINT s; DELETE FROM ticks; ROLLBACK",
    "DO $$BEGIN FOR i IN 1..900 LOOP BEGIN INSERT INTO ticks (era) VALUES ('d'); "
    "IF i % 3 = 0 THEN RAISE 'no'; END IF; EXCEPTION WHEN others THEN END; END LOOP; END$$",
    "SELECT pg_replication_origin_session_setup('far'); "
    "SELECT pg_replication_origin_xact_setup('0/1', '2020-01-01'); INSERT INTO ticks (era) VALUES ('e')",
    "CREATE UNLOGGED TABLE loose (n int PRIMARY KEY)",
    "DELETE FROM ticks WHERE era = 'd'",
    "VACUUM ticks",
    "DROP TABLE loose",
]


def finish_prepared(h, leave):
    for n, (name,) in enumerate(h.primary.sql("SELECT gid FROM pg_prepared_xacts ORDER BY prepared DESC")):
        if n >= leave:
            h.primary.sql(f"{'COMMIT' if int(name[1:]) % 3 else 'ROLLBACK'} PREPARED '{name}'")


@pytest.mark.parametrize("times", ["on", "off"])
@pytest.mark.three_versions
def test_restarts_under_transactions_of_every_kind_cost_no_rebuild(start_lab, times):
    settings = {**SETTINGS, "track_commit_timestamp": times}
    h = start_lab(
        fill, primary_settings=settings, config={"mirror": {"postgres.scrub_hours": 0.003}}
    ).historian
    (mirror,) = h.mirrors
    h.primary.sql("SELECT pg_replication_origin_create('far')")
    done, stop, turn = [0], threading.Event(), threading.Semaphore()

    def work():
        for n, text in enumerate(itertools.cycle(TRANSACTIONS)):
            if stop.is_set():
                return
            with turn, contextlib.suppress(psycopg.Error), h.primary.connect() as connection:
                connection.execute("SET lock_timeout = '20ms'")
                finish_prepared(h, leave=3)
                connection.execute(text.replace("{n}", str(n)))
                done[0] += 1
            stop.wait(0.001)

    def goes_on():
        target = done[0] + 2 * len(TRANSACTIONS)
        wait_for(lambda: done[0] > target, "more transactions", PATIENCE)

    def switch_commit_times():
        now = h.primary.value("SHOW track_commit_timestamp")
        h.primary.sql(f"ALTER SYSTEM SET track_commit_timestamp = {now == 'off'}")
        with turn:
            # The plant can crash as it commits one that is older than its first page of times.
            if now == "off":
                finish_prepared(h, leave=0)
            h.primary.restart()

    worker = threading.Thread(target=work)
    worker.start()
    try:
        for event, end in [
            (lambda: settle(h), kill),
            (switch_commit_times, kill),
            (lambda: h.primary.restart(crash=True), type(mirror).stop),
            (switch_commit_times, kill),
            (lambda: settle(h), kill),
        ]:
            goes_on()
            event()
            goes_on()
            h.sync(PATIENCE)
            recheck(h, mirror, end)
    finally:
        stop.set()
        worker.join()
    finish_prepared(h, leave=0)
    h.primary.sql("DROP TABLE IF EXISTS loose")
    assert_mirrored(h)
