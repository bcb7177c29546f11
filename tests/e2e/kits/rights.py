"""Readers who lose a right, also behind an audit."""

import contextlib
import os
import subprocess
import time
from pathlib import Path

import pytest
from small_labs import FOR_READERS, bring_up
from steps import add_readings, ask

from lab import wait_for
from lab.plant import PATIENCE, drop_slot, recycle_wal

WITNESSES = ["bob", "carol", "dave"]
WAITING = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename <> 'pgdiode'"
ALICE_AT_A_GAP = {"user": "alice", "password": "secret"}
# Each case has a reader and a schema of its own name, which @ stands for.
MEMOS = """
CREATE USER @ PASSWORD '@' IN ROLE pgdiode_readers;
CREATE ROLE @_group;
CREATE SCHEMA @; GRANT USAGE ON SCHEMA @ TO @;
CREATE TABLE memos (level int, note text) PARTITION BY LIST (level);
CREATE TABLE open_memos PARTITION OF memos FOR VALUES IN (1);
CREATE TABLE secret_memos PARTITION OF memos FOR VALUES IN (3);
CREATE TABLE old_memos PARTITION OF memos FOR VALUES IN (0);
INSERT INTO memos VALUES (1, 'open'), (3, 'secret');
REVOKE ALL ON ALL TABLES IN SCHEMA @ FROM pgdiode_readers;
GRANT SELECT (level, note) ON memos TO @;
"""
VIEW = "CREATE OR REPLACE VIEW memos AS SELECT level, note FROM all_memos"
HIDE = "REVOKE ALL ON memos FROM @; ALTER TABLE memos RENAME TO all_memos"
ONLY_VIEW = "REVOKE ALL ON ALL TABLES IN SCHEMA @ FROM pgdiode_readers; GRANT SELECT ON memos TO @"
DETACH = "ALTER TABLE memos DETACH PARTITION"
ALICE = {"user": "alice", "password": "secret"}
ADD_ALICE = "CREATE USER alice PASSWORD 'secret' IN ROLE pgdiode_readers"


def halt_at_a_gap(new_lab, lost_sql):
    lab = new_lab(FOR_READERS)
    h = lab.historian
    add_readings(h)
    h.primary.sql("CREATE USER alice PASSWORD 'secret' IN ROLE pgdiode_readers")
    bring_up(lab)
    h.sender.stop()
    drop_slot(h.primary)
    h.primary.sql(lost_sql)
    recycle_wal(h.primary)
    h.sender.start()
    h.mirrors[0].wait_for_state("halted", timeout=120)
    return h


def audited(new_lab, statements=""):
    lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1)
    add_readings(lab.historian)
    lab.historian.primary.sql(f"{ADD_ALICE}; {statements}")
    return lab


@contextlib.contextmanager
def replay_held(h):
    with contextlib.closing(h.mirrors[0].connect()) as audit:
        audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM readings")
        h.primary.sql("TRUNCATE readings")
        time.sleep(3)
        yield


def reads(server, name):
    return ask(server, "SELECT max(note) FROM memos", user=name, password=name)[0] == "secret"


def run(h, name, commands):
    with h.primary.connect() as plant:
        plant.execute(f"SET search_path = @; {commands}".replace("@", name))


@pytest.fixture
def held(new_lab, cleanup):
    """Gives a historian whose only mirror lets each reader read its secret, and replays no more."""

    def start(setups, **options):
        lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1, **options)
        h, mirror = lab.historian, lab.historian.mirrors[0]
        h.primary.sql("CREATE TABLE audited (n int)")
        for name, setup in setups.items():
            run(h, name, MEMOS + setup)
        bring_up(lab)
        audit = cleanup.enter_context(contextlib.closing(mirror.connect()))
        audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE audited")
        h.primary.sql("ALTER TABLE audited ADD later int")
        mirror.wait_until(lambda status: status["state"] != "live", "wait for the audit", PATIENCE)
        wait_for(lambda: all(reads(mirror, name) for name in setups), "all to read", PATIENCE)
        return h, mirror, audit

    return start


def postgres_from(major):
    for bin_dir in filter(None, os.environ.get("PGDIODE_PG_BINS", "").split(":")):
        version = subprocess.check_output([Path(bin_dir, "postgres"), "--version"], text=True)
        if int(version.split()[2].split(".")[0]) >= major:
            return bin_dir
    pytest.skip(f"needs PostgreSQL {major} or later in PGDIODE_PG_BINS")
