"""Readers reach the mirrors over TLS, with their own tools, through the files in examples/."""

import contextlib
import datetime
import http.client
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyodbc
import pytest
from certificates import issue, present
from kits.pgbouncer import Bouncer
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from story import commit, during, wait_for_row

from lab import front, wait_for
from lab.front import Balancer, Port, sql_port, wait_to_reach

PATIENCE = 120


def health(node):
    """Which of the three checks pass."""
    passed = set()
    for check in ("alive", "ready", "fresh"):
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", node.status_port, timeout=60)
        ) as asker:
            asker.request("GET", f"/health/{check}")
            status = asker.getresponse().status
        assert status in (200, 503)
        passed |= {check} if status == 200 else set()
    return passed


def wait_for_health(node, *checks):
    node.wait_for_state()
    wait_for(lambda: health(node) == set(checks), f"{node.name} to pass {checks}", PATIENCE)


def session_on(port, mirror):
    def try_once():
        with contextlib.suppress(psycopg.OperationalError):
            session = port.connect()
            if session.execute("SELECT inet_server_port()").fetchone()[0] == sql_port(mirror):
                return session
            session.close()

    return wait_for(try_once, f"a session on {mirror.name}", PATIENCE)


def test_each_port_of_haproxy_leads_where_it_says(start_lab):
    h = start_lab(receivers=2, mirrors=2, audit_mirrors=1).historian
    one, two, audit = h.mirrors
    with Balancer(h) as ports:
        wait_for_health(one, "alive", "ready", "fresh")
        wait_to_reach(ports.ordinary, one, two)
        wait_to_reach(ports.strict, one, two)
        wait_to_reach(ports.audit, audit)

        # Ctrl-C finds its query, though the other mirror has fewer sessions.
        wait_for(lambda: ctrl_c_works(ports.ordinary, h), "Ctrl-C to work", PATIENCE)

        # One mirror is closed, because it cannot tell what it has shown before.
        one.kill()
        wait_to_reach(ports.ordinary, two)
        receivers = one.config()["channel.receivers"]
        one.configure({"channel.receivers": [f"127.0.0.1:{ports.spare_port}"]})
        one.start()
        wait_for_health(one, "alive")
        wait_to_reach(ports.ordinary, two)

        # Now it is fresh, and the other is stale, because only the receiver that it follows is frozen.
        one.stop()
        one.configure({"channel.receivers": receivers})
        two.stop()
        two.configure({"channel.receivers": receivers[:1]})
        for mirror in (one, two):
            mirror.start()
        wait_to_reach(ports.strict, one, two)
        with session_on(ports.ordinary, two) as patient, session_on(ports.strict, two) as strict:
            h.receivers[0].pause()
            wait_for_health(two, "alive", "ready")
            front.oldest_answer(strict, 0)
            wait_to_reach(ports.ordinary, one)
            wait_to_reach(ports.strict, one)
            wait_for(lambda: patient.execute(front.HOW_FRESH).fetchone()[0] == "stale", "the state", PATIENCE)
        h.receivers[0].resume()

        # No mirror is fresh.
        h.proxy.cut()
        cut_at = h.primary.value("SELECT now()")
        wait_to_reach(ports.strict)
        wait_to_reach(ports.ordinary, one, two)
        wait_to_reach(ports.audit, audit)
        state, reason, data_from = wait_for(lambda: how_fresh(ports.ordinary, "stale"), "the state", PATIENCE)
        assert reason and cut_at - datetime.timedelta(seconds=PATIENCE) < data_from < cut_at

        # Nor does a new HAProxy lead to one before it has checked them.
        ports.stop()
        ports.start()
        with ThreadPoolExecutor() as pool:
            answered = pool.submit(wait_for, ports.ordinary.answers, "HAProxy to answer", PATIENCE)
            while not answered.done():
                assert not ports.strict.answers()
            answered.result()

        # The old process of a reload checks nothing, so its sessions end.
        h.proxy.mend()
        with session_on(ports.strict, one) as strict:
            ports.send_signal(signal.SIGUSR2)
            front.oldest_answer(strict, 0)
        wait_to_reach(ports.strict, one, two)


