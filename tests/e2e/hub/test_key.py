"""A hub and a mirror know each other by the hub's key, and the mirror applies all its checks to the role."""

import contextlib
import re
import secrets
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from hub_tools import BY_AGE, HUB_SERVERS, change, fails, hub_over, needs_hub, rows
from steps import records

from lab import wait_for
from lab.hub import major_of

pytestmark = needs_hub

_HUB_USER = "pg_hub".ljust(63, "_")
_ODD = """é "'\\ -c role=postgres""".ljust(62, "x")
_PLANT = f"""
CREATE USER crew PASSWORD 'unknown to all' IN ROLE pgdiode_readers;
CREATE USER unlisted PASSWORD 'unknown to all' IN ROLE pgdiode_readers;
CREATE USER "{_ODD.replace('"', '""')}" PASSWORD 'unknown to all' IN ROLE pgdiode_readers;
CREATE VIEW me AS SELECT session_user::text AS role, pg_backend_pid() AS pid;
CREATE VIEW napping AS SELECT pg_sleep(600) IS NULL AS woke;
CREATE VIEW queries AS SELECT query FROM pg_stat_activity
  UNION SELECT pg_stat_get_backend_activity(pg_stat_get_backend_idset());
CREATE VIEW nappers AS SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep';
CREATE VIEW cancelling AS SELECT pg_cancel_backend(pid) FROM nappers;
CREATE VIEW ending AS SELECT pg_terminate_backend(pid) FROM nappers;
"""
_ROLE = "SELECT role FROM me"


# PostgreSQL 14 has a SCRAM exchange of its own.
@pytest.fixture(scope="module", params=sorted({BY_AGE[0], BY_AGE[-1]}), ids=lambda bin: f"pg{major_of(bin)}")
def north(request, create_plant):
    settings = {"hub.roles": ["reader", "crew", "postgres", _ODD], "log.readers": "statements"}
    lab = create_plant(pg_bin=request.param, config={"mirror": settings})
    lab.historian.primary.sql(_PLANT)
    return lab


@pytest.fixture(scope="module")
def hub(north):
    with hub_over({"north": north}, HUB_SERVERS[-1], allow_stale=True, log={"readers": "statements"}) as hub:
        yield hub


def person_as(hub, role):
    name = f"{_ODD[:20]} {secrets.token_hex(4)}"
    config = hub.config()
    hub.reload(
        {
            "person": [*config["person"], hub.person(name)],
            "mapping": [{"role": role, "for": name}, *config["mapping"]],
        }
    )
    return name


def role_of(hub, person):
    """In a new session. A refusal is returned as its reason."""
    with hub.session(person) as session:
        try:
            return rows(session, _ROLE)[0][0]
        except psycopg.errors.InsufficientPrivilege as error:
            return error.diag.message_detail


@contextlib.contextmanager
def north_with(hub, **settings):
    (before,) = hub.config()["historian"]
    hub.reload({"historian": [before | settings]})
    try:
        yield
    finally:
        hub.reload({"historian": [before]})


def key_copy(hub):
    """The file that the hub's server reads at each login to a mirror."""
    (copy,) = (hub.data_dir / "pgdata").glob("*.key")
    return copy


def test_a_hub_takes_only_roles_that_the_mirror_lists_and_admits(hub):
    assert role_of(hub, person_as(hub, _ODD)) == _ODD
    assert "hub.roles does not list that role" in role_of(hub, person_as(hub, "unlisted"))
    assert "does not admit that role" in role_of(hub, person_as(hub, "postgres"))


def test_a_closed_mirror_is_not_taken_for_one_that_refuses_the_reader(hub, north):
    (mirror,) = north.historian.mirrors

    def error_that_says_closed():
        with pytest.raises(psycopg.Error) as raised:
            session.execute(_ROLE)
        return "this mirror is closed" in str(raised.value) and raised.value

    with hub.session() as session:
        session.execute(_ROLE)
        try:
            for node in (mirror, *north.historian.receivers):
                node.stop()
            mirror.reboot()
            mirror.start()  # Nothing can tell it how much it has shown.
            assert wait_for(error_that_says_closed, "the standby to start", interval=0.2).sqlstate == "HV00N"
        finally:
            north.start()
            wait_for(mirror.answers, "the mirror to open")
        assert rows(session, _ROLE) == [("reader",)]


def test_each_way_of_shutting_a_role_out_holds_for_a_hub(hub, north):
    person = person_as(hub, "crew")
    for shut, reopen, reason in (
        ("ALTER ROLE crew VALID UNTIL '2001-01-01'", "ALTER ROLE crew VALID UNTIL 'infinity'", "expired"),
        ("ALTER ROLE crew PASSWORD NULL", "ALTER ROLE crew PASSWORD 'new'", "no password"),
        ("ALTER ROLE crew NOLOGIN", "ALTER ROLE crew LOGIN", "does not admit"),
        ("REVOKE pgdiode_readers FROM crew", "GRANT pgdiode_readers TO crew", "does not admit"),
    ):
        wait_for(lambda: role_of(hub, person) == "crew", "the role to be admitted")
        with hub.session(person) as session:
            session.execute(_ROLE)
            change(north, shut)
            with fails("42501", 'a hub may not read as "crew"'):
                session.execute(_ROLE)
        wait_for(lambda: reason in role_of(hub, person), f"a refusal that says {reason}", 20)
        change(north, reopen)


