"""Gaps, and the exports that fill them."""

import re

from small_labs import FOR_COMMANDS, bring_up
from steps import lsn_number, noise
from story import LOSSLESS, commit, outlast, wait_for_cause, wait_for_row, wait_until_held

from lab import wait_for


def gap_of(mirror):
    reason = wait_for_cause(mirror, "halted", "gap")["reason"]
    first, last = re.search(r"WAL from (\S+) to (\S+) is missing", reason).groups()
    return ["--from", first, "--to", last]


def said(done):
    return f"exit {done.returncode}: {done.stdout}{done.stderr}".strip()


def stream(h, megabytes):
    outlast(h, megabytes, noise)


def events(server):
    return [row[0] for row in server.sql("SELECT what FROM events ORDER BY what")]


def a_mirror_that_was_down(new_lab, megabytes, peer=False, other_quota_mb=512):
    """For longer than the spools of its receiver and the sender last. Another site has a larger one."""
    config = {"sender": {"spool.quota_mb": 32}}
    lab = new_lab(
        FOR_COMMANDS,
        receivers=2,
        link_mbit=400,
        diode_args=LOSSLESS,
        config=config,
        primary_settings={"wal_keep_size": "512MB"},
    )
    h = lab.historian
    (mirror,), (own, other) = h.mirrors, h.receivers
    peers = [other.config()["channel.listen"]] if peer else None
    own.configure({"channel.peers": peers, "spool.quota_mb": 128})
    other.configure({"channel.peers": None, "spool.quota_mb": other_quota_mb})
    mirror.configure({"channel.receivers": [own.config()["channel.listen"]]})
    bring_up(lab)
    wait_for_row(mirror, commit(h))
    mirror.stop()
    stream(h, megabytes)
    wait_until_held(h, other)
    mirror.start()
    return h


def two_mirrors_at_a_gap(new_lab):
    """Returns their historian, the gap's start, and a row beyond it. The gap is in `gap.pgdiode`."""
    lab = new_lab(
        FOR_COMMANDS,
        mirrors=2,
        link_mbit=400,
        diode_args=LOSSLESS,
        config={"sender": {"spool.quota_mb": 32}, "receiver": {"spool.quota_mb": 128}},
        primary_settings={"wal_keep_size": "512MB"},
    )
    h = lab.historian
    bring_up(lab)
    for mirror in h.mirrors:
        wait_for_row(mirror, commit(h))
        mirror.stop()
    stream(h, 180)
    for mirror in h.mirrors:
        mirror.start()
    first = min((gap_of(mirror)[1] for mirror in h.mirrors), key=lsn_number)
    row = commit(h)
    files = ["--wal-dir", h.primary.home / "data/pg_wal"]
    h.sender.run("export", "--from", first, "--to", h.primary.lsn(), *files, "--out", "gap.pgdiode")
    return h, first, row


def switch(server, times):
    for _ in range(times):
        server.sql("SELECT pg_logical_emit_message(true, 'filler', ''), pg_switch_wal()")


def archived(server):
    name = server.value("SELECT pg_walfile_name(pg_switch_wal())")
    wait_for(
        lambda: (server.value("SELECT last_archived_wal FROM pg_stat_archiver") or "") >= name, "the archiver"
    )


def text(position):
    return f"{position >> 32:X}/{position & 0xFFFFFFFF:X}"
