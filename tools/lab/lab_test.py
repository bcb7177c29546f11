"""Tests of the lab and of its checks. They use plain standbys, so that they do not depend on pgdiode."""

import json
import os
import signal
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psutil
import psycopg
import pytest

from lab import Lab, LabError, Load, Options, build, compare, ports, report, toml, wait_for
from lab.daemon import end
from lab.templates import Templates

PLAIN = Options(baseline=True, mirrors=1)


def script(name, *args):
    return subprocess.run([build.CHECKOUT / "scripts" / name, *args], capture_output=True, text=True)


def ask(dsn, query):
    with psycopg.connect(dsn, autocommit=True) as connection:
        return connection.execute(query).fetchone()[0]


@pytest.fixture
def plain(tmp_path):
    with Lab.up(tmp_path, PLAIN) as lab:
        yield lab.historian


def test_the_script_brings_a_lab_up_and_down_under_a_long_private_path(tmp_path):
    directory = tmp_path / ("it's a long name " * 12)
    tmp_path.chmod(0o700)
    try:
        up = script("lab", "up", "--dir", directory, "--baseline", "--historians=2", "--mirrors=1")
        assert up.returncode == 0, up.stderr
        historians = json.loads((directory / "lab.json").read_text())["historians"]
        assert [historian["name"] for historian in historians] == ["h1", "h2"]
        assert ask(historians[1]["primary_dsn"], "SHOW data_checksums") == "on"
        (mirror,) = historians[1]["nodes"]
        assert ask(mirror["dsn"], "SELECT pg_is_in_recovery()")
        assert "a lab is running" in script("lab", "up", "--dir", directory, "--baseline").stderr

        first = psutil.Process(int(Path(mirror["pid_file"]).read_text()))
        first.send_signal(signal.SIGQUIT)
        assert script("lab", "start", mirror["name"], "--dir", directory).returncode == 0
        assert int(Path(mirror["pid_file"]).read_text()) != first.pid
        lab = Lab(directory)
        lab.wait_until_ready()
        lab.node("h1-mirror-1").pause()
        processes = [process for daemon in lab.daemons for process in daemon.processes()]
    finally:
        down = script("lab", "down", "--dir", directory)
    assert down.returncode == 0, down.stderr
    assert not [p for p in processes if p.is_running() and p.status() != psutil.STATUS_ZOMBIE]
    assert not (directory / "nodes").is_symlink()
    assert Path(mirror["data_dir"], "PG_VERSION").exists()
    assert tmp_path.stat().st_mode & 0o777 == 0o700


def test_up_shows_the_log_of_a_node_that_dies(tmp_path):
    with pytest.raises(LabError, match="(?s)h1-primary is not running.*no_such_setting"):
        Lab.up(tmp_path, Options(baseline=True, primary_settings={"no_such_setting": 1}))


def test_down_ends_the_orphans_of_a_killed_server(tmp_path):
    with Lab.up(tmp_path, Options(baseline=True, mirrors=0)) as lab:
        lab.historian.primary.pause()
        postmaster, *orphans = lab.historian.primary.processes()
        os.kill(postmaster.pid, signal.SIGKILL)
        wait_for(lambda: not lab.historian.primary.running, "the postmaster to die")
    assert orphans
    assert not [p for p in orphans if p.is_running() and p.status() != psutil.STATUS_ZOMBIE]


def test_ending_a_process_that_is_gone_leaves_the_heir_of_its_id_alone():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as stranger:
        with subprocess.Popen(["true"]) as node:
            listed = psutil.Process(node.pid)
        listed._pid = stranger.pid  # Only root could have the kernel hand the id on.
        end([listed])
        assert stranger.poll() is None


def test_labs_from_one_template_share_nothing_that_they_write(tmp_path):
    templates = Templates(tmp_path / "templates")
    for name in ("first", "second"):
        with Lab.create(tmp_path / name, Options(baseline=True, mirrors=0), templates) as lab:
            lab.historian.primary.sql("CREATE TABLE t ()")
            assert lab.historian.primary.value("SHOW data_checksums") == "on"
    with Lab.create(tmp_path / "third", Options(baseline=True, mirrors=0, checksums=False), templates) as lab:
        assert lab.historian.primary.value("SHOW data_checksums") == "off"


def test_a_template_is_made_once_and_never_seen_half_made(tmp_path):
    def fail(path):
        path.write_text("half")
        raise LabError("interrupted")

    def make(path):
        made.append(path)
        path.write_text("whole")

    made = []
    with pytest.raises(LabError, match="interrupted"):
        Templates(tmp_path).get("key", fail)
    with ThreadPoolExecutor(8) as pool:
        found = set(pool.map(lambda _: Templates(tmp_path).get("key", make).read_text(), range(40)))
    assert (found, len(made)) == ({"whole"}, 1)


