"""A stale mirror goes on answering, even if the plant went silent in the middle of a migration."""

import contextlib

import psycopg
import pytest
from story import commit, wait_for_cause, wait_for_row
from verdict import promise

from lab import wait_for


@pytest.mark.parametrize("finished", [False, True])
def test_a_stale_mirror_answers(start_lab, finished):
    h = start_lab(receivers=1, audit_mirrors=1).historian
    h.primary.sql("CREATE TABLE meters AS SELECT 1 AS id")
    with h.primary.connect() as migration:
        migration.execute("BEGIN; ALTER TABLE meters ADD unit text")
        h.primary.sql("CHECKPOINT")  # It lists the lock again.
        if finished:
            migration.execute("COMMIT")
        row = commit(h)
        for mirror in h.mirrors:
            wait_for_row(mirror, row)
        h.proxy.cut()
        migration.execute("TRUNCATE meters; INSERT INTO meters VALUES (2, 'kWh'); COMMIT")

    silent = []
    with contextlib.ExitStack() as stack:
        for mirror in h.mirrors:
            wait_for_cause(mirror, "stale", "silence")
            session = stack.enter_context(contextlib.closing(mirror.connect()))
            session.execute("SET statement_timeout = '10s'; BEGIN")
            try:
                assert session.execute("SELECT id FROM meters").fetchall() == [(1,)]
            except psycopg.errors.QueryCanceled:
                silent.append(mirror.name)
        promise(not silent, f"these gave no answer in 10 s: {silent}")

        # Replay needs its lock again. It ends the live mirror's reader, and waits for the audit.
        live, audit = h.mirrors
        h.proxy.mend()
        row = commit(h)
        wait_for_row(live, row)
        wait_for(lambda: "replay waits" in str(audit.status()["warnings"]), "the audit to hold replay up", 60)
        assert session.execute("SELECT id FROM meters").fetchall() == [(1,)]
    for mirror in h.mirrors:
        wait_for_row(mirror, row)
        assert mirror.value("SELECT id || unit FROM meters") == "2kWh"
        assert "no longer recorded" not in mirror.log()
