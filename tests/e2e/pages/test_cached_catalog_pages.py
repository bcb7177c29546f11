"""No session goes on with what it has cached of a catalog's page, once that page is in doubt."""

import concurrent.futures
import contextlib
import ctypes
import os
import signal
from pathlib import Path

import psycopg
import pytest
from files_tools import file_of, pgdata, settle
from forged_pages import forge_first_page
from kits.damage import SCRUB_OFTEN
from steps import ask, serving
from story import wait_for_copy

from lab import wait_for


def forge(start_lab, schema, catalog, right, wrong):
    """Returns the harmed mirror, which is open, and its sibling, which is down."""
    h = start_lab(
        lambda h: h.primary.sql(schema),
        receivers=1,
        mirrors=2,
        buffers_mb=16,
        config=SCRUB_OFTEN,
        primary_settings={"autovacuum": "off"},
    ).historian
    wait_for_copy(h)
    settle(h)
    harmed, sound = h.mirrors
    sound.stop()
    harmed.stop()
    path = file_of(h, harmed, catalog)
    assert right in path.read_bytes()
    forge_first_page(path, path.read_bytes().replace(right, wrong))
    harmed.start()
    wait_for(lambda: serving(harmed), "the mirror to open")
    return harmed, sound


def sleeps_in_login(pid):
    with contextlib.suppress(OSError):
        title, stat = (Path(f"/proc/{pid}/{name}").read_bytes() for name in ("cmdline", "stat"))
        return b" reader " in title and b" startup" in title and b") S " in stat
    return False


def test_a_session_that_has_cached_a_wrong_label_ends(start_lab):
    schema = """CREATE TYPE state AS ENUM ('open'); CREATE TABLE t AS SELECT 'open'::state s;
        CREATE PROCEDURE label(OUT l text) LANGUAGE plpgsql AS $$BEGIN l := 'open'::state; END$$"""
    harmed, sound = forge(start_lab, schema, "pg_enum", b"open", b"shut")
    query = "SELECT s::text FROM t"
    with harmed.connect() as reader, harmed.connect() as caller, harmed.connect() as fetcher:
        fetcher.execute("DECLARE c CURSOR WITH HOLD FOR SELECT s FROM t, generate_series(1, 2)")
        statements = {reader: query, caller: "CALL label(NULL)", fetcher: "FETCH c"}
        for session, statement in statements.items():
            assert session.execute(statement).fetchone() == ("shut",)
        sound.start()
        wait_for(lambda: "could not read" in (ask(harmed, query)[1] or ""), "the page to be withheld")
        for session, statement in statements.items():
            with pytest.raises(psycopg.OperationalError, match="a page that is in doubt"):
                session.execute(statement)
            assert session.closed
    assert harmed.value("SELECT count(*) FROM t") == 1

    # A relcache init file would pass such rows on to new sessions.
    for path in pgdata(harmed).glob("base/*/pg_internal.init"):
        path.unlink()
    assert harmed.answers()
    assert not [*pgdata(harmed).glob("base/*/pg_internal.init")]


def fast_path_call(session, function):
    """The text that a function with no arguments returns through PQfn(), or else the error."""
    libpq, pgconn = ctypes.CDLL("libpq.so.5"), ctypes.c_void_p(session.pgconn.pgconn_ptr)
    result, length = ctypes.create_string_buffer(64), ctypes.c_int()
    libpq.PQfn(pgconn, function, result, ctypes.byref(length), 0, None, 0)
    return (session.pgconn.error_message or result.value).decode()


def test_a_fast_path_call_does_not_answer_from_a_wrong_label(start_lab):
    schema = """CREATE TYPE state AS ENUM ('open');
        CREATE FUNCTION label() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN 'open'::state; END$$"""
    harmed, sound = forge(start_lab, schema, "pg_enum", b"open", b"shut")
    function = harmed.value("SELECT 'label'::regproc::oid")
    with contextlib.closing(harmed.connect()) as session:
        assert fast_path_call(session, function) == "shut"
        sound.start()
        query = "SELECT label()"
        wait_for(lambda: "could not read" in (ask(harmed, query)[1] or ""), "the page to be withheld")
        assert "a page that is in doubt" in fast_path_call(session, function)


def test_a_session_that_read_a_shared_catalog_during_its_login_ends(start_lab):
    schema = "ALTER ROLE reader SET site.valve = 'open'"
    harmed, sound = forge(start_lab, schema, "pg_db_role_setting", b"open", b"shut")
    query = "SELECT current_setting('site.valve')"
    assert harmed.value(query) == "shut"

    def delayed_backend():
        return next((p.pid for p in harmed.processes() if sleeps_in_login(p.pid)), None)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        login = pool.submit(ask, harmed, query, options="-c post_auth_delay=3", connect_timeout=120)
        backend = wait_for(delayed_backend, "the login to have read its settings")
        os.kill(backend, signal.SIGSTOP)
        try:
            sound.start()
            wait_for(lambda: "could not read" in (ask(harmed, query)[1] or ""), "the page to be withheld")
        finally:
            os.kill(backend, signal.SIGCONT)
        assert login.result()[0] is None
