"""While pgdiode's own process is suspended, its server stops serving: nobody else learns of a removal."""

import contextlib
import time

import psycopg
import pytest
from restore_tools import KEEPS_PAST, answer, restore, wait_for_answer, wait_until_kept
from verdict import promise

_TABLES = "CREATE USER bob PASSWORD 'bob' IN ROLE pgdiode_readers; CREATE TABLE notes AS SELECT 7"
_LEASE_S = 10


@pytest.mark.parametrize("kind", ["mirror", "past"])
def test_a_leaver_reads_nothing_from_a_server_whose_process_is_suspended(start_lab, cleanup, kind):
    h = start_lab(lambda h: h.primary.sql(_TABLES), config=KEEPS_PAST).historian
    server = h.mirrors[0] if kind == "mirror" else cleanup.enter_context(restore(h, wait_until_kept(h)))
    wait_for_answer(7, server, "TABLE notes", "bob")
    session = cleanup.enter_context(contextlib.closing(server.connect(user="bob", password="bob")))
    with server.frozen(children=False):
        h.primary.sql("DROP ROLE bob")
        time.sleep(_LEASE_S + 1)
        assert session.execute("SHOW pgdiode.state").fetchone()[0] != "live"
        seen = [answer(server, "TABLE notes", "bob")]
        with contextlib.suppress(psycopg.OperationalError):
            seen += session.execute("TABLE notes").fetchone()
    promise(seen == ["no login"], f"a new session, and an open one: {seen}")
    wait_for_answer(7, server, "TABLE notes")


def test_the_past_takes_no_rights_from_a_suspended_mirror(start_lab):
    h = start_lab(lambda h: h.primary.sql(_TABLES), config=KEEPS_PAST).historian
    with restore(h, wait_until_kept(h)) as past:
        wait_for_answer(7, past, "TABLE notes", "bob")
        with h.mirrors[0].frozen(children=False):
            h.primary.sql("DROP ROLE bob")
            wait_for_answer("no login", past, "SELECT 1", "bob")
        wait_for_answer(7, past, "TABLE notes")
