"""The plant renames or moves a database only while nobody is in it. A mirror's sessions stay."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pytest
from kits.sessions import LATEST, PATIENCE, open_sessions, with_works
from small_labs import bring_up
from steps import ask, insist, serving, within
from verdict import promise

from lab import wait_for


def left_behind(historian, sessions):
    """What the sessions answer as `live`, once new ones have a new row."""
    with historian.primary.connect(dbname="works") as works:
        works.execute("INSERT INTO readings VALUES (2)")
    for mirror in historian.mirrors:
        wait_for(lambda: ask(mirror, LATEST, dbname="works")[0] == 2 and serving(mirror), "the row", PATIENCE)

    def answer(session):
        try:
            return session.execute(f"SELECT ({LATEST}), current_setting('pgdiode.state')").fetchone()
        except psycopg.Error as error:
            return str(error)

    within(10, lambda: all(answer(session)[0] != 1 for session in sessions))
    return [answer(session) for session in sessions]


@pytest.mark.long
def test_no_session_stays_in_a_database_whose_name_another_has_taken(new_lab, cleanup):
    lab = with_works(new_lab)
    h = lab.historian
    bring_up(lab)
    sessions = open_sessions(h, cleanup)
    insist(h.primary, "CREATE DATABASE migrated TEMPLATE works")
    insist(h.primary, "ALTER DATABASE works RENAME TO retired")
    insist(h.primary, "ALTER DATABASE migrated RENAME TO works")
    seen = left_behind(h, sessions)
    promise((1, "live") not in seen, f"the plant has row 2, and older sessions answer {seen}")


@pytest.mark.long
def test_no_session_reads_the_old_files_of_a_database_that_moved_as_the_plant_crashed(new_lab, cleanup):
    settings = {"allow_in_place_tablespaces": "on", "wal_writer_delay": "10s", "autovacuum": "off"}
    lab = with_works(new_lab, primary_settings=settings)
    h = lab.historian
    h.primary.sql("CREATE TABLESPACE larger LOCATION ''")
    bring_up(lab)
    sessions = open_sessions(h, cleanup)
    h.sender.stop()  # Its next heartbeat would flush that record, and so end the time for the crash.
    insist(h.primary, "ALTER DATABASE works SET TABLESPACE larger")
    h.primary.restart(crash=True)
    h.sender.start()
    seen = left_behind(h, sessions)
    promise((1, "live") not in seen, f"the plant has row 2, and older sessions answer {seen}")


def test_sessions_end_after_a_move_that_began_before_the_mirrors_start(new_lab, cleanup):
    """Replay sees neither the copying nor, since the plant crashes, the removal of the old files."""
    settings = {"allow_in_place_tablespaces": "on", "wal_writer_delay": "10s", "autovacuum": "off"}
    lab = with_works(new_lab, audit_mirrors=0, primary_settings=settings)
    h, (mirror,) = lab.historian, lab.historian.mirrors
    h.primary.sql("CREATE TABLESPACE larger LOCATION ''")
    bring_up(lab)
    with ThreadPoolExecutor() as pool, closing(h.primary.connect()) as holder:
        holder.execute("BEGIN; SELECT FROM pg_database WHERE datname = 'works' FOR SHARE")
        move = pool.submit(insist, h.primary, "ALTER DATABASE works SET TABLESPACE larger")
        copied = "SELECT count(*) > 0 FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted"
        wait_for(lambda: h.primary.value(copied), "the move to wait before its commit", PATIENCE)
        h.primary.sql("CHECKPOINT")
        h.sync(PATIENCE)
        mirror.stop()
        mirror.start()
        idle, begun, calling = (open_sessions(h, cleanup)[0] for _ in range(3))
        begun.execute(f"BEGIN; {LATEST}")
        calling.execute("BEGIN")
        h.sender.stop()
        holder.execute("ROLLBACK")
        move.result()
    h.primary.restart(crash=True)
    h.sender.start()
    with h.primary.connect(dbname="works") as works:
        works.execute("INSERT INTO readings VALUES (2); CREATE TABLE newer ()")
    wait_for(lambda: ask(mirror, LATEST, dbname="works")[0] == 2, "the row", PATIENCE)
    for session, query in [(begun, LATEST), (idle, "TABLE newer"), (calling, "DO $$BEGIN END$$")]:
        with pytest.raises(psycopg.OperationalError):
            session.execute(query)
        assert session.closed


@pytest.mark.long
def test_an_audit_outlasts_a_move_that_ended_in_a_crash(new_lab, cleanup):
    settings = {"allow_in_place_tablespaces": "on", "wal_writer_delay": "10s", "autovacuum": "off"}
    lab = with_works(new_lab, mirrors=0, primary_settings=settings)
    h, (mirror,) = lab.historian, lab.historian.mirrors
    h.primary.sql("CREATE TABLESPACE larger LOCATION ''")
    bring_up(lab)
    (session,) = open_sessions(h, cleanup)
    h.sender.stop()
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    session.execute(LATEST)
    insist(h.primary, "ALTER DATABASE works SET TABLESPACE larger")
    h.primary.restart(crash=True)
    h.sender.start()
    restarted = h.primary.lsn()
    within(5, lambda: mirror.has_replayed(restarted))
    assert session.execute(LATEST).fetchone() == (1,)
    session.execute("COMMIT")
    assert (1, "live") not in left_behind(h, [session])


@pytest.mark.long
@pytest.mark.parametrize("crash", [False, True])
def test_a_restart_of_the_plant_after_a_finished_move_ends_no_session(new_lab, cleanup, crash):
    lab = with_works(new_lab, primary_settings={"allow_in_place_tablespaces": "on"})
    h = lab.historian
    h.primary.sql("CREATE TABLESPACE larger LOCATION ''")
    bring_up(lab)
    insist(h.primary, "ALTER DATABASE works SET TABLESPACE larger")
    h.primary.sql("CREATE DATABASE another")
    h.sync(PATIENCE)
    sessions = open_sessions(h, cleanup)
    cursors = [session.execute(f"BEGIN; DECLARE report CURSOR FOR {LATEST}") for session in sessions]
    h.primary.restart(crash=crash)
    h.sync(PATIENCE)
    assert [cursor.execute("FETCH report").fetchone() for cursor in cursors] == [(1,), (1,)]
