"""Holding a hub's statement between two scans."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from hub_tools import rows

from lab import wait_for


@contextlib.contextmanager
def held_at_the_gate(hub, session, query):
    with ThreadPoolExecutor(1) as pool, hub.session() as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        answer = pool.submit(rows, session, query)
        waiting = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
        wait_for(lambda: answer.done() or holder.execute(waiting).rowcount, "the statement to reach the gate")
        yield answer
