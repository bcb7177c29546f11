"""An operator's life with a hub, and readers' usual tools."""

import contextlib
import os
import re
import signal
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyodbc
import pytest
from hub_tools import HUB_SERVERS, change, fails, hub_over, needs_hub, refused_reload, rows
from psycopg.conninfo import conninfo_to_dict

from lab import wait_for
from lab.build import CHECKOUT
from lab.daemon import end, identify

pytestmark = needs_hub

_SUMS = "SELECT historian, sum(n) FROM notes GROUP BY 1 ORDER BY 1"
_BOTH = [("north", 6), ("south", 6)]


@pytest.fixture(scope="module")
def labs(create_plant):
    labs = {"north": create_plant(), "south": create_plant()}
    for lab in labs.values():
        lab.historian.primary.sql("CREATE TABLE notes AS SELECT n FROM generate_series(1, 3) n")
    return labs


@pytest.fixture(scope="module")
def shared_hub(labs):
    with hub_over(labs, HUB_SERVERS[-1], allow_stale=True, may_lack=["*"]) as hub:
        yield hub


def type_of(hub, table, column):
    query = "SELECT max(data_type) FROM information_schema.columns WHERE (table_name, column_name) = (%s, %s)"
    return hub.value(query, table, column)


def warns(hub, words):
    return any(words in warning for warning in hub.status()["warnings"])


@pytest.mark.timed
def test_a_plants_ddl_shows_within_ten_seconds_beside_a_frozen_plant_and_an_idle_transaction(hub, labs):
    change(labs["north"], "CREATE TABLE grown (a int)")
    wait_for(lambda: type_of(hub, "grown", "a"), "the new table", 10, 0.1)
    with contextlib.closing(hub.session()) as idle, labs["south"].historian.mirrors[0].frozen():
        idle.execute("BEGIN; SELECT FROM grown WHERE historian = 'north'")
        hub.wait_until(lambda status: status["mirrors_answering"] == 1, "miss the frozen mirror")
        assert hub.value("SHOW pgdiode.unhealthy_mirrors") == labs["south"].historian.mirrors[0].address(2)
        change(labs["north"], "ALTER TABLE grown ADD b text")
        wait_for(lambda: type_of(hub, "grown", "b"), "the new column", 10, 0.1)
        idle.execute("COMMIT; SELECT b FROM grown WHERE historian = 'north'")
    hub.wait_for_historians()


def test_shared_views_and_local_tables_follow_their_files_and_the_plants(hub, labs):
    change(labs["north"], "CREATE TABLE loads AS SELECT 1 AS tag, 5 AS mw")
    (hub.sql_dir / "1-assets.sql").write_text(
        """CREATE SCHEMA IF NOT EXISTS corporate; SET search_path = corporate;
        CREATE TABLE assets AS SELECT 1 AS tag, 'pump' AS kind;
        CREATE TABLE prices AS SELECT 9 AS price; CREATE VIEW offers AS TABLE prices;
        REVOKE ALL ON prices FROM PUBLIC; GRANT SELECT ON prices TO buyers"""
    )
    (hub.sql_dir / "2-views.sql").write_text(
        "CREATE VIEW by_kind AS SELECT kind, mw FROM loads JOIN corporate.assets USING (tag)"
    )
    hub.configure({"group": [{"name": "buyers"}]})
    hub.reload({"person": [hub.person("alice"), hub.person("bea", groups=["buyers"])]})
    assert hub.sql("TABLE by_kind") == [("pump", 5)]
    with hub.session("bea") as bea:
        assert rows(bea, "TABLE corporate.offers") == [(9,)]
    with fails("42501", "permission denied for table prices"):
        hub.sql("TABLE corporate.offers")

    change(labs["north"], "ALTER TABLE loads ALTER mw TYPE int8; CREATE SCHEMA corporate CREATE TABLE own ()")
    wait_for(lambda: type_of(hub, "by_kind", "mw") != "integer", "the view to change", interval=0.1)
    assert hub.sql("SELECT kind, pg_typeof(mw)::text FROM by_kind") == [("pump", "bigint")]

    change(labs["north"], "ALTER TABLE loads RENAME mw TO kw")
    wait_for(lambda: warns(hub, '2-views.sql is left out: column "mw" does not exist'), "a warning")
    assert hub.sql("SELECT kw FROM loads, corporate.assets") == [(5,)]
    assert hub.sql("TABLE corporate.own") == []
    hub.reload({"person": [hub.person("alice")]})  # That failure stands in no reload's way.
    change(labs["north"], "ALTER TABLE loads ADD mw int DEFAULT 7")
    wait_for(lambda: not warns(hub, "left out"), "the file to run again")
    assert hub.sql("TABLE by_kind") == [("pump", 7)]

    # A hub that has run for long ends up as one that starts now would.
    change(labs["north"], "CREATE TABLE by_kind ()")
    wait_for(lambda: warns(hub, 'left out: relation "by_kind" already exists'), "the plant's table to win")
    assert hub.sql("SELECT historian FROM by_kind") == []


