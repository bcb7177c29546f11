"""An audit mirror goes on answering beside a job that uses two connections."""

import time

import pytest
from kits.audits import start
from steps import brief, repeating
from story import during
from verdict import promise


@pytest.mark.parametrize("connections, seconds", [(2, 0), (2, 1), (1, 0)])
def test_a_short_job_on_two_connections_keeps_nobody_waiting_for_long(start_lab, connections, seconds):
    h, mirror = start(start_lab, "CREATE TABLE staging (n int); CREATE TABLE tags (n int)", "audit")
    with mirror.connect() as first, mirror.connect() as second, mirror.connect() as bystander:
        over = time.monotonic() + 15

        def job():
            if time.monotonic() > over:
                return
            first.execute("BEGIN; SELECT FROM tags")
            time.sleep(0.3)
            (second if connections == 2 else first).execute(f"SELECT FROM pg_sleep({seconds})")
            first.execute("COMMIT")

        worst = 0
        with repeating(job, 0.001), repeating(lambda: h.primary.sql("TRUNCATE staging"), 1):
            for _ in during(15):
                began = time.monotonic()
                bystander.execute("SELECT 1")
                worst = max(worst, time.monotonic() - began)
    promise(worst < 10, f"SELECT 1 took {worst:.0f} s beside jobs of {seconds + 0.3} s; {brief(mirror)}")


def test_replay_gets_in_between_two_rounds_of_such_a_job(start_lab):
    h, mirror = start(start_lab, "CREATE TABLE staging (n int); CREATE TABLE tags (n int)", "audit")
    with mirror.connect() as first, mirror.connect() as second:
        first.execute("BEGIN; SELECT FROM tags")

        def job():
            second.execute("SELECT pg_sleep(1)")
            first.execute("COMMIT")
            first.execute("BEGIN; SELECT FROM tags")

        with repeating(job, 0.001):
            h.primary.sql("TRUNCATE staging")
            lsn = h.primary.lsn()
            passed = any(mirror.has_replayed(lsn) for _ in during(20))
    promise(passed, f"whether replay passed the lock in 20 s: {passed}; {brief(mirror)}")
