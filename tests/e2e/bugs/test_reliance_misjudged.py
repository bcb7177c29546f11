"""Behind an audit, a mirror misjudges from whom a changed function, view or partition hides rows."""

import contextlib

import pytest
from kits.rights import DETACH, HIDE, ONLY_VIEW, VIEW, reads, run
from steps import ended, within
from verdict import open_bug, promise

from lab import wait_for
from lab.plant import PATIENCE


pytestmark = pytest.mark.long

CLOSED = "CREATE SCHEMA closed; REVOKE ALL ON SCHEMA closed FROM pgdiode_readers"
TIDY = "CREATE OR REPLACE FUNCTION closed.tidy() RETURNS int SECURITY DEFINER RETURN {}"
JOINED = "CREATE OR REPLACE VIEW memos AS SELECT note FROM all_memos m JOIN levels l ON l.level = m.level"
WITH_JOIN = f"{HIDE}; CREATE TABLE levels AS SELECT 3 AS level; {JOINED}; {ONLY_VIEW}"
GRANT = "GRANT SELECT ON secret_memos TO @"
LIST = """CREATE OR REPLACE FUNCTION closed.listed() RETURNS TABLE (level int, note text)
    SECURITY DEFINER BEGIN ATOMIC SELECT * FROM all_memos WHERE {}; END"""
LISTED = "CREATE OR REPLACE VIEW memos AS SELECT * FROM closed.listed()"
WITH_VIEW = f"{HIDE}; {VIEW}; {ONLY_VIEW}"
OWNED = f"{WITH_VIEW}; GRANT SELECT ON all_memos TO @_group; ALTER VIEW memos OWNER TO @_group"
OWNER_LOSES = "REVOKE ALL ON all_memos FROM @_group"
READS_ALL = f"{OWNED}; GRANT pg_read_all_data TO @_group"
SECURE = "ALTER TABLE all_memos ENABLE ROW LEVEL SECURITY"


def case(name, setup, change, bug=None, race=False):
    return pytest.param(setup, change, id=name, marks=[open_bug(bug, race)] if bug else [])


def change_and_wait(h, mirror, change):
    """Until a detachment in the same commit has counted, which is the slowest of all losses."""
    run(h, "ann", f"{change}; ALTER TABLE witness.memos DETACH PARTITION witness.secret_memos")
    wait_for(lambda: not reads(mirror, "witness"), "the commit to count", PATIENCE)


@pytest.mark.parametrize(
    "setup, change",
    [
        case("closed_function", f"{CLOSED}; {TIDY.format(1)}", TIDY.format(2)),
        case(
            "revoked_function",
            f"{CLOSED}; {TIDY.format(1)}; REVOKE ALL ON FUNCTION closed.tidy FROM PUBLIC",
            TIDY.format(2),
        ),
        case(
            "same_join_after_a_new_column",
            WITH_JOIN,
            f"ALTER TABLE all_memos ADD x int; {JOINED}",
            "a join's stored form lists all columns of its tables, and is hashed",
            race=True,
        ),
        case("same_join", WITH_JOIN, JOINED),
        case("made_again", WITH_JOIN, f"DROP VIEW memos; {JOINED}; {ONLY_VIEW}"),
        case(
            "another_role_loses_the_views_table",
            f"{WITH_JOIN}; GRANT SELECT ON levels TO @_group",
            "REVOKE ALL ON levels FROM @_group",
        ),
        case(
            "policy_on_the_owners_own_table",
            f"""{WITH_JOIN}; GRANT SELECT ON all_memos TO @_group;
            ALTER TABLE levels OWNER TO @_group; ALTER VIEW memos OWNER TO @_group""",
            "ALTER TABLE levels ENABLE ROW LEVEL SECURITY",
        ),
        case(
            "owner_keeps_columns", OWNED, f"{OWNER_LOSES}; GRANT SELECT (level, note) ON all_memos TO @_group"
        ),
        case("owner_bypasses_policies", f"{OWNED}; ALTER ROLE @_group BYPASSRLS", SECURE),
        case("owner_reads_all_data", READS_ALL, OWNER_LOSES),
        case(
            "owner_loses_part_of_a_word",
            """CREATE TABLE log (n int); GRANT SELECT ON log TO @_group;
            CREATE FUNCTION tally() RETURNS bigint SECURITY DEFINER LANGUAGE sql
            AS 'SELECT count(*) FROM pg_catalog.pg_class'; ALTER FUNCTION tally OWNER TO @_group""",
            "REVOKE ALL ON log FROM @_group",
        ),
    ],
)
def test_a_reader_who_loses_nothing_goes_on(held, setup, change):
    h, mirror, _ = held({"ann": setup, "witness": ""})
    with contextlib.closing(mirror.connect(user="ann", password="ann")) as session:
        change_and_wait(h, mirror, change)
        assert reads(h.primary, "ann")
        promise(not within(2, lambda: ended(session)), "whether ann's session was ended")


@pytest.mark.parametrize(
    "setup, change",
    [
        case("detached", "", f"{DETACH} secret_memos"),
        case(
            "closed_function_under_a_view",
            f"{HIDE}; {CLOSED}; {LIST.format('true')}; {LISTED}; {ONLY_VIEW}",
            LIST.format("level = 1"),
        ),
        case(
            "detached_in_a_closed_schema",
            f"{GRANT}; {CLOSED}; ALTER TABLE secret_memos SET SCHEMA closed",
            f"{DETACH} closed.secret_memos",
        ),
        case(
            "detached_with_row_security",
            f"{GRANT}; ALTER TABLE secret_memos ENABLE ROW LEVEL SECURITY",
            f"{DETACH} secret_memos",
        ),
        case(
            "view_of_a_closed_function",
            f"""{HIDE}; {CLOSED}; CREATE FUNCTION closed.listed() RETURNS TABLE (level int, note text)
            SECURITY DEFINER BEGIN ATOMIC TABLE all_memos; END; {LISTED}; {ONLY_VIEW}""",
            f"{LISTED} WHERE level = 1",
        ),
        case("owner_loses_a_column", OWNED, f"{OWNER_LOSES}; GRANT SELECT (level) ON all_memos TO @_group"),
        case("owner_is_bound_by_policies", READS_ALL, SECURE),
        case("owner_loses_both", READS_ALL, f"{OWNER_LOSES}; REVOKE pg_read_all_data FROM @_group"),
        case(
            "swapped_for_an_older_view",
            f"{WITH_VIEW}; CREATE VIEW narrow AS SELECT * FROM all_memos WHERE level = 1",
            "DROP VIEW memos; ALTER VIEW narrow RENAME TO memos",
        ),
    ],
)
def test_a_reader_loses_what_the_plant_hides(held, setup, change):
    h, mirror, _ = held({"ann": setup, "witness": ""})
    change_and_wait(h, mirror, change)
    assert not reads(h.primary, "ann")
    promise(within(5, lambda: not reads(mirror, "ann")), "whether ann is kept from the secret")