def test_heartbeats_do_not_keep_a_vacuum_from_marking_pages(tmp_path):
    with Lab.create(tmp_path, Options(baseline=True, mirrors=0)) as lab:
        primary, heartbeat = lab.historian.primary, "SELECT pg_current_xact_id()::text::int"
        primary.process_titled("walwriter").suspend()  # It would flush them.
        wait_for(lambda: primary.value(heartbeat) % 32 == 0, "a new group of transactions")
        primary.sql("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT 1 AS n")
        primary.sql(heartbeat)
        primary.wait_for_snapshots()
        primary.sql(heartbeat)
        primary.sql("VACUUM t")
        assert primary.value("SELECT relallvisible FROM pg_class WHERE relname = 't'") == 1


def test_claims_made_at_once_get_different_ports():
    with ExitStack() as claims, ThreadPoolExecutor(8) as pool:
        blocks = list(pool.map(lambda _: claims.enter_context(ports.claim()), range(60)))
    assert len(set(blocks)) == 60


def test_a_lab_keeps_its_ports_while_none_of_its_processes_runs(tmp_path):
    with Lab.create(tmp_path, Options(baseline=True, mirrors=0)) as lab:
        primary = lab.historian.primary
        primary.stop()
        with ports._lock_file(primary.port) as fd:
            assert not ports._try_claim(fd, primary.port)


def test_the_reader_sees_new_tables_in_new_schemas_but_no_password(plain):
    plain.primary.sql("CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 7 AS n")
    plain.sync()
    assert plain.replicas[0].value("SELECT n FROM s.t") == 7
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        plain.replicas[0].sql("SELECT * FROM pg_authid")


def test_the_load_outlives_a_crash_of_the_primary_and_drops_old_readings(plain):
    with Load(plain, plain.replicas, wal_mb_s=0.5, batch_rows=100, retain_seconds=1) as load:
        wait_for(lambda: load.progress()["rows"] > 0, "some rows")
        oldest = plain.primary.value("SELECT min(ts) FROM readings")
        plain.primary.restart(crash=True)
        query = "SELECT min(ts) > %s FROM readings"
        wait_for(lambda: plain.primary.value(query, oldest), "newer readings to replace the old")
        record = load.finish()
    assert record.wrong == []
    assert len(record.returned) == plain.primary.value("SELECT count(*) FROM readings_commits")
    assert None not in record.shown["h1-mirror-1"]
    assert compare.differences(plain) == []


def test_the_comparison_notices_one_changed_value(plain):
    plain.primary.sql("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n")
    plain.sync()
    mirror = plain.replicas[0]
    assert compare.contents(mirror) == compare.contents(plain.primary)
    mirror.stop()
    (mirror.data_dir / "standby.signal").unlink()
    mirror.start()
    mirror.wait_until_ready()
    with plain.primary.connect(port=mirror.port) as promoted:
        promoted.execute("UPDATE t SET n = 0 WHERE n = 500")
    assert compare.contents(mirror) != compare.contents(plain.primary)


def test_amcheck_notices_an_index_that_disagrees_with_its_table(plain):
    compare.install_amcheck(plain)
    function = (
        "CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"
    )
    plain.primary.sql(function.format("$1"))
    plain.primary.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) n; CREATE INDEX by_f ON t (f(n))")
    plain.sync()
    assert compare.corruption(plain.replicas[0]) == []
    plain.primary.sql(function.format("-$1"))
    plain.sync()
    assert [found.split(":")[0] for found in compare.corruption(plain.replicas[0])] == ["by_f"]


def test_the_benchmark_sees_the_lag_of_a_frozen_mirror(tmp_path):
    figures = tmp_path / "figures.json"
    options = "--baseline --mirrors=2 --seconds=5 --wal-mb-s=1 --fault=freeze:h1-mirror-2@1+3".split()
    done = script("bench-lag", *options, "--dir", tmp_path / "lab", "--json", figures)
    assert done.returncode == 0, done.stdout + done.stderr
    result = json.loads(figures.read_text())
    assert result["lag_ms"]["h1-mirror-2"]["worst"] > 1000
    assert result["checkpoints"] >= 1


def test_percentiles_are_by_nearest_rank():
    lags = [n / 1000 for n in range(1000, 0, -1)]
    assert report.percentiles_ms(lags) == {"p50": 500, "p99": 990, "p99.9": 999, "worst": 1000}


def test_settings_stay_text_in_toml():
    settings = {"name": 'a"\n[b]\\\x7f\U0001f4a1', "link.to": ["x"], "link.gone": None, "top": True}
    read = toml.flatten(tomllib.loads(toml.dumps(settings)))
    assert read == {key: value for key, value in settings.items() if value is not None}