def test_full_mirrors_refuse_only_newcomers(start_lab, size):
    room = size(25, 500)
    h = start_lab(
        mirrors=2,
        primary_settings={"max_connections": 20},
        config={"mirror": {"postgres.max_connections": room}},
    ).historian
    with Balancer(h) as ports, contextlib.ExitStack() as held:
        wait_to_reach(ports.strict, *h.mirrors)
        sessions = [held.enter_context(ports.strict.connect()) for _ in range(size(4, 40))]
        sessions += [held.enter_context(ports.ordinary.connect()) for _ in range(size(40, 900))]
        refusals = []

        def full(mirror):
            try:
                sessions.append(held.enter_context(ports.strict.connect()))
            except psycopg.OperationalError as refusal:
                refusals.append(str(refusal))
            sessions[0].execute("SELECT")
            return "newcomers are refused" in str(mirror.status()["warnings"])

        for mirror in h.mirrors:
            wait_for(lambda: full(mirror), f"{mirror.name} to be full", PATIENCE)
        for _ in during(3):
            full(h.mirrors[0])
        assert refusals and all("connection slots" in refusal for refusal in refusals)
        assert len(sessions) >= 2 * room
        for session in sessions:
            session.execute("SELECT")
    assert not any("state is halted" in mirror.log() for mirror in h.mirrors)


def test_a_restart_that_waits_for_its_disk_is_catching_up(create_lab):
    lab = create_lab(receivers=1)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    libraries = lab.site.home / "libraries"
    libraries.mkdir()
    mirror.set_environment(LD_LIBRARY_PATH=str(libraries))
    lab.start()
    lab.wait_until_ready()

    # The next walreceiver hangs as it reads this library, until the pipe is opened.
    slow = libraries / "libpq.so.5"
    os.mkfifo(slow)
    mirror.process_titled("startup").kill()
    wait_for(lambda: mirror.log().count("entering standby mode") == 2, "the standby to start again")
    for _ in during(4):
        assert mirror.status()["state"] != "halted"
    assert not mirror.status()["open"]
    with slow.rename(libraries / "pipe").open("wb"):
        pass
    wait_for_row(mirror, commit(h))


def how_fresh(port, state):
    with contextlib.suppress(psycopg.OperationalError):
        (row,) = port.sql(front.HOW_FRESH)
        return row[0] == state and row


def ctrl_c_works(port, historian):
    """False only if a mirror stopped being fresh meanwhile, as on a busy machine."""
    asleep = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    with ThreadPoolExecutor() as pool, port.connect() as session:
        query = pool.submit(session.execute, "SELECT pg_sleep(10)")
        wait_for(lambda: query.done() or any(m.value(asleep) for m in historian.mirrors), "the query")
        session.cancel()
        return isinstance(query.exception(), psycopg.errors.QueryCanceled)


def assert_every_client_works(dsn, pg_bin):
    login = conninfo_to_dict(dsn)
    query = "SELECT sum(n) FROM notes WHERE n <= ?"

    def run(*command):
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=PATIENCE).stdout

    assert run(Path(pg_bin, "psql"), dsn, "-XAtc", query.replace("?", "3")) == "6\n"
    assert "1\t\\\\x\n2\t\\\\x\n3\t\\\\x\n" in run(Path(pg_bin, "pg_dump"), dsn)
    with psycopg.connect(dsn) as session:
        assert session.execute(query.replace("?", "%s"), [3], prepare=True).fetchone() == (6,)
    url = "jdbc:postgresql://{host}:{port}/{dbname}?user={user}&password={password}".format(**login)
    url += "&sslmode={sslmode}&sslrootcert={sslrootcert}".format(**login)
    ask = Path(__file__).parent / "clients/Ask.java"
    assert run("java", "-cp", "/usr/share/java/postgresql.jar", ask, url, query, "3") == "6\n"
    source = (
        "Driver=PostgreSQL Unicode;Server={host};Port={port};Database={dbname};Uid={user};Pwd={password};"
    )
    source += "SSLMode={sslmode};pqopt={{sslrootcert={sslrootcert}}}"
    with contextlib.closing(pyodbc.connect(source.format(**login))) as session:
        assert session.execute(query, 3).fetchval() == 6


