"""An overloaded live mirror cancels a query, and no handler can hide that."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import psutil
from handlers import outcome_in
from small_labs import FOR_READERS, bring_up
from story import LOSSLESS, commit
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE

# It works until it gets the lock.
TOTAL = """CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_lock_shared(2);
  WHILE NOT pg_try_advisory_xact_lock_shared(1) LOOP END LOOP;
  RETURN 1000;
EXCEPTION WHEN query_canceled THEN RETURN 0; END $$"""
RUNNING = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 2"


def leave_one_processor(mirror):
    for thread in psutil.Process(mirror.pid).threads():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, [max(os.sched_getaffinity(0))])


def test_a_function_does_not_give_its_fallback(new_lab, cleanup):
    """Four readers are busy while replay is late, on a mirror that has one processor."""
    lab = new_lab(FOR_READERS, diode_args=LOSSLESS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql(TOTAL)
    commit(h)
    # The plant then removes no old rows, so no conflict ends a reader.
    cleanup.enter_context(closing(h.primary.connect())).execute(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT"
    )
    bring_up(lab)
    holder, *readers = (cleanup.enter_context(closing(mirror.connect())) for _ in range(5))
    replay = mirror.process_titled("startup")
    holder.execute("SELECT pg_advisory_lock(1)")
    with ThreadPoolExecutor() as pool, closing(holder):
        answers = [pool.submit(outcome_in, reader, "SELECT total()") for reader in readers]
        wait_for(lambda: holder.execute(RUNNING).fetchone() == (4,), "all to be in the block", PATIENCE)
        leave_one_processor(mirror)
        replay.suspend()
        try:
            commit(h)
            wait_for(lambda: sum(answer.done() for answer in answers) >= 3, "three cancels", PATIENCE)
        finally:
            replay.resume()
    totals = [answer.result() for answer in answers]
    promise("0" not in totals, totals)


def test_a_readers_own_cancel_can_be_caught_as_on_the_plant(new_lab, cleanup):
    lab = new_lab(FOR_READERS, diode_args=LOSSLESS)
    lab.historian.primary.sql(TOTAL)
    cleanup.enter_context(closing(lab.historian.primary.connect())).execute(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT"
    )
    bring_up(lab)
    mirror = lab.historian.mirrors[0]
    holder, reader = (cleanup.enter_context(closing(mirror.connect())) for _ in range(2))
    pid = reader.info.backend_pid
    holder.execute("SELECT pg_advisory_lock(1)")
    with ThreadPoolExecutor() as pool, closing(holder):
        answer = pool.submit(outcome_in, reader, "SELECT total()")
        wait_for(lambda: holder.execute(RUNNING).fetchone() == (1,), "it to be in the block", PATIENCE)
        # For a cancel request, the postmaster sends this twice, and the second can come after the handler.
        (backend,) = (process for process in mirror.processes() if process.pid == pid)
        backend.send_signal(signal.SIGINT)
        assert answer.result(PATIENCE) == "0"
