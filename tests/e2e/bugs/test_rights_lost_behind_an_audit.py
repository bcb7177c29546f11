"""While an audit holds replay up, a reader goes on reading what the plant has since hidden from them."""

import contextlib

import pytest
from small_labs import FOR_READERS, bring_up
from steps import ask, within
from verdict import open_bug, promise

from lab import wait_for
from lab.plant import PATIENCE

SCHEMA = """
CREATE USER ann PASSWORD 'ann' IN ROLE pgdiode_readers;
CREATE USER witness PASSWORD 'witness' IN ROLE pgdiode_readers;
CREATE TABLE audited (n int);
CREATE TABLE memos (level int, note text) PARTITION BY LIST (level);
CREATE TABLE open_memos PARTITION OF memos FOR VALUES IN (1);
CREATE TABLE secret_memos PARTITION OF memos FOR VALUES IN (3);
INSERT INTO memos VALUES (1, 'open'), (3, 'secret');
CREATE TABLE marker AS SELECT 'secret' AS note;
REVOKE ALL ON memos, open_memos, secret_memos, marker FROM pgdiode_readers;
GRANT SELECT (level, note) ON memos TO ann;
GRANT SELECT ON marker TO witness;
"""
POLICY = "ALTER TABLE memos ENABLE ROW LEVEL SECURITY; CREATE POLICY cleared ON memos USING"
BY_SETTING = f"{POLICY} (level <= current_setting('app.level')::int)"


def reads(server, user="ann", table="memos"):
    return ask(server, f"SELECT max(note) FROM {table}", user=user, password=user)[0] == "secret"


@pytest.fixture
def held(new_lab, cleanup):
    """`held(setup)` gives a historian whose only mirror lets ann read the secret, and replays no more."""

    def start(setup=""):
        lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1)
        h, mirror = lab.historian, lab.historian.mirrors[0]
        h.primary.sql(SCHEMA + setup)
        bring_up(lab)
        audit = cleanup.enter_context(contextlib.closing(mirror.connect()))
        audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE audited")
        h.primary.sql("ALTER TABLE audited ADD later int")
        mirror.wait_until(lambda status: status["state"] != "live", "wait for the audit", PATIENCE)
        wait_for(lambda: reads(mirror) and reads(mirror, "witness", "marker"), "both to read", PATIENCE)
        return h

    return start


def promise_it_counts(h, change):
    (mirror,) = h.mirrors
    h.primary.sql(change)
    assert not reads(h.primary)
    h.primary.sql("REVOKE SELECT ON marker FROM witness")
    wait_for(lambda: not reads(mirror, "witness", "marker"), "a later plain REVOKE to count", PATIENCE)
    within(10, lambda: not reads(mirror), 0.5)
    promise(not within(20, lambda: reads(mirror), 0.5), "whether ann is kept from the secret")


@open_bug("settings of a database, and of all roles, are not reported")
@pytest.mark.parametrize(
    "before, after",
    [("DATABASE postgres", "DATABASE postgres"), ("ROLE ALL", "ROLE ALL"), ("DATABASE postgres", "ROLE ann")],
    ids=["database", "all_roles", "overridden"],
)
def test_a_setting_that_a_policy_reads_counts(held, before, after):
    h = held(f"{BY_SETTING}; ALTER {before} SET app.level = 3")
    promise_it_counts(h, f"ALTER {after} SET app.level = 1")


@open_bug("a dropped column is reported as open to all")
def test_a_revoked_column_stays_closed_once_it_is_dropped(held):
    h = held()
    h.primary.sql("REVOKE SELECT (note) ON memos FROM ann")
    wait_for(lambda: not reads(h.mirrors[0]), "the REVOKE to count", PATIENCE)
    promise_it_counts(h, "ALTER TABLE memos DROP note")


@open_bug("pg_inherits is not reported")
def test_a_detached_partition_counts(held):
    promise_it_counts(held(), "ALTER TABLE memos DETACH PARTITION secret_memos")


@open_bug("the definitions of views are not reported")
def test_a_narrowed_view_counts(held):
    view = "CREATE OR REPLACE VIEW memos AS SELECT * FROM all_memos"
    h = held(f"REVOKE ALL ON memos FROM ann; ALTER TABLE memos RENAME TO all_memos; {view}")
    promise_it_counts(h, f"{view} WHERE level = 1")


@open_bug("groups count even if their rights are not inherited")
def test_a_revoked_connect_counts_for_a_reader_who_inherits_nothing(held):
    h = held(
        """ALTER USER ann NOINHERIT; REVOKE CONNECT ON DATABASE postgres FROM PUBLIC;
        GRANT CONNECT ON DATABASE postgres TO ann, pgdiode, pgdiode_readers"""
    )
    promise_it_counts(h, "REVOKE CONNECT ON DATABASE postgres FROM ann")


@open_bug("a new membership counts only if a restrictive policy names the group")
def test_joining_a_group_that_a_policy_excludes_counts(held):
    h = held(f"CREATE ROLE contractors; {POLICY} (NOT pg_has_role('contractors', 'MEMBER'))")
    promise_it_counts(h, "GRANT contractors TO ann")
