"""A library's settings have a dot in their names, like those that policies read, but hide no rows."""

from kits.rights import ALICE, audited, replay_held
from small_labs import bring_up
from steps import ask, within
from verdict import promise

from lab import wait_for


def test_a_setting_of_a_library_that_is_not_loaded_shuts_nobody_out(new_lab):
    """Bob loses a setting in the same commit, which tells when the mirror has judged it."""
    lab = audited(
        new_lab,
        """CREATE ROLE bob LOGIN PASSWORD 'bob' IN ROLE pgdiode_readers; ALTER ROLE bob SET app.t = 'north';
        ALTER ROLE alice SET plpgsql.check_asserts = on; ALTER ROLE alice SET auto_explain.log_timing = on""",
    )
    bring_up(lab)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    bob = {"user": "bob", "password": "bob"}
    wait_for(lambda: ask(mirror, **ALICE)[0] and ask(mirror, **bob)[0], "both to be let in")
    with replay_held(h):
        h.primary.sql(
            """ALTER ROLE alice SET plpgsql.check_asserts = off;
            ALTER ROLE alice RESET auto_explain.log_timing; ALTER ROLE bob SET app.t = 'south'"""
        )
        wait_for(lambda: ask(mirror, **bob)[1], "bob to be shut out", 90)
        refusal = within(3, lambda: ask(mirror, **ALICE)[1], 0.5)
        promise(not refusal, f"alice, who has lost no right, gets: {refusal}")
