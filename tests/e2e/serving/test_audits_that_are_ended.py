"""An audit outlives what happens to other readers, and a restart that can wait."""

import contextlib
import os
import signal

import pytest
from kits.audits import BEGIN, start
from small_labs import FOR_READERS, bring_up
from steps import ask, ended, within
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE

TABLES = "CREATE TABLE tags (n int); CREATE ROLE other LOGIN PASSWORD 'other' IN ROLE pgdiode_readers"


@pytest.mark.parametrize("command", ["ALTER ROLE other NOLOGIN", "DROP DATABASE spare"])
def test_a_stopped_session_that_must_end_neither_ends_an_audit_nor_holds_up_replay(start_lab, command):
    h, mirror = start(start_lab, TABLES, "audit")
    h.primary.sql("CREATE DATABASE spare")
    h.sync()
    login = {"user": "other", "password": "other", "dbname": "spare"}
    wait_for(lambda: ask(mirror, "SELECT 1", **login)[0], "the other reader's admission")
    with contextlib.closing(mirror.connect(**login)) as frozen, contextlib.closing(mirror.connect()) as audit:
        audit.execute("BEGIN; SELECT FROM tags")
        os.kill(frozen.info.backend_pid, signal.SIGSTOP)
        h.primary.sql(command)
        lsn = h.primary.lsn()
        replayed = within(30, lambda: ask(mirror, f"SELECT pg_last_wal_replay_lsn() >= '{lsn}'")[0])
        why = ended(audit)
    promise(replayed and not why, f"replayed: {replayed}; the audit: {why or 'goes on'}")


def test_the_restart_for_a_new_extension_waits_for_an_audit(start_lab):
    h, mirror = start(start_lab, TABLES, "audit")
    h.primary.configure({"shared_preload_libraries": "pg_stat_statements"})
    h.primary.restart()
    h.primary.sql("INSERT INTO tags VALUES (1)")
    h.sync()
    with contextlib.closing(mirror.connect()) as audit:
        audit.execute(f"{BEGIN}; SELECT FROM tags")
        h.primary.sql("CREATE EXTENSION pg_stat_statements")
        wait_for(lambda: "now preloads" in mirror.log(), "the mirror to learn of the library")
        ask(mirror, "SELECT pg_sleep(2)")
        why = ended(audit)
    promise(not why, f"the audit: {why or 'goes on'}")
    wait_for(lambda: ask(mirror, "SELECT count(*) > 0 FROM pg_stat_statements")[0], "the extension to work")


@pytest.mark.long
def test_an_audit_outlasts_a_raised_limit_while_the_sibling_is_down(new_lab):
    lab = new_lab(FOR_READERS, audit_mirrors=1)
    h, (live, mirror) = lab.historian, lab.historian.mirrors
    bring_up(lab)
    live.stop()
    h.primary.configure({"max_locks_per_transaction": 1024})
    h.primary.restart()
    lsn = h.primary.lsn()
    wait_for(lambda: mirror.has_replayed(lsn) or "insufficient parameter" in mirror.log(), "replay", PATIENCE)
    with wait_for(lambda: within(1, mirror.connect), "a session", PATIENCE) as audit:
        audit.execute(BEGIN)
        why = within(45, lambda: ended(audit))
        promise(not why, why)
    mirror.wait_for_lsn(h.primary.lsn(), PATIENCE)
