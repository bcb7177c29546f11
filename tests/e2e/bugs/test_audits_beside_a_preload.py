"""An audit outlives the plant's new preloaded library, in whichever order the plant installs it."""

import contextlib

import pytest
from steps import ended, within
from test_readers_the_guard_misses import BEGIN, start
from verdict import open_bug, promise

from lab import wait_for

REFUSED = open_bug("the extension's database is refused until the restart", race=True)


@pytest.mark.parametrize("database", [pytest.param("postgres", marks=REFUSED), "works"])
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
