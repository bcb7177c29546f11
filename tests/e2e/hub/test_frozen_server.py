"""A hub is live only while its PostgreSQL has lately taken a connection."""

import contextlib
import signal

import psycopg
import pytest
from hub_tools import hub_over
from steps import brief, within
from story import during
from verdict import promise

from lab import Options, wait_for


def test_a_hub_whose_postgresql_is_frozen_says_so(create_plant):
    with hub_over({"north": create_plant()}, Options.pg_bin) as hub:
        with hub.frozen():
            hub.send_signal(signal.SIGCONT)
            promise(within(20, lambda: hub.status().get("state") == "halted", 1), brief(hub))
        wait_for(lambda: hub.status().get("state") == "live", "the hub to be live again", 120)


def test_a_hub_that_is_full_of_busy_sessions_is_not_halted(create_plant):
    small = hub_over({"north": create_plant()}, Options.pg_bin, **{"postgres.max_connections": 5})
    with small as hub, contextlib.ExitStack() as held:
        with pytest.raises(psycopg.OperationalError, match="connection slots|too many clients"):
            while True:
                held.enter_context(contextlib.closing(hub.connect())).pgconn.send_query(
                    b"SELECT pg_sleep(60)"
                )
        for _ in during(15):
            assert hub.status().get("state") != "halted", brief(hub)
