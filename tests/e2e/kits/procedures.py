"""An operator's commands and procedures."""

import contextlib
import os
import re
import subprocess
from pathlib import Path

import psutil
from story import during, outlast, wait_for_cause

from lab import wait_for

MISSING = re.compile(r"WAL from (\S+) to (\S+) is missing")
SMALL = {"receivers": 1, "link_mbit": 300, "buffers_mb": 32}


@contextlib.contextmanager
def giving(node, *command):
    """Yields the command's process, once it waits for the node or has given up."""
    arguments = [node.site.program("pgdiode"), *command, "--config", node.home / node.config_file.name]
    output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}

    def waits():
        with contextlib.suppress(psutil.Error, OSError):
            opened = [os.readlink(file) for file in Path(f"/proc/{giver.pid}/fd").iterdir()]
            begun = any(path.endswith("/commands") for path in opened)
            return begun and psutil.Process(giver.pid).status() == psutil.STATUS_SLEEPING

    with subprocess.Popen(arguments, **output, **node.site.popen_arguments()) as giver:
        wait_for(lambda: giver.poll() is not None or waits(), "the command to wait")
        yield giver


def outlast_the_spool(h, megabytes=48):
    """The fibre is cut, and the sender's spool takes 32 MB. Returns the options that name the gap."""
    (mirror,) = h.mirrors
    outlast(h, megabytes)
    for _ in during(4):  # Repair that was encoded before its segment was evicted is still leaving.
        pass
    h.proxy.mend()
    start, end = MISSING.search(wait_for_cause(mirror, "halted", "gap")["reason"]).groups()
    return ["--from", start, "--to", end]


def carry(h, missing):
    file = h.sender.site.home / "gap.pgdiode"
    h.sender.run("export", *missing, "--wal-dir", h.primary.home / "data/pg_wal", "--out", file)
    return h.receivers[0].run("import", file, check=False)
