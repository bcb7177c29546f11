"""While an audit holds replay up, readers lose what the plant hides from them, and others go on."""

import contextlib

import pytest
from kits.rights import DETACH, HIDE, ONLY_VIEW, VIEW, postgres_from, reads, run
from steps import ask, ended, within
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE

POLICY = "ALTER TABLE memos ENABLE ROW LEVEL SECURITY; CREATE POLICY cleared ON memos USING"
INNER_VIEW = VIEW.replace("VIEW memos", "VIEW inner_memos")
CLEARANCE = "CREATE OR REPLACE FUNCTION @_level() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"
DEFINER = "CREATE OR REPLACE FUNCTION listed() RETURNS SETOF @_rows SECURITY DEFINER BEGIN ATOMIC {}; END"
JOIN = "GRANT @_group TO @"

LOSSES = {
    "detached": ("", f"{DETACH} secret_memos"),
    "detached_under_a_view": (
        f"{HIDE}; {VIEW}; {ONLY_VIEW}",
        "ALTER TABLE all_memos DETACH PARTITION secret_memos",
    ),
    "narrowed": (f"{HIDE}; {VIEW}; {ONLY_VIEW}", f"{VIEW} WHERE level = 1"),
    "narrowed_within": (
        f"{HIDE}; {INNER_VIEW}; CREATE VIEW memos AS TABLE inner_memos; {ONLY_VIEW}",
        f"{INNER_VIEW} WHERE level = 1",
    ),
    "policys_function": (
        f"""{CLEARANCE.format(3)};
        CREATE FUNCTION allowed(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 <= @.@_level()';
        {POLICY} (allowed(level))""",
        CLEARANCE.format(1),
    ),
    "function_made_again": (
        f"""{CLEARANCE.format(3)};
        CREATE FUNCTION allowed(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 <= @.@_level()';
        {POLICY} (allowed(level))""",
        f"DROP FUNCTION @_level; {CLEARANCE.format(1)}",
    ),
    "owners_function": (
        f"""{HIDE}; ALTER TABLE all_memos RENAME TO @_rows; {DEFINER.format("TABLE @_rows")};
        REVOKE ALL ON FUNCTION listed FROM PUBLIC; GRANT ALL ON FUNCTION listed TO @;
        CREATE VIEW memos AS SELECT * FROM listed(); {ONLY_VIEW}""",
        DEFINER.format("SELECT * FROM @_rows WHERE level = 1"),
    ),
    "excluded": (f"{POLICY} (NOT pg_has_role('@_group', 'MEMBER'))", JOIN),
    "compared": (f"{POLICY} (pg_has_role('@_group', 'MEMBER') = false)", JOIN),
    "no_heir": (
        """REVOKE pgdiode_readers FROM @; ALTER USER @ NOINHERIT; GRANT pgdiode_readers TO @;
        REVOKE CONNECT ON DATABASE postgres FROM PUBLIC;
        GRANT CONNECT ON DATABASE postgres TO @, pgdiode, pgdiode_readers""",
        "REVOKE CONNECT ON DATABASE postgres FROM @",
    ),
    "one_of_many_large_objects": (
        f"""SELECT lo_from_bytea(4242, 'secret'), count(lo_create(0)) FROM generate_series(1, 1500);
        ALTER LARGE OBJECT 4242 OWNER TO @;
        {HIDE}; CREATE VIEW memos AS SELECT encode(lo_get(4242), 'escape') note; {ONLY_VIEW}""",
        "ALTER LARGE OBJECT 4242 OWNER TO postgres; SELECT lo_create(0) FROM generate_series(1, 10)",
    ),
    "column_dropped_later": ("", "REVOKE SELECT (note) ON memos FROM @"),
}
HARMLESS = {
    "new_partitions": (
        "",
        """CREATE TABLE a PARTITION OF memos FOR VALUES IN (4);
        CREATE TABLE b (LIKE memos); ALTER TABLE memos ATTACH PARTITION b FOR VALUES IN (5)""",
    ),
    "retention": ("", f"{DETACH} old_memos; COMMIT; DROP TABLE old_memos, open_memos"),
    "detached_but_granted": ("", f"{DETACH} old_memos; GRANT SELECT ON old_memos TO @"),
    "dropped_column": (
        "ALTER TABLE memos ADD x int; GRANT SELECT (x) ON memos TO @",
        "ALTER TABLE memos DROP x",
    ),
    "view_of_an_open_table": (
        f"{HIDE}; {VIEW}; {ONLY_VIEW}; GRANT SELECT ON all_memos TO @",
        f"{VIEW} WHERE level = 3",
    ),
    "same_view": (f"{HIDE}; {VIEW}; {ONLY_VIEW}", f"ALTER TABLE all_memos ADD x int; {VIEW}"),
    "plain_function": (CLEARANCE.format(3), CLEARANCE.format(1)),
    "plain_function_made_again": (CLEARANCE.format(3), f"DROP FUNCTION @_level; {CLEARANCE.format(1)}"),
    "included": (f"{POLICY} (level = 3 OR pg_has_role('@_group', 'MEMBER'))", JOIN),
    "unread_setting": (f"{POLICY} (true)", "ALTER DATABASE postgres SET app.release = 2"),
}


