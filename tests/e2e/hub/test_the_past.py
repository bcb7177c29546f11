"""A session that names a historian and a moment as its database gets what the plant then answered."""

import contextlib
import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta, timezone
from pathlib import Path

import psycopg
import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, needs_hub, outcome, rows
from hub_tools import wait_until_ended, wait_until_live
from kits.keys import Keeper
from restore_tools import wait_until_kept
from steps import records

from lab import wait_for

pytestmark = needs_hub

_PLANT = """
CREATE TABLE readings (tag int, ts timestamptz, value int);
CREATE VIEW last_day AS SELECT * FROM readings WHERE ts > now() - interval '24 hours';
CREATE FUNCTION since_yesterday() RETURNS bigint LANGUAGE sql STABLE
  AS $$ SELECT count(*) FROM readings WHERE ts >= 'yesterday' AND ts < 'now' $$;
CREATE PROCEDURE after_commit(INOUT t timestamptz) LANGUAGE plpgsql
  AS $$ BEGIN COMMIT; t := current_timestamp; END $$;
CREATE TABLE sqlt_data_1_2026_11 AS SELECT 11 n;
CREATE TABLE secrets AS SELECT 1 n;
CREATE TABLE withdrawn AS SELECT 1 n;
CREATE TABLE offers AS SELECT now() + interval '1 hour' AS until;
ALTER TABLE offers ENABLE ROW LEVEL SECURITY;
CREATE POLICY until_it_ends ON offers USING (until > now());
CREATE TABLE hidden AS SELECT 1 n;
REVOKE ALL ON hidden FROM PUBLIC, pgdiode_readers;
CREATE VIEW for_a_time AS SELECT n FROM hidden WHERE current_date < '2100-01-01';
CREATE USER crew PASSWORD 'x' IN ROLE pgdiode_readers"""
_QUERIES = [
    "SELECT tag, count(*), sum(value), min(ts) FROM last_day GROUP BY 1 ORDER BY 1",
    "SELECT since_yesterday()",
    "SELECT now(), transaction_timestamp(), current_timestamp(3), current_date, localtime, localtimestamp",
    "SELECT 'now'::timestamptz",
    "SELECT '{now,tomorrow}'::timestamp[], 'now'::time, 'now'::timetz::text, 'today'::date",
    "SELECT age(date '2020-02-02')",
    "SELECT max(now() - ts), sum(value) FROM readings",
]
_SERVERS = 2
_VAULT = {
    "past.keep_days": 1,
    "past.servers": _SERVERS,
    "past.server_memory_mb": 256,
    "past.server_disk_gb": 0.1,
    "past.allow": ["sqlt_data_*"],
}


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant(mirrors=2)
    lab.historian.mirrors[0].configure(_VAULT)
    lab.historian.primary.sql(_PLANT)
    return lab


@pytest.fixture(scope="module")
def shared_hub(lab):
    """It asks the mirror without a vault first."""
    with hub_over({"north": lab}, HUB_SERVERS[0]) as hub:
        (entry,) = hub.config()["historian"]
        people = [hub.person("alice"), hub.person("bob")]
        hub.reload({"person": people, "historian": [entry | {"mirrors": entry["mirrors"][::-1]}]})
        yield hub


@pytest.fixture(scope="module")
def moments(lab, shared_hub):
    """The plant's answers at each of three moments. All of its rows have been deleted since."""
    h, answers = lab.historian, {}
    wait_until_kept(h)
    for batch in range(3):
        h.primary.sql(
            "INSERT INTO readings SELECT n %% 5, now() - interval '24 h' + n * interval '1 ms', n + %s "
            "FROM generate_series(1, 20000) n",
            batch,
        )
        with h.primary.connect() as session, session.transaction():
            answers[value(session, "SELECT now()")] = [rows(session, query) for query in _QUERIES]
    change(lab, "DELETE FROM readings; DROP TABLE sqlt_data_1_2026_11, secrets")
    wait_until_kept(h)
    return answers


