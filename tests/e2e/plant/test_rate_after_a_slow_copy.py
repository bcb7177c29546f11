"""A base copy that had to give way to DROP DATABASE does not slow the copies after it."""

import re

import pytest
from kits.plant_network import Network
from psycopg.conninfo import make_conninfo
from small_labs import FOR_COPIES
from steps import missed
from story import send_a_copy, wait_for_copy
from verdict import promise

from lab import wait_for


@pytest.mark.long
@pytest.mark.timed
def test_the_next_copy_is_read_at_the_configured_rate(new_lab, after_labs):
    lab = new_lab(FOR_COPIES, mirrors=0)
    h = lab.historian
    h.primary.sql("ALTER SYSTEM SET log_replication_commands = on")
    h.primary.sql("SELECT pg_reload_conf()")
    h.primary.sql("CREATE TABLE sparse WITH (fillfactor = 10) AS SELECT generate_series(1, 320000) AS n")
    h.primary.sql("CREATE DATABASE scratch ALLOW_CONNECTIONS false")
    relay = after_labs.enter_context(Network(h.primary, 6e6))
    h.sender.configure({"primary.conninfo": make_conninfo(h.primary.sender_dsn, port=relay.port)})
    lab.start()
    progress = "SELECT max(backup_streamed) FROM pg_stat_progress_basebackup"
    wait_for(lambda: (h.primary.value(progress) or 0) > 40e6, "the copy to reach the table", 120)
    h.primary.sql("DROP DATABASE scratch")
    relay._bytes_per_s = 1e12
    wait_for_copy(h)
    send_a_copy(h)
    limits = re.findall(r"received replication command: BASE_BACKUP.*MAX_RATE '?(\d+)", h.primary.log())
    if len(set(limits)) == 1:
        missed("the copy did not have to give way")
    promise(limits[-1] == limits[0], f"the backups' limits were {limits} kB/s")
