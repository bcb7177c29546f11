"""What can befall a node's disk."""

import contextlib
import os
import random
import shutil
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Literal

from lab.daemon import Daemon
from lab.waiting import wait_for


class BadDisk:
    """From the node's next start, its disk can fail on request.

    A mirror's PostgreSQL is not affected, nor are other nodes in the same process.
    """

    def __init__(self, node: Daemon, directory: Path | None = None) -> None:
        """With `directory`, only the files under it are on that disk."""
        self._node = node
        self._orders = (directory or node.home) / "bad-disk"
        self._orders.mkdir(exist_ok=True)
        node.preload(node.site.program("pgdiode-bad-disk"), PGDIODE_BAD_DISK=str(self._orders))

    @contextlib.contextmanager
    def suffering(
        self,
        fault: Literal["stall", "full", "small", "failed_sync", "wrong_write"],
        then: Callable[[], object] = lambda: None,
    ) -> Iterator[None]:
        """The block is entered once the fault has hit a call, and the fault ends with it.

        `then` may provoke that call. A small disk says that it has no room, but takes every write.
        """
        order = self._orders / fault
        order.touch()
        order.chmod(0o666)
        try:
            then()
            wait_for(lambda: order.stat().st_size, f"{self._node.name} to use its disk", interval=0.002)
            yield
        finally:
            order.unlink()


class Snapshot:
    """The disks of some nodes as they were at one moment. Running nodes stand still while it is taken."""

    def __init__(self, *nodes: Daemon) -> None:
        self._nodes = nodes
        with contextlib.ExitStack() as stack:
            for node in nodes:
                shutil.rmtree(node.directory / "snapshot", ignore_errors=True)
                stack.enter_context(node.frozen())
            for node in nodes:
                subprocess.run(["cp", "-aT", node.data_dir, node.directory / "snapshot"], check=True)

    def restore(self) -> None:
        """Once only, while the nodes are not running."""
        for node in self._nodes:
            node.wipe()
            (node.directory / "snapshot").rename(node.data_dir)
            (node.data_dir / "postmaster.pid").unlink(missing_ok=True)


def flip_bits(path: Path) -> None:
    """Flips one bit in each quarter of the file, in place."""
    draw = random.Random(1)
    with path.open("r+b", buffering=0) as file:
        quarter = os.fstat(file.fileno()).st_size // 4
        for i in range(4 if quarter else 0):
            offset = i * quarter + draw.randrange(quarter)
            (byte,) = os.pread(file.fileno(), 1, offset)
            os.pwrite(file.fileno(), bytes([byte ^ 1 << draw.randrange(8)]), offset)


def tear(path: Path) -> None:
    """Loses the second half of the file."""
    os.truncate(path, path.stat().st_size // 2)


def used_bytes(directory: Path) -> int:
    """What the files in a tree take on the disk, while they come and go."""
    total = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += Path(parent, name).stat().st_blocks * 512
    return total
