"""A slow base copy gives way to DROP DATABASE, also while it passes over a file that is not sent."""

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
@pytest.mark.parametrize("large", ["log", "table"])
def test_a_slow_copy_of_a_large_file_does_not_hold_up_drop_database(new_lab, after_labs, large):
    """The sender gets 6 MB/s from the primary, which has a file of 200 MB."""
    lab = new_lab(FOR_COPIES, mirrors=0)
    h = lab.historian
    if large == "log":
        logs = h.primary.home / "data/log"
        lab.site.run(["mkdir", "-p", logs])
        lab.site.run(["truncate", "--size=200M", logs / "postgresql-Mon.log"])
    else:
        h.primary.sql("CREATE TABLE sparse WITH (fillfactor = 10) AS SELECT generate_series(1, 540000) AS n")
    h.primary.sql("CREATE DATABASE scratch ALLOW_CONNECTIONS false")
    relay = after_labs.enter_context(Network(h.primary, 6e6))
    h.sender.configure({"primary.conninfo": make_conninfo(h.primary.sender_dsn, port=relay.port)})
    lab.start()
    progress = "SELECT max(backup_streamed) FROM pg_stat_progress_basebackup"
    wait_for(lambda: (h.primary.value(progress) or 0) > 50e6, "the copy to reach the file", 120)
    if not within(1, lambda: h.primary.value(progress) < 100e6):
        missed("the copy is nearly over")
    began = time.monotonic()
    h.primary.sql("DROP DATABASE scratch")
    seconds = time.monotonic() - began
    promise(seconds < 5, f"DROP DATABASE took {seconds:.1f} s")


@pytest.mark.long
@pytest.mark.timed
def test_nor_does_a_slow_copy_that_a_slower_link_holds_back(new_lab, after_labs):
    lab = new_lab(FOR_COPIES, mirrors=0, link_mbit=20)
    h = lab.historian
    h.primary.sql(
        "CREATE TABLE long AS "
        "SELECT sha512(n::text::bytea), sha512((-n)::text::bytea) b FROM generate_series(1, 1500000) n"
    )
    h.primary.sql("CREATE DATABASE scratch ALLOW_CONNECTIONS false")
    h.primary.sql("CHECKPOINT")
    relay = after_labs.enter_context(Network(h.primary, 10e6))
    h.sender.configure({"primary.conninfo": make_conninfo(h.primary.sender_dsn, port=relay.port)})
    lab.start()
    h.sender.wait_until(lambda status: status["plant"]["base_copy"]["bytes"] > 45e6, "wait for the link", 120)
    progress = "SELECT max(backup_streamed) FROM pg_stat_progress_basebackup"

    def held_back():
        before = h.primary.value(progress)
        return before and not within(1, lambda: h.primary.value(progress) != before)

    wait_for(held_back, "the link to hold the copy back", 120)
    began = time.monotonic()
    h.primary.sql("DROP DATABASE scratch")
    seconds = time.monotonic() - began
    promise(seconds < 5, f"DROP DATABASE took {seconds:.1f} s")
