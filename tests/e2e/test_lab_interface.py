"""The lab as an outside check uses it: through its scripts, lab.json, pid files, HTTP and SQL alone."""

import contextlib
import json
import os
import pwd
import shutil
import signal
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import psycopg
import pytest

from lab import build, wait_for
from lab.daemon import identify
from lab.tap import Tap


def ask(dsn, query):
    """None while the server or the table is not there."""
    with contextlib.suppress(psycopg.OperationalError, psycopg.errors.UndefinedTable):
        with psycopg.connect(dsn, autocommit=True) as connection:
            cursor = connection.execute(query)
            return cursor.fetchone()[0] if cursor.description else None


def assert_arrives(historian, text):
    ask(historian["primary_dsn"], f"CREATE TABLE {text} AS SELECT '{historian['name']}' AS name")
    for node in historian["nodes"]:
        if "dsn" in node:
            assert wait_for(lambda: ask(node["dsn"], f"TABLE {text}"), node["name"], 120) == historian["name"]


def pid_of(node):
    return int(Path(node["pid_file"]).read_text())


@pytest.fixture(params=["root", "ordinary"] if os.geteuid() == 0 else ["ordinary"])
def lab_script(request):
    """Runs scripts/lab from a copy of the checkout that any user can reach. The lab is in its `directory`."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as made:
        home = Path(made)
        for part in ("scripts", "tools/lab"):
            shutil.copytree(build.CHECKOUT / part, home / part)
        for name in ("pgdiode", "pgdiode-diode"):
            shutil.copy(build.program(name), home)
        identity = {}
        if os.geteuid() == 0 and request.param == "ordinary":
            user = pwd.getpwnam("nobody")
            identity = {"user": user.pw_uid, "group": user.pw_gid, "extra_groups": []}
            subprocess.run(["chown", "-R", "nobody", home], check=True)

        def run(*args):
            command = [home / "scripts/lab", *args, "--dir", run.directory]
            environment = {**os.environ, "HOME": made, "PGDIODE_BUILD_DIR": made}
            subprocess.run(command, check=True, cwd=home, env=environment, **identity)

        run.directory = home / "lab"
        yield run
        run("down")


def test_the_default_lab_loses_disks_and_takes_another_proxy(lab_script):
    lab_script("up")
    (historian,) = json.loads((lab_script.directory / "lab.json").read_text())["historians"]
    nodes = {node["name"]: node for node in historian["nodes"]}
    roles = sorted(node["role"] for node in nodes.values())
    assert roles == [*["mirror"] * 3, "proxy", *["receiver"] * 3, "sender"]
    assert ask(historian["primary_dsn"], "SHOW is_superuser") == "on"
    for node in nodes.values():
        assert ("dsn" in node) == (node["role"] == "mirror")
        if node["role"] == "mirror":
            assert ask(node["dsn"], "SHOW is_superuser") == "off"
        if node["role"] != "proxy":
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                node["status_url"]
            ) as answer:
                assert json.load(answer)["state"]

    for name in ("h1-sender", "h1-receiver-1", "h1-mirror-1"):
        os.kill(pid_of(nodes[name]), signal.SIGKILL)
        data = Path(nodes[name]["data_dir"])
        wait_for(
            lambda: subprocess.run(["find", data, "-mindepth", "1", "-delete"]).returncode == 0, "no files"
        )
        lab_script("start", name)
    assert_arrives(historian, "after_lost_disks")

    proxy = pid_of(nodes["h1-proxy"])
    os.kill(proxy, signal.SIGTERM)
    wait_for(lambda: not identify(proxy), "the proxy to end")
    with Tap(historian["link"]["listen"], historian["link"]["to"]):
        assert_arrives(historian, "through_our_proxy")

    pids = [pid_of(node) for node in nodes.values()]
    processes = set(map(identify, pids)) - {None}  # A pid alone is soon used again.
    lab_script("down")
    assert len(processes) >= len(pids) - 1 and processes.isdisjoint(map(identify, pids))
    assert ask(historian["primary_dsn"], "SELECT 1") is None


def test_two_historians_each_have_their_own_link_and_mirrors(lab_script):
    lab_script(
        *"up --historians 2 --receivers 1 --mirrors 1 --audit-mirrors 1 --link-mbit 100 --seed 7".split(),
        "--hubs=2",
    )
    historians = json.loads((lab_script.directory / "lab.json").read_text())["historians"]
    assert [historian["name"] for historian in historians] == ["h1", "h2"]
    assert historians[0]["link"]["listen"] != historians[1]["link"]["listen"]
    for historian in historians:
        roles = sorted(node["role"] for node in historian["nodes"])
        assert roles == ["audit-mirror", "mirror", "proxy", "receiver", "sender"]
        assert_arrives(historian, "whose")

    hubs = json.loads((lab_script.directory / "lab.json").read_text())["hubs"]
    assert [hub["name"] for hub in hubs] == ["hub-1", "hub-2"]
    os.kill(pid_of(hubs[1]), signal.SIGKILL)
    lab_script("start", "hub-2")
    for hub in hubs:

        def count():
            with contextlib.suppress(psycopg.Error):  # The hub has yet to follow the new table.
                return ask(hub["dsn"], "SELECT count(*) FROM whose WHERE historian = name")

        assert wait_for(count, hub["name"], interval=0.2) == 2
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(hub["status_url"]) as answer:
            assert json.load(answer)["role"] == "hub"


def test_historians_can_share_a_link_and_its_processes(lab_script):
    lab_script(*"up --historians 2 --receivers 2 --mirrors 1 --shared-link".split())
    first, second = json.loads((lab_script.directory / "lab.json").read_text())["historians"]
    assert first["link"] == second["link"]
    for one, other in zip(first["nodes"], second["nodes"], strict=True):
        assert (pid_of(one) == pid_of(other)) == (one["role"] != "mirror")
        assert one["role"] == "proxy" or one["data_dir"] != other["data_dir"]

    nodes = {node["name"]: node for node in second["nodes"]}
    os.kill(pid_of(nodes["h2-sender"]), signal.SIGKILL)
    for name in ("h2-sender", "h1-sender"):
        lab_script("start", name)
    proxy = pid_of(nodes["h2-proxy"])
    os.kill(proxy, signal.SIGTERM)
    wait_for(lambda: not identify(proxy), "the proxy to end")
    with Tap(first["link"]["listen"], first["link"]["to"]):
        for historian in (first, second):
            assert_arrives(historian, "whose")


def test_a_lab_can_be_made_for_several_addresses_and_started_later(lab_script):
    lab_script.directory.parent.chmod(0o755)
    lab_script(
        *"create --receivers 1 --mirrors 1 --host receiver-1=127.0.0.2 --host h1-mirror-1=127.0.0.3".split()
    )
    (historian,) = json.loads((lab_script.directory / "lab.json").read_text())["historians"]
    assert historian["link"]["to"][0].startswith("127.0.0.2:")
    assert "host=127.0.0.3 " in historian["nodes"][-1]["dsn"]
    lab_script("start")
    wait_for(lambda: ask(historian["primary_dsn"], "SELECT 1"), "the primary to answer")
    assert_arrives(historian, "spread")


def test_the_demo_shows_lag_and_prints_a_psql_command_that_works():
    command = [build.CHECKOUT / "scripts/demo", "--seconds=8", "--wal-mb-s=1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as demo:
        psql = next(line for line in demo.stdout if "psql" in line) + next(demo.stdout)

        def shows_readings():
            return "(5 rows)" in subprocess.run(psql, shell=True, capture_output=True, text=True).stdout

        wait_for(shows_readings, "the printed command to show readings")
        rest = demo.stdout.read()
    assert demo.returncode == 0, rest
    assert all(rest.count(f"\n h{number} ") == 2 for number in (1, 2, 3)), rest
    assert "dbname='h3@" in rest and "(1 row)" in rest, rest
    assert "live" in rest and "commits reached every mirror, in order" in rest
