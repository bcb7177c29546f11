"""A session that names a historian as its database is a real one on a mirror, after the hub's own login."""

import contextlib
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyodbc
import pytest
from hub_tools import HUB_SERVERS, SMALLEST, change, fails, hub_over, needs_hub, outcome, refused_reload, rows
from hub_tools import wait_until_ended, wait_until_live
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from steps import ended, records

from lab import wait_for
from lab.build import CHECKOUT
from lab.hub import major_of

pytestmark = needs_hub

_PLANT = """
CREATE TABLE tags (id int PRIMARY KEY, price money);
INSERT INTO tags SELECT n, n FROM generate_series(1, 3) n;
CREATE FUNCTION to_kv(volts int) RETURNS int RETURN volts / 1000;
CREATE USER crew PASSWORD 'x' IN ROLE pgdiode_readers"""
_DIRECT = {"role": "reader", "direct": True}
_WHERE = "SELECT inet_server_port()"


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant(mirrors=2, audit_mirrors=1)
    lab.historian.primary.sql(_PLANT)
    return lab


def routing_hub(lab, server):
    """One plant stands for two."""
    with hub_over({"north": lab, "south": lab}, server) as hub:
        hub.reload({"person": [hub.person("alice"), hub.person("bob")]})
        yield hub


@pytest.fixture(scope="module")
def shared_hub(lab):
    yield from routing_hub(lab, HUB_SERVERS[0])


@pytest.fixture(scope="module", params=HUB_SERVERS, ids=major_of)
def any_hub(request, lab):
    yield from routing_hub(lab, request.param)


def route(hub, name="north", person="alice", **login):
    return contextlib.closing(hub.session(person, dbname=name, **login))


def refused(hub, name, words, **login):
    with pytest.raises(psycopg.OperationalError, match=words):
        hub.session(dbname=name, **login)


def value(session, query):
    return rows(session, query)[0][0]


def mirror_of(lab, session):
    port = value(session, _WHERE)
    return next(mirror for mirror in lab.historian.mirrors if mirror.address(2).endswith(f":{port}"))


def sleeps(mirror, pid):
    query = "SELECT 1 FROM pg_stat_activity WHERE pid = %s AND wait_event = 'PgSleep'"
    return bool(mirror.sql(query, pid))


@contextlib.contextmanager
def sleeping(lab, session):
    """Yields the future outcome of an endless query, and a test of whether it still runs."""
    mirror, pid = mirror_of(lab, session), value(session, "SELECT pg_backend_pid()")
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(outcome, session, "SELECT pg_sleep(120)")
        wait_for(lambda: sleeps(mirror, pid), "the query to run", interval=0.05)
        yield answer, lambda: sleeps(mirror, pid)


def test_a_route_is_a_session_on_the_mirror(any_hub, lab):
    options = r"-c search_path=a,\ public -c app.note=x\\y --work-mem=7MB"
    with route(any_hub, options=options, client_encoding="LATIN1", channel_binding="require") as alice:
        assert rows(alice, "SELECT current_user, to_kv(11000), sum(price)::numeric FROM tags") == [
            ("reader", 11, 6)
        ]
        assert alice.info.server_version == int(lab.historian.primary.value("SHOW server_version_num"))
        assert alice.info.parameter_status("client_encoding") == "LATIN1"
        alice.execute("SET work_mem = '1MB'; RESET ALL")
        names = ("search_path", "app.note", "work_mem", "application_name")
        assert [value(alice, f"SHOW {name}") for name in names] == ["a, public", "x\\y", "7MB", "alice"]
        with fails("25006", "read-only transaction"):
            alice.execute("DELETE FROM tags")
        with sleeping(lab, alice) as (answer, _):
            alice.cancel()
            assert answer.result().sqlstate == "57014"
        large = "é" * 3_000_000
        assert rows(alice, "SELECT %s::text", large) == [(large,)]
    with route(any_hub, "south", "bob") as bob, any_hub.also(mapping=[{"role": "reader", "for": ["bob"]}]):
        assert "administrator command" in ended(bob)


