"""`export`, `verify` and the logbook tell an operator or an auditor what is so."""

import json
import subprocess

import pytest
from kits import outages
from small_labs import FOR_COMMANDS, bring_up
from story import commit, wait_until_sent, write
from verdict import promise

from lab.disk import BadDisk

pytestmark = pytest.mark.long


def test_the_logbook_has_a_command_once_though_its_sync_fails(new_lab):
    lab = new_lab(FOR_COMMANDS)
    (mirror,) = lab.historian.mirrors
    disk = BadDisk(mirror)
    bring_up(lab)

    with disk.suffering("failed_sync"):
        mirror.run("open", check=False)
        mirror.wait_until(lambda status: "logbook" in status["trouble"], "name its logbook", 120)
    mirror.wait_until(lambda status: "logbook" not in status["trouble"], "write its logbook", 120)

    entries = json.loads(mirror.run("logbook", "--json").stdout)["entries"]
    times = [entry["event"] for entry in entries].count("override")
    promise(times == 1, f"`open` was run once, and the logbook has it {times} times")


def test_export_names_an_archive_that_it_may_not_read(new_lab):
    """`cp` keeps a segment's mode of 600, and the command is run as another user than the server's."""
    lab = new_lab(FOR_COMMANDS, primary_settings={"wal_keep_size": "256MB"})
    bring_up(lab)
    h = lab.historian
    start = h.primary.lsn()
    commit(h)
    end = h.primary.lsn()
    write(h, 20)
    wait_until_sent(h)
    archive = lab.site.home / "archive"
    archive.mkdir()
    lab.site.hand_over(archive)
    lab.site.run(["cp", *(h.primary.home / "data/pg_wal").glob("?" * 24), archive])
    export = ["export", "--from", start, "--to", end, "--wal-dir", archive, "--out"]
    h.sender.run(*export, "readable.pgdiode")

    for segment in archive.iterdir():
        segment.chmod(0)
    done = h.sender.run(*export, "unreadable.pgdiode", check=False)
    promise("Permission denied" in done.stderr, done.stderr)


def test_verify_fails_if_its_report_cannot_be_written(new_lab):
    lab = new_lab(FOR_COMMANDS)
    bring_up(lab)
    h = lab.historian
    h.sender.stop()
    keys = h.key_file("auditor")
    command = [lab.site.program("pgdiode"), "verify", "--json", "--keys", keys, h.sender.home / "data"]
    lab.site.run(command)

    with open("/dev/full", "w") as full:
        done = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True)
    promise(done.returncode == 1, f"no byte of the report was written, and it exits {done.returncode}")


def test_a_report_beyond_one_buffer_fails_without_a_crash(new_lab):
    lab = new_lab(FOR_COMMANDS)
    bring_up(lab)
    lines = (lab.historian.mirrors[0].home / "data/logbook").read_text()
    copy = lab.site.home / "logbook"
    copy.write_text(lines * 200)

    with open("/dev/full", "w") as full:
        command = [lab.site.program("pgdiode"), "logbook", "--json", copy]
        done = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True)
    promise(done.returncode == 1 and "cannot write to standard output" in done.stderr, done)


def test_an_import_from_beyond_the_export_fails(new_lab):
    lab = new_lab(FOR_COMMANDS, primary_settings={"wal_keep_size": "256MB"})
    bring_up(lab)
    h = lab.historian
    start = h.primary.lsn()
    commit(h)
    file = outages.export(h, ["--from", start, "--to", h.primary.lsn()])

    done = h.receivers[0].run("import", file, "--from", "1/0", check=False)
    promise(done.returncode == 1 and "has no WAL from 1/0 on" in done.stderr, done)
