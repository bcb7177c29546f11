"""Records what happens in a lab."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

import psycopg

from history.events import Log, Mishap, now
from lab import Historian, LabError
from lab.front import Balancer


@contextlib.contextmanager
def recording(
    historian: Historian,
    primary: str,
    path: Path,
    seed: int,
    front: Balancer | None = None,
    more: Sequence[str] = (),
) -> Iterator[str]:
    """Gives its schema. In a process of its own, so that making faults cannot disturb its timing."""
    command = ["setpriv", "--pdeathsig=KILL", sys.executable, "-P", "-m", "history", "record"]
    command += [f"--primary={primary}", f"--out={path}", f"--seed={seed}", *more]
    command += [f"--mirror={mirror.name}:{mirror.dsn}" for mirror in historian.mirrors]
    command += [f"--audit={mirror.name}" for mirror in historian.mirrors if mirror.role != "mirror"]
    command += [
        f"--status={node.name}:{node.status_url}" for node in (*historian.receivers, *historian.mirrors)
    ]
    command += [f"--strict={front.strict.dsn}", f"--ordinary={front.ordinary.dsn}"] if front else []
    environment = {**os.environ, "PYTHONPATH": str(Path(__file__).parents[1])}
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
        try:
            if not process.stdout or not (line := process.stdout.readline()):
                raise LabError("the recorder did not start")
            yield line.split()[-1].decode()
            process.terminate()
            if process.wait():
                raise LabError("the recorder failed")
        finally:
            process.kill()


@contextlib.contextmanager
def noting(log: Log, node: str) -> Iterator[None]:
    """A failure in the block is this node's mishap, and the run goes on."""
    try:
        yield
    except (LabError, psycopg.Error) as error:
        log.add(Mishap(now(), node, str(error)))
