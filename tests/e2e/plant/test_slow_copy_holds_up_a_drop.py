"""A base copy over a slow network gives way to DROP DATABASE."""

import time

import pytest
from kits.plant_network import Network
from psycopg.conninfo import make_conninfo
from small_labs import FOR_COPIES
from steps import missed, within
from verdict import promise

from lab import wait_for


@pytest.mark.long
@pytest.mark.timed
def test_a_slow_copy_does_not_hold_up_drop_database(new_lab, after_labs):
    """The sender gets 6 MB/s from the primary, which has a table of 120 MB."""
    lab = new_lab(FOR_COPIES, mirrors=0)
    h = lab.historian
    h.primary.sql("CREATE TABLE sparse WITH (fillfactor = 10) AS SELECT generate_series(1, 320000) AS n")
    h.primary.sql("CREATE DATABASE scratch ALLOW_CONNECTIONS false")
    relay = after_labs.enter_context(Network(h.primary, 6e6))
    h.sender.configure({"primary.conninfo": make_conninfo(h.primary.sender_dsn, port=relay.port)})
    lab.start()
    progress = "SELECT max(backup_streamed) FROM pg_stat_progress_basebackup"
    wait_for(lambda: h.primary.value(progress), "the copy to begin", 120, 0.2)
    if not within(30, lambda: (h.primary.value(progress) or 0) > 35e6):
        missed("the copy has not reached the table")
    began = time.monotonic()
    h.primary.sql("DROP DATABASE scratch")
    seconds = time.monotonic() - began
    promise(seconds < 5, f"DROP DATABASE took {seconds:.1f} s")
    wait_for(lambda: "has been sent in full" in h.sender.log(), "the copy to end", 600)