def test_a_running_query_keeps_its_tables_and_holds_up_no_change(hub, labs):
    change(labs["north"], "CREATE TABLE used AS SELECT 1 AS a; CREATE TABLE other (a int)")
    (hub.sql_dir / "a.sql").write_text("CREATE TABLE kinds AS SELECT 1; CREATE VIEW whole AS TABLE other")
    hub.reload()
    with hub.session() as alice, ThreadPoolExecutor(1) as pool, contextlib.closing(hub.session()) as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        query = pool.submit(rows, alice, "SELECT a, pg_advisory_lock(1) FROM used, kinds")
        wait_for(lambda: rows(holder, "SELECT 1 FROM pg_locks WHERE NOT granted"), "the query to wait")
        change(labs["north"], "ALTER TABLE used ADD b int; ALTER TABLE other ADD b int")
        hub.reload()
        assert all(type_of(hub, table, "b") for table in ("used", "other", "whole"))
        holder.close()
        assert query.result() == [(1, "")]


def test_historians_come_and_go_under_an_open_session(hub, labs):
    with hub.session() as alice:
        assert rows(alice, _SUMS) == _BOTH
        east = hub.entry("east", labs["south"].historian)
        hub.reload({"historian": [*hub.config()["historian"], east]})
        assert rows(alice, _SUMS) == [("east", 6), *_BOTH]
        hub.configure({"historian": [east], "postgres.settings.work_mem": "9MB"})
        hub.send_signal(signal.SIGHUP)
        wait_for(lambda: rows(alice, "SHOW work_mem") == [("9MB",)], "the reload")
        assert rows(alice, _SUMS) == [("east", 6)]


def test_a_reload_with_a_mistake_changes_nothing(hub, labs):
    file = hub.sql_dir / "a.sql"
    file.write_text("CREATE VIEW kept AS SELECT 1")
    hub.reload()
    north = hub.config()["historian"][0]
    people = [hub.person("alice"), hub.person("bob")]
    rest = {"historian": [north], "person": people, "postgres.settings.work_mem": "9MB"}
    mirror_key = str(labs["north"].historian.key_file("mirror"))
    with hub.session() as alice:
        for mistake, words in (
            ({"postgres.settings.fsync": "on"}, "postgres.settings.fsync is not among"),
            ({"postgres.timezone": "Mars/Olympus"}, "PostgreSQL refuses timezone = 'Mars/Olympus'"),
            ({"postgres.max_connections": 7}, "postgres.max_connections changes only at a start"),
            ({"historian": [{**north, "key_file": mirror_key}]}, "is not a hub's key file"),
            ({"historian": [{"name": "west", "mirrors": north["mirrors"]}]}, "west.hub.key"),
        ):
            assert words in refused_reload(hub, rest | mistake)
        for text, words in (
            ("CREATE VIEW v AS TABLE missing", 'a.sql: relation "missing" does not exist'),
            ("COMMIT", "a.sql: an SQL file cannot use transaction commands"),
            ("RESET SESSION AUTHORIZATION; CREATE USER eve", "a.sql: cannot set parameter"),
            ("CREATE TABLE copied AS TABLE notes", 'a.sql: historian "north" refuses this reader'),
        ):
            file.write_text(text)
            assert words in refused_reload(hub, rest)
        assert "the last reload" in hub.status()["trouble"]
        assert hub.value("SELECT to_regrole('bob')") is None
        assert rows(alice, _SUMS) == _BOTH
    assert hub.sql("SELECT current_setting('work_mem') FROM kept") == [("4MB",)]
    file.unlink()
    hub.reload()
    assert hub.status()["trouble"] == ""
    assert hub.value("SELECT to_regclass('kept')") is None


