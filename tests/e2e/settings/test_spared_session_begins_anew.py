"""A session that is spared for its open transaction begins no other without the plant's new library."""

import contextlib

import psycopg
import pytest
from kits.audits import BEGIN, start
from steps import ended
from verdict import promise

from lab import wait_for

COUNT = "SELECT count(*) FROM tags"


@pytest.mark.parametrize("joined", [True, False])
def test_a_spared_session_ends_with_its_transaction(start_lab, joined):
    h, mirror = start(start_lab, "CREATE TABLE tags (n int); CREATE EXTENSION pg_stat_statements", "audit")
    with contextlib.ExitStack() as stack:
        long, short, idle = (stack.enter_context(contextlib.closing(mirror.connect())) for _ in range(3))
        for audit in (long, short):
            audit.execute(f"{BEGIN}; SELECT FROM tags")
        h.primary.configure({"shared_preload_libraries": "pg_stat_statements"})
        h.primary.restart()
        wait_for(lambda: ended(idle), "the idle session to end", 120)
        answer = None
        with contextlib.suppress(psycopg.OperationalError):
            if joined:
                cursor = short.execute(f"COMMIT; {COUNT}")
                cursor.nextset()
            else:
                short.execute("COMMIT")
                wait_for(lambda: ended(short), "the session to end", 60)
                cursor = short.execute(COUNT)
            answer = cursor.fetchone()
    promise(answer is None, f"a new transaction got {answer}")
