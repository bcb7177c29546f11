"""Directories that each new lab would spend seconds making, with the same result every time."""

import fcntl
import hashlib
import secrets
import subprocess
from collections.abc import Callable
from pathlib import Path


def copy_tree(source: Path, target: Path) -> None:
    """With owners and modes. `target` may exist."""
    subprocess.run(["cp", "-RT", "--preserve=mode,ownership", source, target], check=True)


class Templates:
    """Any number of processes may share a `directory`, as long as PostgreSQL and pgdiode stay the same."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(mode=0o700, exist_ok=True)
        self._directory = directory
        # The superuser's, which initdb writes into the cluster.
        self.password = self.get("password", lambda file: file.write_text(secrets.token_hex(12))).read_text()

    def get(self, key: object, make: Callable[[Path], object]) -> Path:
        """Only the first to ask for `key` calls `make`, with a path to create. The others wait for it."""
        path = self._directory / hashlib.sha256(repr(key).encode()).hexdigest()[:16]
        with path.with_suffix(".lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not path.exists():
                draft = path.with_suffix(f".{secrets.token_hex(4)}")
                make(draft)
                draft.rename(path)
        return path