def test_initdb_does_not_outlive_a_killed_hub(hub):
    def initdbs():
        return [process for process, title in hub.titles().items() if "/initdb --pgdata" in title]

    hub.stop()
    hub.start()
    initdb = wait_for(initdbs, "initdb to run", interval=0.005)[0]
    initdb.suspend()
    hub.kill()
    try:
        wait_for(lambda: not identify(initdb.pid), "initdb to end", 20)
    finally:
        end([initdb])
        hub.start()
        hub.wait_for_historians()
        wait_for(hub.answers, "a new server", interval=0.1)


def test_a_hub_that_loses_everything_comes_back_and_is_never_short_of_a_historian(hub, labs):
    (hub.sql_dir / "a.sql").write_text(f"CREATE VIEW sums AS {_SUMS}")
    hub.reload()
    os.kill(hub.postmaster, signal.SIGKILL)
    wait_for(hub.answers, "a new server", interval=0.1)
    assert hub.sql("TABLE sums") == _BOTH

    south = labs["south"].historian.mirrors[0]
    south.stop()
    hub.kill()
    hub.wipe()
    hub.start()
    hub.wait_for_state("live")
    with fails("HV00N", 'historian "south" cannot be reached'):
        hub.sql("TABLE sums")
    status, check = (hub.run(command, check=False) for command in ("status", "check"))
    assert (status.returncode, check.returncode) == (3, 1)
    assert 'historian "south" is unanswered' in status.stdout and "answer  1 of 2" in status.stdout
    assert '0 of the 1 live mirrors of "south"' in check.stdout
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = direct.open(f"http://{hub.address(0)}/metrics").read()
    assert b'pgdiode_hub_historian_live{role="hub",historian="south"} 0' in metrics
    subprocess.run(["promtool", "check", "metrics"], input=metrics, check=True)

    south.start()
    hub.wait_for_historians()
    assert hub.sql("TABLE sums") == _BOTH
    assert "Failed: 0" in hub.run("check").stdout


def test_a_hub_outlives_a_server_that_is_killed_while_its_database_is_made(hub):
    def servers():
        return re.findall(r"postgres \[(\d+)\] LOG: +database system is ready to accept", hub.log())

    known = len(servers())
    os.kill(hub.postmaster, signal.SIGKILL)
    unfinished = wait_for(lambda: servers()[known:], "the next server", interval=0.005)
    with contextlib.suppress(ProcessLookupError):  # The hub itself soon stops that one.
        os.kill(int(unfinished[-1]), signal.SIGKILL)
    wait_for(lambda: hub.require_running() or hub.answers(), "a new server", interval=0.1)
    hub.wait_for_historians()
    assert hub.sql(_SUMS) == _BOTH


def test_psql_jdbc_odbc_and_pandas_work(hub):
    def run(*command):
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=120).stdout

    login = conninfo_to_dict(hub.dsn) | {"pinned": hub.data_dir / "tls.crt"}
    hub.admin.sql("ALTER ROLE alice SET pgdiode.allow_stale = on")  # A busy machine's mirror can be stale.
    query = "SELECT sum(n) FROM notes WHERE n <= ?"

    psql = (
        Path(HUB_SERVERS[-1], "psql"),
        f"{hub.dsn} sslmode=verify-ca sslrootcert={login['pinned']}",
        "-XAtc",
    )
    assert "public|notes|view" in run(*psql, r"\d")
    assert run(*psql, r"\d notes").split() == ["historian|text|||", "n|integer|||"]

    url = "jdbc:postgresql://{host}:{port}/{dbname}?user={user}&password={password}".format(**login)
    ask = CHECKOUT / "tests/e2e/clients/Ask.java"
    assert run("java", "-cp", "/usr/share/java/postgresql.jar", ask, url, query, "2") == "6\n"

    source = "Driver=PostgreSQL Unicode;Server={host};Port={port};Database={dbname};Uid={user};Pwd={password}"
    with contextlib.closing(pyodbc.connect(source.format(**login) + ";SSLMode=require")) as session:
        assert [column.column_name for column in session.cursor().columns("notes")] == ["historian", "n"]
        session.execute("CREATE TEMP TABLE chosen AS SELECT * FROM notes WHERE n = 3")
        assert session.execute(f"{query} AND n IN (SELECT n FROM chosen)", 3).fetchval() == 6

    program = "import pandas, sys; notes = pandas.read_sql_table('notes', sys.argv[1]);"
    program += "print(notes.groupby('historian').n.sum().to_dict())"
    url = "postgresql://{user}:{password}@{host}:{port}/{dbname}".format(**login)
    assert run("/usr/bin/python3", "-c", program, url) == f"{dict(_BOTH)}\n"
