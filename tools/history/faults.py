"""Does one fault to a lab's real processes and files, and undoes it."""

import contextlib
import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil

from history.plan import Step
from lab import Mirror, Primary, Proxy
from lab.daemon import Daemon, end


def _old_disk(node: Daemon) -> Path:
    return node.directory / "old-disk"


def snapshot(node: Daemon) -> None:
    """Keeps the disk as it is at this instant, for a later old_disk."""
    shutil.rmtree(_old_disk(node), ignore_errors=True)
    with node.frozen():
        subprocess.run(["cp", "-a", node.data_dir, _old_disk(node)], check=True)


def _own_files(node: Daemon) -> list[Path]:
    """Not PostgreSQL's: the cure for damage to those is an operator's reseed."""
    found = []
    for directory, subdirectories, names in os.walk(node.data_dir):
        subdirectories[:] = [name for name in subdirectories if not name.startswith("pgdata")]
        found += [Path(directory, name) for name in names]
    return sorted(found)


def flip_bits(node: Daemon, draw: random.Random) -> str:
    """Flips a bit in each of three files, and says where. Recent files, which matter most, are likelier."""
    sizes = {}
    for path in _own_files(node):
        with contextlib.suppress(FileNotFoundError):
            if (status := path.stat()).st_size and status.st_blocks:
                sizes[path] = status
    recent = sorted(sizes, key=lambda path: sizes[path].st_mtime)[-3:]
    flipped = []
    for path in {draw.choice(paths) for paths in (list(sizes), list(sizes), recent) if paths}:
        with contextlib.suppress(OSError, IndexError), path.open(
            "r+b", buffering=0
        ) as file:  # It may be gone.
            offset = draw.randrange(sizes[path].st_size)
            offset %= os.lseek(file.fileno(), 0, os.SEEK_HOLE) or 1  # Not in a sparse file's empty tail.
            byte = os.pread(file.fileno(), 1, offset)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 1 << draw.randrange(8)]), offset)
            flipped.append(f"{path.relative_to(node.data_dir)}@{offset}")
    return " ".join(flipped)


def _kill_postgres(node: Daemon, draw: random.Random) -> str:
    with contextlib.suppress(psutil.NoSuchProcess):
        if processes := node.processes()[1:]:
            victim = processes[0] if draw.random() < 0.5 else draw.choice(processes)
            title = " ".join(victim.cmdline()).strip()[:60]
            end([victim])
            return title
    return "none was running"


def _kill(node: Daemon, step: Step, earlier_kills: int = 0) -> None:
    """In a crash loop, a mirror's standby shuts down cleanly and crashes by turns."""
    clean_turn = step.kind == "crash_loop" and (step.seed + earlier_kills) % 2 == 0
    if isinstance(node, Mirror) and (step.kind == "kill" or clean_turn):
        node.kill_alone()
    else:
        node.kill()


def _while_down(node: Daemon, step: Step, draw: random.Random) -> str:
    if step.kind in ("empty_disk", "old_disk"):
        node.wipe()
    if step.kind == "old_disk":
        subprocess.run(["cp", "-a", _old_disk(node), node.data_dir], check=True)
    if step.kind == "crash_loop":
        deadline, starts = time.monotonic() + step.seconds, 0
        while starts < 3 or time.monotonic() < deadline:
            node.start()
            time.sleep(draw.uniform(0, 1) ** 2)
            node.require_running()
            starts += 1
            _kill(node, step, starts)
        return f"{starts} starts"
    time.sleep(step.seconds)
    return flip_bits(node, draw) if step.kind == "flipped_bits" else ""


@contextlib.contextmanager
def cut(fibres: Sequence[Proxy]) -> Iterator[None]:
    for fibre in fibres:
        fibre.cut()
    try:
        yield
    finally:
        for fibre in fibres:
            fibre.mend()


def inflict(node: Daemon, step: Step, beside: Sequence[Proxy] = ()) -> str:
    """Returns, with any details, once the fault is over and the node has been started again.

    A cut takes the fibres `beside` too.
    """
    draw = random.Random(step.seed)
    if step.kind in ("freeze", "freeze_supervisor"):
        with node.frozen(children=step.kind == "freeze"):
            time.sleep(step.seconds)
        return ""
    if step.kind == "kill_postgres":
        return _kill_postgres(node, draw)
    if step.kind == "flipped_bits" and draw.random() < 0.5:
        return "while running: " + flip_bits(node, draw)
    if isinstance(node, Proxy):
        with cut([node, *beside]):
            time.sleep(step.seconds)
        return ""

    if step.kind == "restart":
        node.stop(120)
    elif step.kind == "reboot" and isinstance(node, Mirror):
        node.reboot()
    else:
        _kill(node, step)
    try:
        return _while_down(node, step, draw)
    finally:
        node.start()
        if isinstance(node, Primary):
            node.wait_until_ready()
