"""An audit or a parallel dump fails on a mirror, though the plant has done nothing that would mislead it."""

import subprocess
from contextlib import closing
from pathlib import Path

import pytest
from steps import ended, within
from test_clients_failed_for_nothing import AUDIT, TABLES, start
from verdict import open_bug, promise

from lab.front import Balancer, wait_to_reach


@pytest.mark.parametrize("change", ["VALID UNTIL '2099-01-01'", "CONNECTION LIMIT 50"])
@open_bug("ahead of replay, any change to a role's row counts as a revocation", race=True)
def test_an_audit_outlives_a_change_that_gives_its_role_more(new_lab, change):
    before = "ALTER ROLE reader VALID UNTIL '2098-01-01' CONNECTION LIMIT 40"
    _, h, mirror = start(new_lab, f"{TABLES}; {before}", **AUDIT)
    with closing(mirror.connect()) as audit:
        audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM tags")
        h.primary.sql("TRUNCATE staging")
        h.primary.sql(f"ALTER ROLE reader {change}")
        why = within(10, lambda: ended(audit))
    promise(not why, why)


@open_bug("HAProxy sends the workers to a mirror that lacks the leader's snapshot", race=True)
def test_a_parallel_dump_works_on_the_ordinary_port(new_lab, tmp_path):
    lab, h, _ = start(new_lab, TABLES, mirrors=2)
    with Balancer(h) as ports:
        wait_to_reach(ports.ordinary, *h.mirrors)
        command = [Path(lab.options.pg_bin, "pg_dump"), "-Fd", "-j2", "-f", tmp_path / "dump"]
        done = subprocess.run([*command, ports.ordinary.dsn], capture_output=True, text=True, timeout=300)
    promise(done.returncode == 0, done.stderr)