def test_psql_pg_dump_jdbc_odbc_and_pandas_work(hub, tmp_path):
    def run(*command):
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=120).stdout

    programs = Path(SMALLEST.pg_bin)
    north, audit = (make_conninfo(hub.dsn, dbname=name) for name in ("north", "north.audit"))
    assert "public|tags|table" in run(programs / "psql", north, "-XAt", "-c", r"\c south", "-c", r"\dt")
    run(programs / "pg_dump", "--jobs=3", "--format=directory", "-f", tmp_path / "dump", "-t", "tags", audit)
    assert "3\t$3.00" in run(programs / "pg_restore", "-f", "-", tmp_path / "dump")

    login = conninfo_to_dict(audit)
    query = "SELECT to_kv(1000 * sum(id)::int) FROM tags WHERE id <= ?"
    url = "jdbc:postgresql://{host}:{port}/{dbname}?user={user}&password={password}".format(**login)
    java = ["java", "-Duser.timezone=Asia/Tokyo", "-cp", "/usr/share/java/postgresql.jar"]
    zoned = query.replace("SELECT", "SELECT current_setting('TimeZone') ||")
    assert run(*java, CHECKOUT / "tests/e2e/clients/Ask.java", url, zoned, "2") == "Asia/Tokyo3\n"

    source = "Driver=PostgreSQL Unicode;Server={host};Port={port};Database={dbname};Uid={user};Pwd={password}"
    with contextlib.closing(pyodbc.connect(source.format(**login) + ";SSLMode=require")) as session:
        assert [key.column_name for key in session.cursor().primaryKeys("tags")] == ["id"]
        assert session.execute(query, 3).fetchval() == 6

    program = "import pandas, sys; print(pandas.read_sql('tags', sys.argv[1]).id.sum())"
    url = "postgresql://{user}:{password}@{host}:{port}/{dbname}".format(**login)
    assert run("/usr/bin/python3", "-c", program, url) == "6\n"


def test_each_refusal_names_its_cause(hub):
    refused(hub, "north", "password authentication failed", password="wrong")
    for name in ("North", "template1", "@", "all historians"):
        refused(hub, name, f'database "{name}" does not exist\nHINT:  Give "historian" for all')
    refused(hub, "n" * 63 + ".strict", "at most 62 bytes")
    refused(hub, "north.audits", 'Only ".ordinary", ".strict" or ".audit"')
    refused(hub, "north@2027-01-05 14:03-05", 'no mirror of historian "north" serves the past')
    refused(
        hub,
        "north",
        'FATAL:  invalid value for parameter "work_mem": "7x"\nHINT:  Valid units',
        options="-cwork_mem=7x",
    )
    refused(hub, "north", "exceeds max_wal_senders", replication="database")
    hub.reload({"mapping": [{"role": "postgres", "direct": True, "for": ["alice"]}, _DIRECT]})
    refused(hub, "north", "hub.roles does not list that role")
    hub.reload({"historian": [entry | {"audit_mirrors": []} for entry in hub.config()["historian"]]})
    refused(hub, "north.audit", 'historian "north" has no audit mirror')


def test_only_the_first_mapping_that_fits_can_grant_a_route(hub):
    crew = {"role": "crew", "for": ["bob"], "historians": ["south"], "direct": True}
    hub.reload(
        {
            "mapping": [
                crew,
                {"role": "reader", "for": ["bob"]},
                _DIRECT | {"historians": ["north"]},
                {"role": "reader"},
            ]
        }
    )
    with route(hub, "south", "bob") as bob, route(hub, "north.ordinary") as alice:
        assert [value(each, "SELECT current_user") for each in (bob, alice)] == ["crew", "reader"]
    refused(hub, "north", '"bob" has no route to historian "north"', person="bob")
    refused(hub, "south", "has no route", options="-cpgdiode.routes={south=reader}")
    assert [record["event"] for record in records(hub)[-2:]] == ["refusal", "refusal"]


@pytest.mark.parametrize("loss", ["person", "direct", "role", "historian", "direct_in_a_refused_reload"])
def test_a_removal_ends_the_session_and_its_query_and_no_other(hub, lab, loss):
    at_north = {"role": "reader", "for": ["bob"], "historians": ["north"]}
    settings = {
        "person": {"person": [hub.person("alice")]},
        "role": {"mapping": [at_north | {"role": "crew", "direct": True}, _DIRECT]},
        "historian": {"historian": hub.config()["historian"][1:]},
    }.get(loss, {"mapping": [at_north, _DIRECT]})
    with route(hub, "south", "alice" if loss == "person" else "bob") as other, route(
        hub, person="bob"
    ) as bob:
        with sleeping(lab, bob) as (answer, still_runs):
            if loss == "direct_in_a_refused_reload":
                refused_reload(hub, settings | {"postgres.max_connections": 7})
            else:
                hub.reload(settings)
            assert "due to administrator command" in str(answer.result(30))
            wait_for(lambda: not still_runs(), "the mirror to end the query", interval=0.05)
        assert ended(other) is None


def test_a_client_that_does_not_read_cannot_put_off_its_removal(hub):
    with route(hub, person="bob") as bob:
        bob.pgconn.send_query(b"SELECT repeat('x', 1000), generate_series(1, 1e9::int)")
        hub.reload({"person": [hub.person("alice")]})
        query = "SELECT 1 FROM pg_stat_activity WHERE pid = %s"
        wait_for(lambda: not hub.admin.sql(query, bob.info.backend_pid), "the relay to end", interval=0.05)


