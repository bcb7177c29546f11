"""A row that is locked and then replaced has a multixact in its xmax, whose age means nothing."""

import contextlib
import time

import psycopg
import pytest
from small_labs import FOR_READERS, bring_up
from verdict import promise

LOCK = "SELECT FROM pg_class WHERE relname = 'pg_authid' FOR KEY SHARE"


@pytest.mark.parametrize("first", [LOCK, "SELECT"], ids=["locked", "plain"])
def test_a_grant_on_pg_authid_shows_no_password_hash(new_lab, first):
    lab = new_lab(FOR_READERS)
    h = lab.historian
    bring_up(lab)
    # The mirror looks at once after a quiet time, and then not again for 2 s.
    time.sleep(3)
    h.primary.sql("CREATE TABLE earlier (n int)")
    h.sync(120)
    time.sleep(0.3)
    hashes, deadline = 0, time.monotonic() + 15
    with contextlib.closing(h.mirrors[0].connect()) as session:
        h.primary.sql(f"BEGIN; {first}; SAVEPOINT s; GRANT SELECT ON pg_authid TO reader; COMMIT")
        while not hashes and not session.closed and time.monotonic() < deadline:
            with contextlib.suppress(psycopg.Error):
                hashes = session.execute("SELECT count(rolpassword) FROM pg_authid").fetchone()[0]
            time.sleep(0.005)
    promise(not hashes, f"an ordinary reader read {hashes} password hashes")