def test_every_client_works_with_a_plant_login_and_with_a_corporate_one(create_lab):
    lab = create_lab(receivers=1)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    authority = issue(lab.site, "authority")
    north = issue(lab.site, "north", authority)
    present(mirror, north)
    h.primary.sql("CREATE USER corporate PASSWORD 'CHANGE_ME' IN ROLE pgdiode_readers")
    rows = [commit(h) for _ in range(3)]
    lab.start()
    wait_for_row(mirror, rows[-1])
    verified = {"sslmode": "verify-full", "sslrootcert": str(authority.certificate)}
    assert_every_client_works(make_conninfo(mirror.dsn, **verified), lab.options.pg_bin)

    with Balancer(h) as ports, contextlib.ExitStack() as stack:
        bouncer = Bouncer(ports, north, authority)
        bouncer.start()
        stack.callback(lambda: (print(bouncer.log_tail()), bouncer.stop()))
        corporate = Port(
            make_conninfo(mirror.dsn, user="nobody", password="right", dbname="north", **verified),
            bouncer.port,
        )
        wait_for(corporate.answers, "PgBouncer to answer", PATIENCE)
        assert corporate.value("SELECT current_user") == "corporate"
        assert_every_client_works(corporate.dsn, lab.options.pg_bin)
        assert "north/nobody@" in bouncer.log()
        for wrong in (
            {"password": "wrong"},
            {"user": "daemon"},
            {"user": "pgbouncer", "password": "unused"},
            {"user": "corporate", "password": "CHANGE_ME"},
        ):
            with pytest.raises(psycopg.OperationalError, match="authentication failed"):
                corporate.connect(**wrong)
        with pytest.raises(psycopg.OperationalError, match="SSL required"):
            corporate.connect(sslmode="disable")

        strict = Port(make_conninfo(corporate.dsn, dbname="north_strict"), bouncer.port)
        with session_on(strict, mirror) as session:
            h.proxy.cut()
            front.oldest_answer(session, 0)
        wait_for(lambda: how_fresh(corporate, "stale"), "a stale answer", PATIENCE)
        assert not strict.answers()


@pytest.fixture
def corporate_site(create_lab):
    """Two mirrors behind HAProxy and PgBouncer, set up as docs/readers.md says."""
    lab = create_lab(receivers=1, mirrors=2)
    h = lab.historian
    authority = issue(lab.site, "authority")
    north = issue(lab.site, "north", authority)
    for mirror in h.mirrors:
        present(mirror, north)
    h.primary.sql((front.EXAMPLES / "corporate.sql").read_text())
    lab.start()
    lab.wait_until_ready()
    with Balancer(h) as ports, contextlib.ExitStack() as stack:
        wait_to_reach(ports.ordinary, *h.mirrors)
        bouncer = Bouncer(ports, north, authority)
        bouncer.start()
        stack.callback(lambda: (print(bouncer.log_tail()), bouncer.stop()))
        dsn = make_conninfo(h.mirrors[0].dsn, user="nobody", password="right", dbname="north")
        corporate = Port(dsn, bouncer.port)
        wait_for(corporate.answers, "PgBouncer to answer", PATIENCE)
        yield h, corporate


def test_people_who_share_a_role_can_end_only_their_own_queries(corporate_site):
    h, corporate = corporate_site
    for query in (
        "SELECT query FROM pg_stat_activity",
        "SELECT pg_stat_get_backend_activity(1)",
        "SELECT pg_cancel_backend(pg_backend_pid())",
        "SELECT pg_terminate_backend(pg_backend_pid())",
    ):
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            corporate.sql(query)

    # Ctrl-C finds each query, whoever has connected since.
    asleep = "SELECT i FROM pg_stat_get_backend_idset() i WHERE pg_stat_get_backend_wait_event(i) = 'PgSleep'"
    direct = [
        Port(make_conninfo(m.dsn, user="corporate", password="CHANGE_ME"), sql_port(m)) for m in h.mirrors
    ]
    with ThreadPoolExecutor(6) as pool, contextlib.ExitStack() as held:
        sessions = [held.enter_context(corporate.connect()) for _ in range(6)]
        queries = [pool.submit(session.execute, "SELECT pg_sleep(30)") for session in sessions]
        wait_for(lambda: sum(len(mirror.sql(asleep)) for mirror in direct) == 6, "the queries", PATIENCE)
        for session, query in zip(sessions, queries):
            session.cancel()
            assert isinstance(query.exception(), psycopg.errors.QueryCanceled)