@pytest.mark.parametrize("major", [None, 18])
def test_each_way_to_hide_rows_counts_and_ordinary_changes_do_not(held, major):
    cases = HARMLESS | LOSSES
    setups = {"witness": ""} | {name: setup for name, (setup, _) in cases.items()}
    h, mirror, audit = held(setups, **({"pg_bin": postgres_from(major)} if major else {}))
    with contextlib.ExitStack() as stack:
        sessions = {
            name: stack.enter_context(contextlib.closing(mirror.connect(user=name, password=name)))
            for name in HARMLESS
        }
        for name, (_, change) in cases.items():
            run(h, name, change)
            assert reads(h.primary, name) == (name in HARMLESS), name

        def reading():
            return [name for name in LOSSES if reads(mirror, name)]

        promise(within(PATIENCE, lambda: not reading(), 0.5), f"those who still read: {reading()}")
        run(
            h, "column_dropped_later", "ALTER TABLE memos DROP note; REVOKE ALL ON witness.memos FROM witness"
        )
        wait_for(lambda: not reads(mirror, "witness"), "a REVOKE in the same commit to count", PATIENCE)
        promise(not reading(), f"those who read again: {reading()}")
        disturbed = [name for name, session in (sessions | {"audit": audit}).items() if ended(session)]
        promise(not disturbed, f"those who lost nothing, and were shut out: {disturbed}")

    run(h, "detached", "GRANT SELECT ON secret_memos TO @")
    run(h, "narrowed", VIEW)
    wait_for(lambda: reads(mirror, "detached") and reads(mirror, "narrowed"), "both to be let in", PATIENCE)


@pytest.mark.parametrize(
    "before, after",
    [
        ("DATABASE postgres", "DATABASE postgres"),
        ("ROLE ALL", "ROLE ALL"),
        ("DATABASE postgres", "ROLE ann"),
        ("DATABASE template1", "ROLE ann"),
    ],
    ids=["database", "all_roles", "overridden", "first_value"],
)
def test_a_setting_that_a_policy_reads_counts(held, before, after):
    policy = f"{POLICY} (level <= coalesce(current_setting('app.level', true)::int, 3))"
    h, mirror, audit = held({"ann": f"{policy}; ALTER {before} SET app.level = 3"})
    h.primary.sql(f"ALTER {after} SET app.level = 1")
    assert not reads(h.primary, "ann")
    promise(within(PATIENCE, lambda: not reads(mirror, "ann"), 0.5), "whether ann is kept from the secret")
    assert not ended(audit)


@pytest.mark.parametrize(
    "setup, change",
    [
        ("", f"DROP VIEW memos; {VIEW} WHERE level = 1; {ONLY_VIEW}"),
        ("", f"DROP VIEW memos; {VIEW}; REVOKE ALL ON memos FROM pgdiode_readers"),
        (
            "GRANT SELECT ON all_memos TO @_group; ALTER VIEW memos OWNER TO @_group",
            "REVOKE SELECT ON all_memos FROM @_group",
        ),
    ],
    ids=["made_again_narrower", "made_again_closed", "owner_loses_the_table"],
)
def test_a_loss_through_a_view_counts(held, setup, change):
    h, mirror, _ = held({"ann": f"{HIDE}; {VIEW}; {ONLY_VIEW}; {setup}", "witness": ""})
    run(h, "ann", change)
    assert not reads(h.primary, "ann")
    run(h, "witness", "REVOKE ALL ON memos FROM @")
    wait_for(lambda: not reads(mirror, "witness"), "a later REVOKE to count", PATIENCE)

    def kept_out():
        """A login that only times out is no refusal."""
        note, error = ask(mirror, "SELECT max(note) FROM memos", user="ann", password="ann")
        return note != "secret" and "timeout" not in (error or "")

    promise(within(10, kept_out, 0.5), "whether ann is kept from the secret")