def test_people_in_one_role_cannot_see_or_end_each_others_queries(hub):
    with route(hub, "north.audit") as alice, route(hub, "north.audit", "bob") as bob:
        pid = value(alice, "SELECT pg_backend_pid()")
        assert (
            value(bob, f"SELECT query FROM pg_stat_activity WHERE pid = {pid}") == "<insufficient privilege>"
        )
        for function in ("pg_cancel_backend", "pg_terminate_backend"):
            with fails("42501", "another person's session"):
                bob.execute(f"SELECT {function}({pid})")
            with hub.session("bob") as on_hub, fails("42501", "must be a member|permission denied"):
                on_hub.execute(f"SELECT {function}({alice.info.backend_pid})")


def test_both_logs_name_the_person_and_the_mirror_logs_statements_for_the_hub(hub, lab):
    def logged(node, event):
        return [r for r in records(node) if (r["event"], r["person"]) == (event, "carol")]

    hub.reload({"person": [hub.person("alice"), hub.person("carol")]})
    with route(hub, "north.audit", "carol") as carol:
        mirror = mirror_of(lab, carol)
        wait_for(lambda: logged(hub, "login") and logged(mirror, "login"), "both records", interval=0.05)
        assert [logged(node, "login")[0]["database"] for node in (hub, mirror)] == ["north.audit", "postgres"]
        hub.reload({"log.readers": "statements"})
        wait_until_ended(carol)
    with route(hub, "north.audit", "carol") as carol:
        hub.reload()
        carol.execute("SELECT 'audited'")
        wait_for(lambda: logged(mirror, "statement"), "the statement's record", interval=0.05)
        assert logged(mirror, "statement")[0]["text"] == "SELECT 'audited'"


def test_a_new_policy_does_not_fail_a_routes_transaction(hub, lab):
    change(lab, "CREATE TABLE guarded AS SELECT 1 AS n; ALTER TABLE guarded ENABLE ROW LEVEL SECURITY")
    with route(hub) as alice:
        alice.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        change(lab, "CREATE POLICY everybody ON guarded USING (true)")
        assert value(alice, "SELECT count(*) FROM guarded") == 1


def test_a_frozen_mirror_is_passed_over_and_old_data_is_not_strict(hub, lab):
    def strict_route():
        with contextlib.suppress(psycopg.OperationalError):
            return hub.session(dbname="north.strict")

    live = [mirror for mirror in lab.historian.mirrors if mirror.role == "mirror"]
    with route(hub) as alice:
        first = mirror_of(lab, alice)
    postmaster = int(next(first.data_dir.glob("**/postmaster.pid")).read_text().split()[0])
    os.kill(postmaster, signal.SIGSTOP)
    try:
        with route(hub) as alice:
            assert mirror_of(lab, alice) in set(live) - {first}
    finally:
        os.kill(postmaster, signal.SIGCONT)

    with contextlib.closing(wait_for(strict_route, "a strict session")) as strict:
        lab.historian.proxy.cut()
        try:
            wait_until_ended(strict)
            wait_for(lambda: not strict_route(), "every mirror to be too old")
            refused(hub, "north.strict", "data may be over 5 s old")
            north = make_conninfo(hub.dsn, dbname="north")
            said = subprocess.run(
                [Path(SMALLEST.pg_bin, "psql"), north, "-XAtc", "SELECT count(*) FROM tags"],
                capture_output=True,
                text=True,
            )
            assert said.stdout == "3\n" and 'WARNING:  historian "north" is stale' in said.stderr
        finally:
            lab.historian.proxy.mend()
    wait_until_live(*live)


def test_a_statement_that_waits_behind_another_is_strict_too(hub, lab):
    def strict_route():
        with contextlib.suppress(psycopg.OperationalError):
            return hub.session(dbname="north.strict")

    with contextlib.closing(wait_for(strict_route, "a strict session")) as strict, ThreadPoolExecutor(
        1
    ) as pool:
        mirror = mirror_of(lab, strict)
        try:
            with mirror.connect() as holder:
                holder.execute("SELECT pg_advisory_lock(1)")
                both = pool.submit(strict.execute, "SELECT pg_advisory_lock(1); SELECT count(*) FROM tags")
                wait_for(lambda: mirror.sql("SELECT 1 FROM pg_locks WHERE NOT granted"), "the first")
                lab.historian.proxy.cut()
                wait_for(lambda: not strict_route(), "every mirror to be too old")
            with pytest.raises(psycopg.OperationalError, match="may be over 5 s old"):
                both.result()
        finally:
            lab.historian.proxy.mend()
    wait_until_live(*(mirror for mirror in lab.historian.mirrors if mirror.role == "mirror"))


