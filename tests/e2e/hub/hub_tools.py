"""What the hub's tests share."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from steps import ended

from checks.unit_tests import servers
from lab import Options, wait_for
from lab.hub import MAJORS, Hub, major_of

# The link loses nothing, since a hub fails its queries whenever a mirror is not live.
SMALLEST = Options(
    receivers=1,
    mirrors=1,
    spool_mb=256,
    buffers_mb=32,
    link_mbit=200,
    diode_args=["--loss-percent=0", "--burst-ms=0"],
    config=dict.fromkeys(("mirror", "audit-mirror"), {"hub.roles": ["reader", "crew"]}),
)
BY_AGE = sorted(servers(), key=major_of)
HUB_SERVERS = [server for server in servers() if major_of(server) in MAJORS]

needs_hub = pytest.mark.skipif(not HUB_SERVERS, reason="a hub needs PostgreSQL 15 to 19")


@contextlib.contextmanager
def hub_over(labs, pg_bin, allow_stale=False, **settings):
    """`labs` has a lab for each historian's name. They are started if need be."""
    for lab in labs.values():
        lab.start()
    for lab in labs.values():
        lab.wait_until_ready()
        lab.historian.sync()
        wait_until_live(*lab.historian.mirrors)
    with Hub.over(lab.site, {name: lab.historian for name, lab in labs.items()}, pg_bin, **settings) as hub:
        if allow_stale:
            hub.dsn += " options=-cpgdiode.allow_stale=on"
        yield hub
        assert "terminated by signal" not in hub.log(), hub.log_tail()


def refused_reload(hub, settings):
    """The error of a reload with those settings, which are then taken back."""
    before = hub.config_file.read_text()
    hub.configure(settings)
    answer = hub.run("reload", check=False)
    hub.config_file.write_text(before)
    assert answer.returncode == 1, settings
    return answer.stderr


def wait_until_ended(session):
    wait_for(lambda: ended(session), "the session to end", interval=0.1)


def is_live(mirror):
    return mirror.answers() and mirror.value("SHOW pgdiode.state") == "live"


def wait_until_live(*mirrors):
    wait_for(lambda: all(map(is_live, mirrors)), "the mirrors to be live", 120, 0.1)


def change(lab, statements):
    lab.historian.primary.sql(statements)
    lab.historian.sync()


@contextlib.contextmanager
def hidden_by_an_old_plant(lab, *objects):
    """The plant revokes those catalogs and functions, and its mirror says that its sender is of 0.5.1."""
    change(lab, ";".join(f"REVOKE ALL ON {each} FROM PUBLIC" for each in objects))
    change(lab, "ALTER ROLE reader SET pgdiode.old_sender = on")
    try:
        yield
    finally:
        for each in objects:
            change(lab, f"GRANT {'EXECUTE' if 'FUNCTION' in each else 'SELECT'} ON {each} TO PUBLIC")
        change(lab, "ALTER ROLE reader RESET pgdiode.old_sender")


def rows(session, query, *parameters):
    return session.execute(query, parameters or None).fetchall()


def last_query(session, column):
    return dict(rows(session, f"SELECT historian, {column} FROM pgdiode.last_query"))


@contextlib.contextmanager
def fails(sqlstate, words):
    with pytest.raises(psycopg.Error, match=re.compile(words, re.DOTALL)) as caught:
        yield
    assert caught.value.sqlstate == sqlstate, caught.value.sqlstate


def warnings_of(session):
    """A list that gains each warning from now on."""
    seen = []
    session.add_notice_handler(lambda notice: seen.append(notice.message_primary))
    return seen


def outcome(session, query):
    """The rows, or the error."""
    try:
        return rows(session, query)
    except psycopg.Error as error:
        return error


def is_refusal(answer):
    """A lost connection or an internal error is no refusal."""
    return isinstance(answer, psycopg.Error) and (answer.sqlstate or "08")[:2] not in ("08", "XX")


@contextlib.contextmanager
def waiting_query(hub, query, event="PgSleep"):
    """Yields the future outcome of a query, once it waits for that event. Its session ends with the block."""
    waits = "SELECT 1 FROM pg_stat_activity WHERE pid = %s AND wait_event = %s"
    with hub.session() as session, ThreadPoolExecutor(1) as pool:
        pid = session.info.backend_pid
        answer = pool.submit(outcome, session, query)
        try:
            wait_for(lambda: answer.done() or hub.admin.sql(waits, pid, event), "the query", interval=0.1)
            assert not answer.done(), answer.result()
            yield answer
        finally:
            hub.admin.sql("SELECT pg_terminate_backend(%s)", pid)
