"""A stale mirror goes on answering, even if the plant went silent in the middle of a migration."""

import psycopg
import pytest
from story import commit, wait_for_cause, wait_for_row
from verdict import open_bug, promise

from lab import wait_for

BUG = open_bug("a lock whose commit does not come keeps its table from all readers")


@pytest.mark.parametrize("finished", [pytest.param(False, marks=BUG), True])
def test_a_stale_mirror_answers(start_lab, finished):
    h = start_lab(receivers=1, audit_mirrors=1).historian
    h.primary.sql("CREATE TABLE meters AS SELECT 1 AS id")
    with h.primary.connect() as migration:
        migration.execute("BEGIN; ALTER TABLE meters ADD unit text")
        if finished:
            migration.execute("COMMIT")
        row = commit(h)
        for mirror in h.mirrors:
            wait_for_row(mirror, row)
        h.proxy.cut()
        migration.execute("COMMIT")

    silent = []
    oid = h.primary.value("SELECT 'meters'::regclass::oid")
    for mirror in h.mirrors:
        wait_for_cause(mirror, "stale", "silence")
        with mirror.connect() as session:
            session.execute("SET statement_timeout = '10s'")
            try:
                assert session.execute("SELECT id FROM meters").fetchall() == [(1,)]
            except psycopg.errors.QueryCanceled:
                wait_for(lambda: f"locked relation {oid} " in str(mirror.status()["warnings"]), "a warning")
                silent.append(mirror.name)
    promise(not silent, f"these name the lock, but gave no answer in 10 s: {silent}")
