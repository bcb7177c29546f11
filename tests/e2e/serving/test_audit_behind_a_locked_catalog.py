"""An audit waits for the plant's lock on a catalog, and replay must then prune rows that it can see."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from kits.audits import BEGIN, start
from steps import brief, missed, within
from verdict import promise

TABLES = """CREATE TABLE t AS SELECT 1 n; CREATE TABLE u AS SELECT 1 n;
    CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'"""


@pytest.mark.long
def test_an_audit_mirror_recovers_when_an_audit_and_replay_wait_for_each_other(start_lab):
    h, mirror = start(start_lab, TABLES, "audit", diode_args=["--loss-percent=0", "--burst-ms=0"])
    locker, cleaner, deleter = (h.primary.connect() for _ in range(3))

    def delete():
        deleter.execute("INSERT INTO t VALUES (1)")
        deleter.execute("BEGIN; DELETE FROM t")

    def prune():
        deleter.execute("COMMIT")
        cleaner.execute("VACUUM (TRUNCATE false) t")

    def audit(session):
        with contextlib.suppress(psycopg.Error):
            for command in (BEGIN, "SELECT 1", "SELECT f()", "COMMIT"):
                session.execute(command)

    # Earlier audits have held replay up, so the mirror's own session has its usual queries in its caches.
    for step in (
        lambda: (delete(), prune()),
        lambda: locker.execute("BEGIN; LOCK t; COMMIT"),
        lambda: locker.execute("TRUNCATE u"),
    ):
        with mirror.connect() as earlier:
            earlier.execute(f"{BEGIN}; SELECT FROM t")
            step()
            time.sleep(2)
        h.sync()

    with ThreadPoolExecutor() as pool:
        waited = False
        for _ in range(3):
            session = mirror.connect()
            session.execute("SELECT pg_last_wal_replay_lsn() >= '0/0'::pg_lsn")
            h.sync()
            time.sleep(1.3)
            delete()
            locker.execute("BEGIN; LOCK pg_proc")
            cleaner.execute("INSERT INTO t VALUES (3)")
            time.sleep(0.15)
            h.proxy.cut()
            time.sleep(0.03)
            prune()
            locker.execute("COMMIT")
            time.sleep(3)
            query = pool.submit(audit, session)
            waited |= not within(1, query.done)
            h.proxy.mend()
            if not within(4, query.done):
                break
        recovered = within(35, lambda: query.done() and mirror.status()["state"] == "live")
        saw = brief(mirror)
        mirror.stop()
    if not waited:
        missed("no audit waited for the lock")
    promise(recovered, str(saw))
