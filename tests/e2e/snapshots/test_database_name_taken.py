"""A rename ends a session only once another database has the name that it asked for."""

from contextlib import closing

import psycopg
import pytest
from kits.sessions import LATEST, PATIENCE, open_sessions, with_works
from small_labs import bring_up
from steps import insist, within

from lab import wait_for


@pytest.mark.long
def test_only_the_sessions_that_asked_for_a_taken_name_end(new_lab, cleanup):
    lab = with_works(new_lab)
    h = lab.historian
    bring_up(lab)
    strays = open_sessions(h, cleanup)
    insist(h.primary, 'ALTER DATABASE works RENAME TO "old works"')
    others = []
    for mirror in h.mirrors:
        session = within(PATIENCE, lambda m=mirror: m.connect(dbname="old works"))
        others.append(cleanup.enter_context(closing(session)))
    assert all(session.execute(LATEST).fetchone() == (1,) for session in strays)

    insist(h.primary, 'CREATE DATABASE works TEMPLATE "old works"')
    others += open_sessions(h, cleanup)

    def has_ended(session):
        try:
            session.execute(LATEST)
        except psycopg.OperationalError:
            pass
        return session.closed

    wait_for(lambda: all(map(has_ended, strays)), "the sessions to end", PATIENCE)
    h.sync(PATIENCE)
    assert all(session.execute(LATEST).fetchone() == (1,) for session in others)
