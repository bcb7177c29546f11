"""Steps that leave a waypoint on a mirror, and start from it."""

import random
import re
import struct
from collections import namedtuple
from pathlib import Path

import psutil
from files_tools import pgdata
from steps import filler, lsn_number

from lab import wait_for

OFTEN = {"postgres.waypoint_mb": 1}
RESUMED = "replay resumes at the waypoint"
Waypoint = namedtuple("Waypoint", "position logged_to")


def waypoint_of(mirror):
    """None if it has none."""
    try:
        header = (pgdata(mirror) / "pg_wal/pgdiode.waypoint").read_bytes()
    except FileNotFoundError:
        return None
    return Waypoint(*struct.unpack_from("16xQ8xQ", header))


def pass_waypoint(h, mirror):
    """Returns once it has one that is later than all changes so far, and that saves a segment of replay."""
    segment = int(h.primary.value("SELECT setting FROM pg_settings WHERE name = 'wal_segment_size'"))
    redo = lsn_number(h.primary.value("SELECT redo_lsn::text FROM pg_control_checkpoint()"))
    least = max(lsn_number(h.primary.lsn()), redo + 2 * segment)

    def passed():
        filler(h, 1)
        return (waypoint := waypoint_of(mirror)) and waypoint.position > least

    wait_for(passed, "a waypoint", 120)


def suspend_when_idle(process):
    """It then holds no lock that replay could wait for, and is not half way through a waypoint."""
    files = Path(f"/proc/{process.pid}")

    def suspended():
        call = (files / "syscall").read_text()
        if "poll" not in (files / "wchan").read_text() or (files / "syscall").read_text() != call:
            return False
        process.suspend()
        wait_for(lambda: process.status() == psutil.STATUS_STOPPED, "the process to stop")
        if (files / "syscall").read_text() == call:
            return True
        process.resume()

    wait_for(suspended, "the process to be idle")


def assert_no_start_has_failed(mirror):
    """The test itself may have sent signal 9."""
    failures = r"by signal (?!9)|startup process .* exited|restarting the standby|from the plant's checkpoint"
    assert not re.findall(f".*(?:{failures}).*", mirror.log())


def cut_power(disk, mirror, seed=1):
    """Returns whether the next start has used a waypoint."""
    disk.cut_power(random.Random(seed))
    return start_and_resume(mirror)


def start_and_resume(mirror):
    before = mirror.log().count(RESUMED)
    mirror.start()
    mirror.wait_for_state("live", timeout=120)
    return mirror.log().count(RESUMED) > before
