"""An audit outlives the plant's new preloaded library, in whichever order the plant installs it."""

import contextlib

import psycopg
import pytest
from kits.audits import BEGIN, start
from steps import ask, ended, within
from verdict import promise

from lab import wait_for


@pytest.mark.parametrize("database", ["postgres", "works"])
def test_an_audit_outlives_the_preload_of_an_extension_that_was_created_first(start_lab, database):
    h, mirror = start(start_lab, "CREATE TABLE tags (n int)", "audit")
    h.primary.sql("CREATE DATABASE works")
    with h.primary.connect(dbname=database) as plant:
        plant.execute("CREATE EXTENSION pg_stat_statements")
    h.sync()
    with contextlib.closing(mirror.connect()) as audit:
        audit.execute(f"{BEGIN}; SELECT FROM tags")
        h.primary.configure({"shared_preload_libraries": "pg_stat_statements"})
        h.primary.restart()
        wait_for(lambda: "now preloads" in mirror.log(), "the mirror to learn of the library", 120)
        why = within(8, lambda: ended(audit))
    promise(not why, f"the audit: {why or 'goes on'}")


def test_no_new_transaction_is_answered_without_the_library_that_an_audit_holds_up(start_lab):
    h, mirror = start(start_lab, "CREATE TABLE tags (n int); CREATE EXTENSION pg_stat_statements", "audit")
    with contextlib.ExitStack() as stack:
        long, short, idle = (stack.enter_context(contextlib.closing(mirror.connect())) for _ in range(3))
        for audit in (long, short):
            audit.execute(f"{BEGIN}; SELECT FROM tags")
        h.primary.configure({"shared_preload_libraries": "pg_stat_statements"})
        h.primary.restart()
        wait_for(lambda: ended(idle), "the idle session to end", 120)
        assert not ask(mirror, "SELECT 1")[0]
        promise(not ended(short), "an audit has ended with the idle session")
        with contextlib.suppress(psycopg.OperationalError):
            short.execute("COMMIT")
        wait_for(lambda: ended(short), "the session to end with its audit", 60)
        assert "Repair it" not in str(mirror.status())
        promise(not ended(long), "the other audit has ended too")
    wait_for(
        lambda: ask(mirror, "SELECT count(*) > 0 FROM pg_stat_statements")[0], "the library to load", 120
    )