@pytest.fixture
def then(moments):
    return next(iter(moments))


def past(hub, moment, person="alice", **login):
    """The sessions that have been closed may take a while to end."""

    def once_there_is_room():
        try:
            return hub.session(person, dbname=f"north@{moment}", **login)
        except psycopg.OperationalError as error:
            if "are in use" not in str(error):
                raise

    return contextlib.closing(wait_for(once_there_is_room, "a server to be free", 120))


def refused(hub, moment, words):
    with pytest.raises(psycopg.OperationalError, match=re.compile(words, re.DOTALL)):
        past(hub, moment)


def value(session, query):
    return rows(session, query)[0][0]


def server_of(session):
    return rows(session, "SELECT inet_server_port(), pg_postmaster_start_time()")


def servers(mirror):
    return mirror.status()["past"]["servers"]


def processes_of_the_past(mirror):
    """Those that work in the directory of one of its servers."""

    def works_there(process):
        with contextlib.suppress(OSError):
            return os.readlink(process / "cwd").startswith(f"{mirror.data_dir.resolve()}/moments/")

    return [int(process.name) for process in Path("/proc").glob("[0-9]*") if works_there(process)]


def test_each_moment_has_the_plants_answers_of_then(hub, moments):
    for moment, answers in moments.items():
        with past(hub, moment) as alice:
            assert [rows(alice, query) for query in _QUERIES] == answers
    with past(hub, moment, options="-cmin_parallel_table_scan_size=0 -cparallel_setup_cost=0") as alice:
        alice.execute("SET parallel_tuple_cost = 0; SET parallel_leader_participation = off")
        alice.execute("SET jit_above_cost = 0; SET jit_inline_above_cost = 0")
        clocks = "now(), statement_timestamp(), clock_timestamp(), timeofday()::timestamptz"
        assert rows(alice, f"SELECT DISTINCT {clocks} FROM readings") == [(moment,) * 4]
        assert rows(alice, "SELECT %t::timestamptz", "now") == [(moment,)]
        assert value(alice, "CALL after_commit(NULL)") == moment
        assert rows(alice, "SELECT current_user, current_setting('pgdiode.state')") == [("reader", "past")]


def test_people_share_a_server_and_both_logs_name_them(hub, lab, then):
    mirror = lab.historian.mirrors[0]
    elsewhere = then.astimezone(timezone(timedelta(hours=-5))).isoformat()
    with ThreadPoolExecutor(2) as pool, contextlib.ExitStack() as stack:
        logins = [pool.submit(past, hub, *each) for each in ((then, "alice"), (elsewhere, "bob"))]
        alice, bob = (stack.enter_context(login.result()) for login in logins)
        assert server_of(alice) == server_of(bob)
        wait_for(lambda: 2 in [each["sessions"] for each in servers(mirror)], "the status to show both")
        with pytest.raises(psycopg.OperationalError, match="only through a hub"):
            mirror.connect(port=server_of(alice)[0][0])
    assert ("bob", f"north@{elsewhere}") in [(each["person"], each["database"]) for each in records(hub)]
    in_the_past = [each for each in records(mirror) if each["node"].startswith(f"{mirror.name} at ")]
    assert {"alice", "bob"} <= {each["person"] for each in in_the_past}
    assert "whom a hub has routed" in mirror.run("logbook").stdout


def test_todays_rights_apply_also_to_open_sessions(hub, lab, then):
    hub.reload({"mapping": [{"role": "crew", "for": ["bob"], "direct": True}, *hub.config()["mapping"]]})
    with past(hub, then) as alice, past(hub, then, "bob") as bob:
        assert value(alice, "TABLE sqlt_data_1_2026_11") == 11
        # The last two would go by the clock of that time.
        for closed in ("secrets", "offers", "for_a_time"):
            with fails("42501", "permission denied"):
                alice.execute(f"TABLE {closed}")
        assert value(alice, "TABLE withdrawn") == 1
        change(lab, "REVOKE ALL ON withdrawn FROM PUBLIC, pgdiode_readers; ALTER ROLE crew NOLOGIN")
        wait_until_ended(bob)
        wait_for(lambda: isinstance(outcome(alice, "TABLE withdrawn"), psycopg.Error), "the revocation")
        assert value(alice, "SELECT count(*) FROM readings") == 20000
        hub.reload({"mapping": [{"role": "reader"}]})
        wait_until_ended(alice)
    refused(hub, then, "has no route")


