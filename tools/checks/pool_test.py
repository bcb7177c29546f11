import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from checks.pool import Layout
from lab import wait_for

CHECKOUT = Path(__file__).parents[2]
PLENTY = 1 << 40


@pytest.mark.parametrize("cores, workers, timed", [(1, 1, 0), (2, 1, 0), (4, 2, 0), (8, 9, 1), (32, 36, 4)])
def test_each_timed_worker_has_two_cores_that_no_other_uses(cores, workers, timed):
    layout = Layout.of(list(range(cores)), PLENTY)
    assert (layout.workers, layout.timed_workers, len(layout.timed_cores)) == (workers, timed, 2 * timed)
    assert layout.other_cores + layout.timed_cores == list(range(cores))


def test_memory_limits_the_workers():
    assert Layout.of(list(range(32)), 24 << 30).workers == 8


def run_pool(directory, tests, workers):
    (directory / "test_sample.py").write_text("import os, pytest\n" + tests)
    command = [sys.executable, "-m", "pytest", "-v", "-p", "checks.pool", "--reports=.", f"-n{workers}"]
    environment = {"PYTHONPATH": str(CHECKOUT / "tools")}
    return subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)


def test_the_longest_runs_first(tmp_path):
    run = run_pool(tmp_path, "def test_short(): pass\n@pytest.mark.long\ndef test_slow(): pass\n", workers=1)
    assert run.returncode == 0
    assert run.stdout.index("test_slow") < run.stdout.index("test_short")


def test_the_cores_of_timed_tests_are_shared_only_once_those_are_done(tmp_path):
    tests = """
import time
@pytest.mark.long
@pytest.mark.timed
def test_timed(request):
    assert os.sched_getaffinity(0) == set(request.config.workerinput["cores"])
@pytest.mark.parametrize("n", range(8))
def test_other(n):
    deadline = time.monotonic() + 60
    while not os.path.exists("timed_done"):
        assert time.monotonic() < deadline
        time.sleep(0.01)
    open(f"cores-{len(os.sched_getaffinity(0))}", "w").close()
"""
    assert run_pool(tmp_path, tests, workers=2).returncode == 0
    assert (tmp_path / f"cores-{len(os.sched_getaffinity(0))}").exists()


def test_a_crash_fails_one_test_and_every_other_runs_once(tmp_path):
    tests = """
@pytest.mark.parametrize("n", range(12))
def test_case(n):
    open(f"ran-{n}", "x").close()
    if n == 3:
        os._exit(1)
@pytest.mark.timed
def test_timed(): pass
"""
    run = run_pool(tmp_path, tests, workers=2)
    assert run.returncode == 1 and "1 failed, 12 passed" in run.stdout
    assert (tmp_path / "summary.txt").read_text().endswith("FAILED: test_sample.py::test_case[3]\n")


def test_a_failure_is_told_before_the_next_test_ends(tmp_path):
    tests = """
import time
def test_first(): assert "left" == "right"
def test_second():
    deadline = time.monotonic() + 60
    while not os.path.exists("failures.txt"):
        assert time.monotonic() < deadline
        time.sleep(0.01)
"""
    said = run_pool(tmp_path, tests, workers=1).stdout
    assert said.index("\nFAILED: test_sample.py::test_first\n") < said.index("PASSED")
    assert "'left' == 'right'" in (tmp_path / "failures.txt").read_text()


def test_the_summary_names_each_test_that_gave_no_verdict(tmp_path):
    tests = """
def test_race(): pytest.skip("the race was missed")
@pytest.mark.xfail(strict=False)
def test_bug(): pass
@pytest.mark.xfail
def test_shown(): assert False
"""
    assert run_pool(tmp_path, tests, workers=1).returncode == 0
    assert (tmp_path / "summary.txt").read_text().splitlines()[-2:] == [
        "NO VERDICT: test_sample.py::test_bug: its open bug did not show",
        "NO VERDICT: test_sample.py::test_race: the race was missed",
    ]


