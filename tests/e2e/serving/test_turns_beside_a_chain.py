"""Short transactions on an audit mirror keep nobody waiting for long, however they begin."""

import contextlib
import time

import pytest
from kits.audits import start
from steps import repeating
from story import during
from verdict import promise

from lab import wait_for


@pytest.mark.parametrize(
    "commands",
    [["COMMIT AND CHAIN"], ["COMMIT; BEGIN"], ["COMMIT", "BEGIN"]],
    ids=["chained", "joined", "apart"],
)
def test_a_job_of_short_transactions_keeps_nobody_waiting_for_long(start_lab, commands):
    h, mirror = start(start_lab, "CREATE TABLE tags (n int); CREATE TABLE staging (n int)", "audit")
    with contextlib.closing(mirror.connect()) as job, contextlib.closing(mirror.connect()) as other:

        def next_round():
            for command in (*commands, "SELECT FROM tags"):
                job.execute(command)

        job.execute("BEGIN")
        longest = 0
        with repeating(next_round, 0.1):
            h.primary.sql("TRUNCATE staging")
            for _ in during(15):
                began = time.monotonic()
                other.execute("SELECT")
                longest = max(longest, time.monotonic() - began)
            promise(longest < 12, f"beside transactions of 0.1 s, a query waited {longest:.1f} s")
            h.sync(120)  # Replay gets in while the job goes on.


@pytest.mark.parametrize("first", ["LOCK tags IN ACCESS SHARE MODE", "SELECT FROM tags"])
def test_replay_waits_for_a_chained_transaction_that_has_begun_its_work(start_lab, first):
    h, mirror = start(start_lab, "CREATE TABLE tags (n int); CREATE TABLE staging (n int)", "audit")
    with contextlib.closing(mirror.connect()) as audit:
        audit.execute(f"BEGIN; COMMIT AND CHAIN; {first}")
        h.primary.sql("TRUNCATE staging")
        waits = f"in process {audit.info.backend_pid}"
        wait_for(lambda: waits in str(mirror.status().get("warnings")), "replay to wait for the audit", 120)
