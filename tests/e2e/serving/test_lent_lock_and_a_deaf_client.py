"""A client that has stopped reading does not hold up a live mirror, even on a table whose lock was lent."""

import contextlib

import pytest
from steps import brief, shows, within
from story import commit, wait_for_row
from verdict import promise

from lab import wait_for

MIGRATION = "ALTER TABLE meters ADD unit text"


@pytest.mark.parametrize("lent", [True, False])
def test_a_client_that_stops_reading_a_locked_table_is_disconnected(start_lab, lent):
    h = start_lab(receivers=1, primary_settings={"autovacuum": "off"}).historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE meters AS SELECT generate_series(1, 10) AS id")
    wait_for_row(mirror, commit(h))
    if lent:
        with h.primary.connect() as migration:
            migration.execute(f"BEGIN; {MIGRATION}")
            wait_for_row(mirror, commit(h))
            h.proxy.cut()
            migration.execute("COMMIT")

    with contextlib.closing(mirror.connect()) as deaf:
        # Each row is larger than any socket.
        deaf.pgconn.send_query(b"SELECT repeat('x', 30000000 + id) FROM meters")
        stuck = f"SELECT wait_event = 'ClientWrite' FROM pg_stat_activity WHERE pid = {deaf.info.backend_pid}"
        wait_for(lambda: mirror.value(stuck), "a full socket", 120)
        if lent:
            h.proxy.mend()
        else:
            h.primary.sql(MIGRATION)
        row = commit(h)
        promise(
            within(20 if lent else 120, lambda: shows(mirror, row)),
            f"with the client still there, the mirror says {brief(mirror)}",
        )
