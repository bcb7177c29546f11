"""The plant revokes something and drops it at once, so that no report can show the revocation."""

import contextlib

import psycopg
import pytest
from kits.rights import HIDE, ONLY_VIEW, VIEW, postgres_from, reads, run
from steps import ask, ended

from lab import wait_for
from lab.plant import PATIENCE

DROP = "REVOKE ALL ON memos FROM @; COMMIT; DROP TABLE memos"
REMAKE = """DROP TABLE memos; CREATE TABLE memos AS SELECT 3 AS level, 'secret' AS note;
REVOKE ALL ON memos FROM pgdiode_readers"""
NARROW = f"{HIDE}; {VIEW}; CREATE VIEW narrow AS SELECT * FROM all_memos WHERE level = 1; {ONLY_VIEW}"
SWAP = "GRANT SELECT ON narrow TO @; DROP VIEW memos; ALTER VIEW narrow RENAME TO memos"
FUNCTION = "CREATE FUNCTION note() RETURNS text SECURITY DEFINER LANGUAGE sql AS $$SELECT '{}'$$"
NOTE = "SELECT max(note) FROM memos"
CALL = "SELECT note()"
PARTITION = "SELECT max(note) FROM secret_memos"
BOTH = "GRANT SELECT ON memos, secret_memos TO @"
RETAIN = "DROP TABLE secret_memos"
CHILD = """CREATE TABLE parent (level int); CREATE TABLE child (note text) INHERITS (parent);
INSERT INTO child VALUES (3, 'secret'); GRANT SELECT ON parent, child TO @"""
OWNED = """SELECT lo_from_bytea(n, 'secret') FROM generate_series({0}) n;
DO $$ DECLARE n int; BEGIN FOR n IN SELECT generate_series({0}) LOOP
EXECUTE format('ALTER LARGE OBJECT %s OWNER TO @', n); END LOOP; END $$"""


def large_object(oid):
    return f"SELECT encode(lo_get({oid}), 'escape')"


# Each has a setup, a change, and the reader's query.
LOST = {
    "dropped": ("", DROP, NOTE),
    "remade_closed": ("", REMAKE, NOTE),
    "swapped": (NARROW, SWAP, NOTE),
    "column_dropped": ("", "REVOKE ALL (note) ON memos FROM @; ALTER TABLE memos DROP note", NOTE),
    "function_dropped": (FUNCTION.format("secret"), "DROP FUNCTION note", CALL),
    "function_remade": (FUNCTION.format("secret"), f"DROP FUNCTION note; {FUNCTION.format('open')}", CALL),
    "unlinked": (
        "SELECT lo_from_bytea(77, 'secret'); GRANT SELECT ON LARGE OBJECT 77 TO @",
        "REVOKE ALL ON LARGE OBJECT 77 FROM @; SELECT lo_unlink(77)",
        large_object(77),
    ),
    "given_away": (
        OWNED.format("4090, 4100"),
        "ALTER LARGE OBJECT 4098 OWNER TO postgres; SELECT lo_create(0) FROM generate_series(1, 1500)",
        large_object(4098),
    ),
    "given_and_unlinked": (
        OWNED.format("9000, 9012, 3"),
        "ALTER LARGE OBJECT 9006 OWNER TO postgres; SELECT lo_unlink(9006)",
        large_object(9006),
    ),
    "partition_alone": (
        f"{BOTH}; REVOKE ALL ON memos FROM @; GRANT SELECT (note) ON memos TO @",
        RETAIN,
        PARTITION,
    ),
    "partition_beside_a_policy": (
        f"{BOTH}; ALTER TABLE memos ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON memos USING (level <> 1)",
        RETAIN,
        PARTITION,
    ),
    "partition_with_parent": (BOTH, "DROP TABLE memos", PARTITION),
    "wider_child": (CHILD, "DROP TABLE child", "SELECT max(note) FROM child"),
}
KEPT = {
    "retention": ("", "DROP TABLE old_memos, open_memos", NOTE),
    "remade_open": ("", f"{REMAKE}; GRANT SELECT ON memos TO @", NOTE),
    "same_function": (FUNCTION.format("secret"), f"DROP FUNCTION note; {FUNCTION.format('secret')}", CALL),
    "other_column": (
        "ALTER TABLE memos ADD x int; GRANT SELECT (x) ON memos TO @",
        "ALTER TABLE memos DROP x",
        NOTE,
    ),
}


def sees(server, name, query):
    return ask(server, query, user=name, password=name)[0] == "secret"


@pytest.mark.parametrize("major", [None, 14, 18])
def test_what_the_plant_has_dropped_cannot_be_opened_and_no_session_ends(held, cleanup, major):
    cases = KEPT | LOST
    setups = {name: setup for name, (setup, _, _) in cases.items()} | {"auditor": "", "unseen_drop": ""}
    setups["dumper"] = BOTH
    h, mirror, audit = held(setups, **({"pg_bin": postgres_from(major)} if major else {}))
    sessions = {
        name: cleanup.enter_context(contextlib.closing(mirror.connect(user=name, password=name)))
        for name in setups
    }
    sessions["auditor"].execute(f"BEGIN; {NOTE}")
    run(h, "auditor", "DROP TABLE memos")
    run(h, "dumper", RETAIN)
    for name, (_, change, query) in cases.items():
        assert sees(mirror, name, query), name
        run(h, name, change)
        assert sees(h.primary, name, query) == (name in KEPT), name

    def seeing():
        return {name for name, (_, _, query) in cases.items() if sees(mirror, name, query)}

    wait_for(lambda: seeing() == set(KEPT), "only those who have lost nothing to read", PATIENCE)
    assert all(sees(mirror, "given_away", large_object(oid)) for oid in (4090, 4095, 4096, 4097, 4099, 4100))
    assert all(sees(mirror, "given_and_unlinked", large_object(oid)) for oid in (9000, 9003, 9009, 9012))
    assert sees(mirror, "dumper", PARTITION), "pg_dump reads each partition by its own name"

    # The plant's DROP would have waited for this transaction.
    assert not reads(mirror, "auditor")
    assert sessions["auditor"].execute(NOTE).fetchone() == ("secret",)
    sessions["auditor"].execute("COMMIT")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="The plant has dropped"):
        sessions["auditor"].execute(NOTE)

    h.sender.stop()
    run(h, "unseen_drop", DROP)
    h.sender.start()
    wait_for(lambda: not reads(mirror, "unseen_drop"), "a drop that no sender saw to count", PATIENCE)
    assert seeing() == set(KEPT)
    # A report may have come between a REVOKE and its drop.
    lost_nothing = set(setups) - {"dropped"}
    assert not ended(audit) and not [name for name in lost_nothing if ended(sessions[name])]


def test_an_unlinked_large_object_is_closed_in_any_group_of_readers(held):
    outsider = "CREATE ROLE auditors ROLE reader, @; GRANT CONNECT ON DATABASE postgres TO auditors"
    setup = f"{OWNED.format('9000, 9099, 3')}; {outsider}; REVOKE pgdiode_readers FROM @"
    h, mirror, _ = held({"ann": setup}, config={"h1-audit-mirror-1": {"postgres.reader_group": "auditors"}})
    assert sees(mirror, "ann", large_object(9048))
    run(h, "ann", "ALTER LARGE OBJECT 9048 OWNER TO postgres; SELECT lo_unlink(9048)")
    wait_for(lambda: not sees(mirror, "ann", large_object(9048)), "the object to close", PATIENCE)
    assert all(sees(mirror, "ann", large_object(oid)) for oid in range(9000, 9100, 3) if oid != 9048)