def test_a_client_without_the_key_is_refused_before_it_learns_anything(hub, north):
    key_id, key = key_copy(hub).read_text().split()
    for text, reason in ((f"{key_id} {key[::-1]}", "does not accept the hub's key"), ("", "has no key")):
        key_copy(hub).write_text(text)
        assert reason in role_of(hub, "alice")
    key_copy(hub).write_text(f"{key_id} {key}\n")

    mirror = north.historian.mirrors[0]
    password = psycopg.conninfo.conninfo_to_dict(mirror.dsn)["password"]
    for options, words in {
        f"hub {key_id} {b'reader'.hex()} 61 61": "does not accept the hub's key",
        f"hub {key_id} {b'unlisted'.hex()} 61 61": "does not accept the hub's key",
        f"hub 00000000 {b'reader'.hex()} 61 61": "does not accept the hub's key",
        f"hub {key_id} 6 61 61": "odd number of digits",
        f"hub {key_id} {'61' * 999} 61 61": "does not accept the hub's key",
        "": "not the login of a hub",
    }.items():
        with pytest.raises(psycopg.OperationalError, match=words):
            mirror.connect(user=_HUB_USER, password=password, options=options, sslmode="require")


def test_a_hub_does_not_believe_a_server_that_lacks_the_key(hub, north):
    """The plant stands in for an impostor with a copy of the mirror's certificate, which admits anybody."""
    primary, mirror = north.historian.primary, north.historian.mirrors[0]
    identity = (mirror.data_dir / "tls.key").resolve()
    primary.sql(
        f"""CREATE USER impostor; UPDATE pg_authid SET rolname = '{_HUB_USER}' WHERE rolname = 'impostor';
        COPY (SELECT) TO PROGRAM 'sed -i "1i hostssl all {_HUB_USER} all trust" pg_hba.conf; cat'"""
    )
    for name, value in {"ssl_cert_file": identity, "ssl_key_file": identity, "ssl": "on"}.items():
        primary.sql(f"ALTER SYSTEM SET {name} = '{value}'")
    primary.sql("SELECT pg_reload_conf()")
    wait_for(lambda: primary.value("SHOW ssl") == "on", "the reload")
    with north_with(hub, mirrors=f"127.0.0.1:{primary.port}"), hub.session() as alice:
        with fails("HV00N", "authenticated client without channel binding"):
            alice.execute(_ROLE)


def test_people_who_share_a_role_cannot_see_or_end_each_others_queries(hub, north):
    mirror = north.historian.mirrors[0]
    with ThreadPoolExecutor(1) as pool, hub.session() as alice:
        nap = pool.submit(rows, alice, "TABLE napping")
        try:
            wait_for(lambda: mirror.sql("TABLE nappers"), "the query to run")
            with hub.session(person_as(hub, "reader")) as bob, mirror.connect() as direct:
                for other in (bob, direct):
                    seen = str(rows(other, "TABLE queries"))
                    assert "queries" in seen and "napping" not in seen
                    for view in ("cancelling", "ending"):
                        with fails("42501", "another person's session"):
                            other.execute(f"TABLE {view}")
            assert not nap.done()
        finally:
            alice.cancel()
            nap.exception()


def test_the_hub_and_the_mirror_both_record_the_person(hub, north):
    person = person_as(hub, "reader")
    with hub.session(person) as session:
        session.execute("SELECT role FROM me WHERE role <> 'wanted'")
        ((lsn,),) = rows(session, "SELECT lsn - '0/0' FROM pgdiode.last_query")

    login, statement, answer, _ = (record for record in records(hub) if record["person"] == person)
    assert (login["event"], login["address"]) == ("login", "127.0.0.1")
    assert "'wanted'" in statement["text"]
    position = f"{int(lsn) >> 32:X}/{int(lsn) & 0xFFFFFFFF:X}"
    assert (answer["historian"], answer["role"], answer["lsn"]) == ("north", "reader", position)

    login, *others = (record for record in records(north.historian.mirrors[0]) if record["person"] == person)
    assert (login["event"], login["role"], login["hub"]) == ("login", "reader", "127.0.0.1")
    assert any(record["event"] == "parameters" and "'wanted'" in record["text"] for record in others)


def test_the_key_is_rotated_with_the_channel_key_and_a_revocation_ends_its_sessions(hub, north):
    h = north.historian

    def keys(*arguments):
        north.site.run(
            [north.site.program("pgdiode"), "keys", arguments[0], h.key_file("receiver"), *arguments[1:]]
        )

    old, key = key_copy(hub).read_text().split()
    hubs_file = hub.home / h.key_file("hub").name
    north.site.run(["cp", h.key_file("hub"), hubs_file])
    with north_with(hub, key_file=str(hubs_file)), hub.session() as alice:
        # The hub has a newer key than the mirror.
        key_copy(hub).write_text(f"00000001 {'1' * 64}\n{old} {key}\n")
        ((pid,),) = rows(alice, "SELECT pid FROM me")
        keys("rotate")
        keys("revoke", old)
        alive = f"SELECT FROM pg_stat_activity WHERE pid = {pid}"
        wait_for(lambda: h.mirrors[0].value(f"SELECT NOT EXISTS ({alive})"), "the session to end", 30)
        with fails("42501", re.escape(f"does not accept the hub's key {old}")):
            alice.execute(_ROLE)
        north.site.run(["cp", h.key_file("hub"), hubs_file])
        wait_for(lambda: role_of(hub, "alice") == "reader", "the hub to take up the new key", 30, 0.2)
        assert rows(alice, _ROLE) == [("reader",)]
        hubs_file.write_text("damaged")
        hub.wait_until(lambda status: hubs_file.name in status["trouble"], "report the damage")
        assert role_of(hub, "alice") == "reader"
