"""Lag stays within the promise once the sender's spool is full, as it is on any plant in service."""

import os
import threading
import time

import pytest
from small_labs import FOR_LINK, bring_up
from steps import brief
from story import PROMISED, during
from verdict import promise

LINK_MBIT = 60
RATIO = 1.8  # Of the link to the log. Sizing asks for 1.5.
SPOOL_MB = 128  # Full after about 25 s.
SECONDS = 45


@pytest.mark.long
def test_a_link_with_room_for_the_log_keeps_the_lag_when_the_spool_is_full(new_lab, cleanup):
    """Nothing fails, and the loss is within the budget."""
    lab = new_lab(
        FOR_LINK,
        link_mbit=LINK_MBIT,
        spool_mb=1024,
        config={"sender": {"spool.quota_mb": SPOOL_MB}},
        primary_settings={"max_slot_wal_keep_size": "4GB"},
    )
    h = lab.historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE ticks AS SELECT clock_timestamp() AS at")
    bring_up(lab)
    time.sleep(5)
    done = threading.Event()

    def write():
        began = time.monotonic()
        with h.primary.connect() as connection:
            for step in range(10**9):
                connection.execute(
                    "UPDATE ticks SET at = clock_timestamp()"
                    " WHERE pg_logical_emit_message(true, 'noise', %b::bytea) IS NOT NULL",
                    [os.urandom(int(LINK_MBIT * 1e6 / 8 / RATIO / 20))],
                )
                if done.wait(max(0, began + step / 20 - time.monotonic())):
                    return

    writer = threading.Thread(target=write)
    writer.start()
    cleanup.callback(writer.join)
    cleanup.callback(done.set)
    time.sleep(3)
    with mirror.connect() as connection:
        query = "SELECT extract(epoch FROM clock_timestamp() - max(at))::float8 FROM ticks"
        lags = [connection.execute(query).fetchone()[0] for _ in during(SECONDS)]
    p99 = sorted(lags)[len(lags) * 99 // 100]
    trend = [round(max(lags[at:][:100]), 1) for at in range(0, len(lags), 100)]
    promise(p99 < PROMISED, f"p99 is {p99:.1f} s, and the lag went {trend}; {brief(h.sender)}")
