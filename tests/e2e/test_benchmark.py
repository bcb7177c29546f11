"""The lag benchmark, on a small lab. Its figures are not judged here, only that it takes them."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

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