CANCEL_IN_TLS = """
import ctypes, sys, time
pq = ctypes.CDLL(sys.argv[1])
pq.PQconnectdb.restype = pq.PQcancelCreate.restype = pq.PQgetResult.restype = ctypes.c_void_p
pq.PQresultErrorMessage.restype = ctypes.c_char_p
session = ctypes.c_void_p(pq.PQconnectdb(sys.argv[2].encode()))
assert pq.PQsendQuery(session, b"SELECT pg_sleep(5)")
time.sleep(1)
assert pq.PQcancelBlocking(ctypes.c_void_p(pq.PQcancelCreate(session)))
print(pq.PQresultErrorMessage(ctypes.c_void_p(pq.PQgetResult(session))))
"""


@pytest.mark.xfail(
    raises=AssertionError, reason="HAProxy takes it for a new session, and picks another mirror"
)
def test_a_cancel_request_inside_tls_finds_its_query(start_lab):
    homes = [Path(bin_dir).parent for bin_dir in os.environ.get("PGDIODE_PG_BINS", "").split(":") if bin_dir]
    libpqs = [libpq for home in homes for libpq in home.glob("lib/libpq.so.5.1[7-9]")]
    if not libpqs:
        pytest.skip("needs libpq 17 or later in PGDIODE_PG_BINS")
    h = start_lab(receivers=1, mirrors=2).historian
    with Balancer(h) as ports:
        wait_to_reach(ports.ordinary, *h.mirrors)
        command = [sys.executable, "-c", CANCEL_IN_TLS, libpqs[0], ports.ordinary.dsn]
        assert "user request" in subprocess.check_output(command, text=True, timeout=PATIENCE)


def test_readers_need_tls_and_a_certificate_is_renewed_under_open_sessions(start_lab):
    lab = start_lab(receivers=1)
    mirror, site = lab.historian.mirrors[0], lab.site
    with mirror.connect(channel_binding="require") as session:
        assert session.pgconn.ssl_in_use
    with pytest.raises(psycopg.OperationalError, match="pg_hba.conf rejects .* no encryption"):
        mirror.connect(sslmode="disable")

    old, new = issue(site, "old"), issue(site, "new")
    north, renewed = issue(site, "north", old), issue(site, "renewed", new)
    mirror.stop()
    for certificate, key, complaint in (
        (north.certificate, renewed.key, "must be that of this key"),
        (north.key, north.key, "holds no certificate"),
        (north.certificate, north.certificate, "holds no private key"),
        (site.home / "absent.crt", north.key, "absent.crt"),
    ):
        mirror.configure({"tls.certificate": str(certificate), "tls.key": str(key)})
        assert complaint in mirror.run("mirror", check=False).stderr
    present(mirror, north)
    north.key.chmod(0o644)
    assert "open to every user" in mirror.run("mirror", check=False).stderr
    north.key.chmod(0o600)

    def verified(authority):
        with contextlib.suppress(psycopg.OperationalError):
            return mirror.connect(sslmode="verify-full", sslrootcert=str(authority.certificate))

    mirror.start()
    with wait_for(lambda: verified(old), "the first certificate", PATIENCE) as session:
        renewed.certificate.replace(north.certificate)
        mirror.wait_until(lambda status: "last certificate stays" in str(status["warnings"]), "warn")
        verified(old).close()
        renewed.key.replace(north.key)
        wait_for(lambda: verified(new), "the second certificate", PATIENCE).close()
        assert session.execute("SELECT 1").fetchone() == (1,)
    mirror.wait_until(lambda status: not status["warnings"], "stop warning")
