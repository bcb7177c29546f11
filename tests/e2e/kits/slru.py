"""Damaging a mirror's records of commits."""

import psycopg
from files_tools import flip, pgdata, settle
from story import commit

from lab import wait_for

USE_UP_A_PAGE = (
    "DO $$BEGIN FOR i IN 1..33000 LOOP PERFORM set_config('synchronous_commit', 'off', true), "
    "pg_current_xact_id(); COMMIT; END LOOP; END$$"
)


def lose_a_commit(root, xid):
    flip(root / "pg_xact/0000", xid // 4, 3 << xid % 4 * 2)


def change_a_time(root, xid):
    """The manifest has only a CRC of this segment."""
    page = xid // 819
    flip(root / f"pg_commit_ts/{page // 32:04X}", page % 32 * 8192 + xid % 819 * 10 + 4)


def first_answer(mirror, question):
    def answers():
        try:
            return [mirror.value(question)]
        except psycopg.Error:
            return None

    return wait_for(answers, "an answer", 180)[0]


def wait_for_reviews(h, mirror):
    """Whatever a start has the mirror do first is done by the second."""
    for _ in range(2):
        commit(h)
        settle(h)
        redo = (pgdata(mirror) / "global/pg_control").read_bytes()[40:48][::-1]
        wait_for(lambda r=redo: r in (pgdata(mirror) / "pgdiode.stamps").read_bytes()[:64], "a review", 120)
