"""The link goes while the plant has a catalog locked, as it does in VACUUM FULL."""

import pytest
from small_labs import FOR_READERS, bring_up
from steps import add_readings, ask
from story import commit, position, wait_for_cause, wait_for_row
from verdict import open_bug, promise

from lab import wait_for

CATALOG = "pg_statistic"  # The planner reads it.
QUERY = "SELECT count(*) FROM readings WHERE value < 2"


@pytest.fixture
def h(new_lab):
    lab = new_lab(FOR_READERS)
    h = lab.historian
    add_readings(h)
    commit(h)
    bring_up(lab)
    (mirror,) = h.mirrors
    with h.primary.connect() as maintenance, h.primary.connect() as other:
        maintenance.execute(f"BEGIN; LOCK {CATALOG}")
        other.execute("SELECT pg_logical_emit_message(true, 'flush', '')")
        # A query of the mirror, or of the plant in a new session, could itself wait for that lock.
        flushed = position(other.execute("SELECT pg_current_wal_flush_lsn()::text").fetchone()[0])
        mirror.wait_until(lambda status: position(status["replayed_lsn"]) >= flushed, "replay the lock", 120)
        h.proxy.cut()
        wait_for_cause(mirror, "stale", "silence")
        maintenance.execute("COMMIT")
    return h


@open_bug("replay's lock on a catalog is kept until the link is back")
def test_a_stale_mirror_answers_a_query_that_needs_the_catalog(h):
    rows, error = ask(h.mirrors[0], QUERY, connect_timeout=10, options="-c statement_timeout=10s")
    promise(rows == 100, f"it answered {rows}: {error}")


def test_a_warning_names_the_catalog_until_the_link_is_back(h):
    (mirror,) = h.mirrors
    catalog = h.primary.value("SELECT %s::regclass::oid", CATALOG)
    database = h.primary.value("SELECT oid FROM pg_database WHERE datname = current_database()")
    warning = f"has locked relation {catalog} of database {database} (by OID), a catalog"
    mirror.wait_until(lambda status: warning in str(status["warnings"]), "name the catalog", 60)
    h.proxy.mend()
    wait_for_row(mirror, commit(h))
    mirror.wait_until(lambda status: warning not in str(status["warnings"]), "drop the warning", 60)
    wait_for(lambda: ask(mirror, QUERY)[0] == 100, "the answer", 60)