def start_run(directory, **scripts):
    (directory / "scripts").mkdir()
    for name, text in scripts.items():
        (directory / "scripts" / name).write_text(f"#!/bin/sh\n{text}\n")
        (directory / "scripts" / name).chmod(0o755)
    command = [sys.executable, "-m", "checks.run"]
    environment = {**os.environ, "PYTHONPATH": str(CHECKOUT / "tools")}
    return subprocess.Popen(command, cwd=directory, env=environment, stdout=subprocess.PIPE, text=True)


def test_a_failed_stage_hides_no_other(tmp_path):
    run = start_run(tmp_path, install="true", build="false", lint="echo a finding; false")
    said = run.communicate()[0]
    assert run.returncode == 1 and "a finding" in said and said.endswith("FAILED: build, lint\n")


def test_an_interrupt_ends_even_an_orphan_in_a_session_of_its_own(tmp_path):
    orphan = "setsid --fork sh -c 'echo $$ >new; mv new orphan; exec sleep 600'"
    run = start_run(tmp_path, install=orphan, build="exec sleep 600")
    wait_for((tmp_path / "orphan").exists, "the orphan to start")
    started = psutil.Process(run.pid).children(recursive=True)
    assert int((tmp_path / "orphan").read_text()) in [process.pid for process in started]
    os.kill(run.pid, signal.SIGINT)
    assert run.wait() == 130
    assert not any(process.is_running() for process in started)


def test_an_orphans_time_counts_for_its_test(tmp_path):
    orphan = """
import os, pathlib, time
from checks import cpu_account
cpu_account.mark_children(0)
cpu_account.charge(pathlib.Path("build/checks"), 0, 0, "tests/e2e/hub/test_a.py::test_b[c d]")
if os.fork() == 0:
    while time.process_time() < 1: pass
    open("pid", "w").write(str(os.getpid()))
"""
    (tmp_path / "orphan.py").write_text(orphan)
    until_reaped = "until [ -s pid ] && [ ! -e /proc/$(cat pid) ]; do sleep 0.1; done; false"
    run = start_run(tmp_path, install=f"{sys.executable} orphan.py", build=until_reaped, lint="true")
    assert re.search(r"\n +1 of +\d+ CPU s tests/e2e/hub/\n", run.communicate()[0])
    assert re.fullmatch(r"1\.\d tests/\S+test_b\[c d]\n", (tmp_path / "build/checks/cpu.txt").read_text())


def test_unmarked_cases_take_turns_among_the_default_the_newest_and_the_oldest(tmp_path):
    servers = [tmp_path / str(major) for major in (15, 14, 16, 18)]
    for server in servers:
        server.mkdir()
        (server / "postgres").write_text(f"#!/bin/sh\necho {server.name}\n")
        (server / "postgres").chmod(0o755)
    (tmp_path / "test_sample.py").write_text(
        """import os, pytest
pytestmark = pytest.mark.parametrize("pg_bin", os.environ["PGDIODE_PG_BINS"].split(":"), ids=lambda p: p[-2:])
def test_a(pg_bin): pass
@pytest.mark.three_versions
def test_b(pg_bin): pass
def test_c(pg_bin): pass
@pytest.mark.every_version
def test_d(pg_bin): pass
def test_e(pg_bin): pass
def test_f(pg_bin): pass
"""
    )
    command = [sys.executable, "-m", "pytest", "-q", "--collect-only", "-p", "checks.selection"]
    environment = {"PYTHONPATH": str(CHECKOUT / "tools"), "PGDIODE_PG_BINS": ":".join(map(str, servers))}
    said = subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)
    chosen = " ".join(name + major for name, major in re.findall(r"::test_(.)\[(\d+)]", said))
    assert chosen == "a15 b15 b14 b18 c18 d15 d14 d16 d18 e14 f15"
