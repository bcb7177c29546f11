"""A mirror that has halted at an outage, and the export that ends it."""

import re

import pytest
from story import commit, during, newest_row, outlast, wait_for_cause

from lab import wait_for

MISSING = re.compile(r"WAL from (\S+) to (\S+) is missing")


@pytest.fixture
def halted(start_lab):
    """The historian, and the options that name the missing range. The mirror shows row 1."""
    h = start_lab(
        commit, config={"sender": {"spool.quota_mb": 32}}, primary_settings={"wal_keep_size": "1GB"}
    ).historian
    (mirror,) = h.mirrors
    mirror.wait_for_state("live")
    h.proxy.cut()
    outlast(h, 48)
    h.sender.wait_until(lambda status: status["spool"]["bytes"] <= 30 << 20, "hold its quota")
    # Repair that was encoded before its segment was evicted takes 2 s to leave, and would shorten the gap.
    for _ in during(6):
        assert newest_row(mirror) == 1
    h.proxy.mend()
    wait_for_cause(mirror, "halted", "gap")
    status = mirror.status()
    start, end = MISSING.search(status["reason"]).groups()
    assert start == status["received_lsn"]
    assert f"pgdiode export --from {start} --to {end}" in status["reason"] and "reseed" in status["reason"]
    wait_for(lambda: start in mirror.value("SHOW pgdiode.reason"), "SQL to name the range")
    assert mirror.value("SHOW pgdiode.state") == "halted"
    assert f"WAL from {start}" in mirror.log()
    assert newest_row(mirror) == 1
    return h, ["--from", start, "--to", end]


def export(h, missing, name="gap.pgdiode"):
    file = h.sender.site.home / name
    h.sender.run("export", *missing, "--wal-dir", h.primary.home / "data/pg_wal", "--out", file)
    return file
