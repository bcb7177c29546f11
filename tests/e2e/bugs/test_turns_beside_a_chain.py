"""Short transactions on an audit mirror keep nobody waiting for long, however they begin."""

import contextlib
import time

import pytest
from steps import repeating
from story import during
from test_readers_the_guard_misses import start
from verdict import open_bug, promise

GROWS = open_bug("a chained transaction passes every turn, and each turn is four times the last", race=True)


@pytest.mark.parametrize(
    "commands",
    [
        pytest.param(["COMMIT AND CHAIN"], marks=GROWS, id="chained"),
        pytest.param(["COMMIT", "BEGIN"], id="apart"),
    ],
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