def test_a_persons_settings_apply_on_the_hub_and_in_a_route(hub):
    names = ("pgdiode.allow_stale", "TimeZone", "search_path", "statement_timeout")

    def settings_of(name, **login):
        with route(hub, name, "bob", **login) as bob:
            return [value(bob, f"SELECT current_setting('{name}', true)") for name in names]

    before = settings_of("historian")
    dashboards = {"pgdiode.allow_stale": True, "timezone": "Asia/Tokyo", "statement_timeout": "1h"}
    groups = [
        {"name": "late", "settings": {"timezone": "UTC", "search_path": 'a, "B\'"'}},
        {"name": "dashboards", "settings": dashboards},
    ]
    bob = hub.person("bob", groups=["dashboards", "late"], settings={"Statement_Timeout": "2h"})
    with route(hub, "north", "alice") as alice:
        hub.reload({"group": groups, "person": [hub.person("alice", settings={"work_mem": "5MB"}), bob]})
        assert ended(alice) is None
    assert settings_of("historian") == ["on", "Asia/Tokyo", 'a, "B\'"', "2h"]
    assert settings_of("north", options="-cstatement_timeout=3h") == [None, "Asia/Tokyo", 'a, "B\'"', "3h"]
    with hub.session("bob") as session:  # The zone counts as chosen, so the plant's other one is no obstacle.
        assert (
            value(session, "SELECT count(*) FROM public.tags WHERE to_timestamp(id)::date = '1970-01-01'")
            == 6
        )

    for wrong, words in (
        ({"pgdiode.allow_stail": True}, '"pgdiode.allow_stail" is not a setting that a reader may SET'),
        ({"pgdiode.routes": "{north=crew}"}, "not a setting that a reader may SET"),
        ({"timezone": "Nowhere"}, 'the settings of "bob" are wrong: invalid value for parameter "TimeZone"'),
    ):
        assert words in refused_reload(hub, {"person": [hub.person("alice"), bob | {"settings": wrong}]})
    empty = {"name": "empty", "settings": {"work_mem": "much"}}
    assert 'the settings of "empty" are wrong' in refused_reload(hub, {"group": [*groups, empty]})
    hub.reload({"person": [hub.person("alice"), hub.person("bob")]})
    assert settings_of("historian") == before


def test_a_persons_settings_reach_a_route_as_written_and_never_apply_to_the_hubs_process(hub, lab):
    change(
        lab, "CREATE TEXT SEARCH CONFIGURATION alarms (COPY = simple); ALTER ROLE crew SET DateStyle = 'DMY'"
    )
    settings = {
        "DateStyle": "ISO",
        "default_text_search_config": "public.alarms",
        "quote_all_identifiers": True,
    }
    people = [hub.person("alice"), hub.person("bob", settings=settings)]
    hub.reload({"person": people, "mapping": [{"role": "crew", "for": ["bob"], "direct": True}, _DIRECT]})
    with route(hub, person="bob") as bob, lab.historian.mirrors[0].connect(
        user="crew", password="x", options="-cDateStyle=ISO"
    ) as direct:
        assert value(bob, "SHOW DateStyle") == value(direct, "SHOW DateStyle")
        assert value(bob, "SHOW default_text_search_config") == '"public"."alarms"'
        assert hub.admin.sql("TABLE pgdiode_supervisor.revoked_routes") == []
    with route(hub) as alice, hub.admin.connect(options="-cquote_all_identifiers=on") as supervisor:
        assert rows(supervisor, "TABLE pgdiode_supervisor.revoked_routes") == []
        assert ended(alice) is None


def test_a_hub_starts_without_a_wrong_setting_and_warns(hub):
    def left_out(status):
        return [warning for warning in status["warnings"] if "a setting is left out" in warning]

    group = {"name": "team", "settings": {"timezone": "Nowhere", "work_mem": "5MB"}}
    people = [hub.person("alice", groups=["team"]), hub.person("bob", settings={"work_men": "1MB"})]
    hub.stop()
    hub.configure({"group": [group], "person": people})
    hub.start()
    hub.wait_for_historians()
    of_team, of_bob = left_out(hub.status())
    assert '"team" are wrong: invalid value' in of_team and '"bob" are wrong: "work_men"' in of_bob
    with route(hub) as alice:
        assert value(alice, "SHOW work_mem") == "5MB"
    hub.reload({"person": [*people, hub.person("carol", groups=["team"])]})
    assert "Elsewhere" in refused_reload(hub, {"group": [group | {"settings": {"timezone": "Elsewhere"}}]})
    hub.reload({"group": [{"name": "team"}], "person": people[:1]})
    assert not left_out(hub.status())
