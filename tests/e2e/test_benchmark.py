"""The lag benchmark, on a small lab. Its figures are not judged here, only that it takes them."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

import pytest

from lab import build


def test_a_case_gives_its_targets_and_a_trace_with_every_commit(tmp_path):
    figures, trace = tmp_path / "figures.json", tmp_path / "trace.json"
    options = "--case storm --phases 1:0.3,1:2:50 --bursts 2 --seconds 8 --fault cut:h1-proxy@1+1"
    lab = "--mirrors 1 --receivers 1 --link-mbit 100 --spool-mb 256 --diode-args=--burst-mean-gap-ms=3000"
    files = ["--dir", tmp_path / "lab", "--json", figures, "--trace", trace]
    command = [build.CHECKOUT / "scripts/bench-lag", *options.split(), *lab.split(), *files]
    with tempfile.TemporaryDirectory(dir="/var/tmp") as disk:
        os.chmod(disk, 0o711)
        done = subprocess.run([*command, f"--place=h1-mirror-1={disk}"], capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
        assert Path(disk, "h1-mirror-1/data/db-1/pgdata/PG_VERSION").exists()

    result, timeline = json.loads(figures.read_text()), json.loads(trace.read_text())
    worst = result["lag_ms"]["worst mirror"]
    assert [(row["target"], row["figure"]) for row in result["targets"]] == [(600, worst["p99"])]
    assert len(timeline["commits"]) == result["commits"]
    assert max(lag for _, lag in timeline["commits"]) == round(worst["worst"], 1)
    assert set(timeline["events"]) == {"burst", "checkpoint", "cut", "mend"}
    assert len(timeline["events"]["burst"]) >= 2


def test_the_headroom_benchmark_checks_what_it_carries(tmp_path):
    options = "--incompressible --wal-mb-s 10 --seconds 1 --link-mbit 800 --spool-mb 512"
    command = [build.CHECKOUT / "scripts/bench-headroom", *options.split(), "--dir", tmp_path / "lab"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "every byte right, packed 1.0 times" in done.stdout


@pytest.mark.long
def test_the_large_benchmark_checks_its_readers_answers(create_lab):
    lab = create_lab(receivers=1)
    primary = lab.historian.primary

    def run(words, status=0):
        command = [build.CHECKOUT / "scripts/bench-large", *words.split(), "--dir", lab.directory]
        done = subprocess.run(command, capture_output=True, text=True)
        assert done.returncode == status, done.stdout + done.stderr
        return done.stdout

    primary.stop()
    run("fill --days 2 --tags 10")
    primary.restart()
    lab.start()
    assert "vacuum on h1-mirror-1" in run("vacuum --mb 2")
    load = "load --seconds 1 --wal-mb-s 0.5 --trends 1 --reports 1"
    assert "lag on h1-mirror-1" in run(load)
    primary.sql("UPDATE old.history SET value = value + 1")
    assert "WRONG: h1-mirror-1 gave a wrong trend" in run(load, status=1)