def test_each_refusal_names_its_cause(hub, then):
    refused(hub, then.replace(tzinfo=None), "no time zone.*add an offset")
    refused(hub, "2026-11-01 01:30 america/new_york", "occurred twice.*-04:00.*-05:00")
    refused(hub, "2027-01-05T14:03 01:00", "%2B")
    refused(hub, "", "give one like")
    refused(
        hub, "Tuesday, 5 January 2027 14:03:00 America/Argentina/Buenos_Aires", "at most 62 bytes.*offset"
    )
    refused(hub, "2 days ago", "before the oldest moment.*nearest time")
    refused(hub, "2099-01-01 UTC", "in the future")
    with pytest.raises(psycopg.OperationalError, match="straight after"):
        hub.session(dbname=f"north.audit@{then}")
    (entry,) = hub.config()["historian"]
    hub.reload({"historian": [entry | {"mirrors": entry["mirrors"][:1]}]})
    refused(hub, then, 'no mirror of historian "north" serves the past.*past.keep_days')


def test_number_memory_and_disk_are_limited(hub, moments):
    first, second, third = moments
    with past(hub, first) as alice:
        with past(hub, second, "bob"):
            with pytest.raises(psycopg.OperationalError, match=f"(?s)all {_SERVERS} servers.*past.servers"):
                hub.session(dbname=f"north@{third}")
        with past(hub, third, "bob") as bob:  # It takes the place of the idle one.
            assert value(bob, "SELECT now()") == third
        large = "SELECT length(repeat('x', n)) FROM generate_series(80000000, 80000001) n"
        with past(hub, first, "bob") as bob:
            alice.execute(f"BEGIN; DECLARE holds CURSOR FOR {large}; FETCH holds")
            with fails("53200", "out of memory"):
                bob.execute(large)
            alice.execute("ROLLBACK")
            assert len(rows(bob, large)) == 2
        with fails("53400", "temp_file_limit"):
            alice.execute("SELECT count(*) FROM (SELECT repeat('x', 1000) FROM generate_series(1, 1e7)) s")
        assert value(alice, "SELECT now()") == first


def test_servers_end_when_idle_and_do_not_outlive_a_crash(hub, lab, then):
    mirror = lab.historian.mirrors[0]

    def none_is_left():
        return not processes_of_the_past(mirror) and not any(mirror.data_dir.glob("moments/*"))

    with past(hub, then) as alice:
        for pid in processes_of_the_past(mirror):  # So none can end by itself.
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGSTOP)
        mirror.kill_alone()
        mirror.configure({"past.idle_minutes": 0.01})
        mirror.start()
        wait_for(none_is_left, "the servers of the killed mirror to go")
        wait_until_ended(alice)
    wait_until_live(mirror)
    with past(hub, then) as alice:
        assert value(alice, "SELECT now()") == then
    wait_for(lambda: none_is_left() and not servers(mirror), "the idle server to end")


def test_a_revoked_key_of_the_hubs_ends_its_sessions(hub, lab, then):
    keeper, file = Keeper(lab.historian), lab.historian.key_file("receiver")
    (old,) = keeper.ids("channel")
    with past(hub, then) as alice:
        keeper.run("keys", "rotate", file)
        keeper.run("keys", "revoke", file, old)
        wait_until_ended(alice)
    keeper.wait_for(old, "revoked")

    def answers_again():
        with contextlib.suppress(psycopg.OperationalError), past(hub, then) as alice:
            return value(alice, "SELECT now()") == then

    wait_for(answers_again, "the hub and a new server to have the new key", 120)
