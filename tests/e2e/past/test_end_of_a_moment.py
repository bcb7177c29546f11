"""A restore of a time replays nothing that the plant may have written after that time."""

from restore_tools import KEEPS_PAST, now, restored_answers, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import insist
from story import LOSSLESS
from verdict import promise


def start(new_lab):
    settings = {"autovacuum": "off", "max_prepared_transactions": 2}
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, diode_args=LOSSLESS, primary_settings=settings)
    lab.historian.primary.sql("CREATE TABLE readings (n int)")
    bring_up(lab)
    wait_until_kept(lab.historian)
    return lab.historian


def test_the_moment_before_a_database_is_dropped_has_it(new_lab):
    h = start(new_lab)
    h.primary.sql("CREATE DATABASE works TEMPLATE template0")
    with h.primary.connect(dbname="works") as session:
        session.execute("CREATE TABLE readings AS SELECT generate_series(1, 1000) n")
    moment = now(h)
    insist(h.primary, "DROP DATABASE works")
    wait_until_kept(h)
    got = restored_answers(h, moment, "SELECT count(*) FROM public.readings", database="works")
    promise(got == [1000, 1000], got)


def test_a_rollback_fails_no_drill_and_counts_once_it_has_happened(new_lab):
    h = start(new_lab)
    with h.primary.connect() as session:
        session.execute("INSERT INTO readings VALUES (1)")
        session.execute("BEGIN; INSERT INTO readings VALUES (2)")
        before = now(h)
        session.execute("ROLLBACK")
        (position,) = session.execute("SELECT pg_current_wal_insert_lsn()::text").fetchone()
        session.execute("BEGIN; INSERT INTO readings VALUES (3); PREPARE TRANSACTION 'undone'")
        session.execute("INSERT INTO readings VALUES (4)")
        session.execute("ROLLBACK PREPARED 'undone'")
        after = now(h)
        session.execute("BEGIN; INSERT INTO readings VALUES (5); PREPARE TRANSACTION 'open'")
    last = wait_until_kept(h)
    for moment in (before, position, after):
        drill = h.mirrors[0].run("drill", f"--at={moment}", check=False)
        promise(drill.returncode == 0, drill.stderr)
    assert restored_answers(h, after, "SELECT count(*) FROM pg_prepared_xacts") == [0, 0]
    assert restored_answers(h, last, "SELECT string_agg(gid, ',') FROM pg_prepared_xacts")[1] == "open"
