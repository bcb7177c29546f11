"""Nodes whose files lie on another disk than the lab's, and what is written to those disks."""

import os
import shutil
from pathlib import Path

from lab.daemon import Daemon
from lab.waiting import LabError

_SECTOR_BYTES = 512


def move(node: Daemon, place: str) -> None:
    """Makes the directory of a node that has none yet a link to PLACE/NAME, replacing an earlier lab's."""
    target = Path(place).resolve() / node.name
    if not target.parent.is_dir():
        raise LabError(f"{place} is no directory, so {node.name} cannot be placed there")
    shutil.rmtree(target, ignore_errors=True)
    target.mkdir(mode=0o700)
    node.directory.symlink_to(target)


def disk_counters(path: Path) -> dict[str, int]:
    """Of the whole device that holds `path`. Empty if there is none, as in memory."""
    device = path.stat().st_dev
    file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if not file.exists():
        return {}
    reads, _, sectors_read, _, writes, _, sectors_written, *_ = map(int, file.read_text().split())
    return {
        "requests": reads + writes,
        "read": sectors_read * _SECTOR_BYTES,
        "written": sectors_written * _SECTOR_BYTES,
    }
