"""A parallel dump fails on a mirror, though the plant has done nothing that would mislead it."""

import subprocess
from pathlib import Path

from test_clients_failed_for_nothing import TABLES, start
from verdict import open_bug, promise

from lab.front import Balancer, wait_to_reach


@open_bug("HAProxy sends the workers to a mirror that lacks the leader's snapshot", race=True)
def test_a_parallel_dump_works_on_the_ordinary_port(new_lab, tmp_path):
    lab, h, _ = start(new_lab, TABLES, mirrors=2)
    with Balancer(h) as ports:
        wait_to_reach(ports.ordinary, *h.mirrors)
        command = [Path(lab.options.pg_bin, "pg_dump"), "-Fd", "-j2", "-f", tmp_path / "dump"]
        done = subprocess.run([*command, ports.ordinary.dsn], capture_output=True, text=True, timeout=300)
    promise(done.returncode == 0, done.stderr)
