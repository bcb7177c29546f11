"""Power cuts of a mirror's machine, which tear and lose the writes that were not synced."""

import contextlib
import itertools
import os
import random
import re
import shutil
import struct
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from lab.daemon import end
from lab.node import Mirror

# As in tools/baddisk/volatile_disk.cc.
_EVENT = struct.Struct("8q8s")
_MARK = b"\xf0Event\x0f\xa5"
_WRITE, _WRITTEN, _SYNC, _SYNCED, _CUT, _SYNC_ALL = range(6)
_PAGE, _SECTOR = 8192, 512


@dataclass
class _Write:
    offset: int
    size: int
    old: bytes  # Less than `size` at the file's end.
    length: int  # Of the file, before.
    done: int  # The number of the last event that it had.


@dataclass
class _File:
    unsynced: list[_Write] = field(default_factory=list)
    least_length: int = 0


def _unsynced_files(log: bytes) -> dict[tuple[str, int], _File]:
    """By path and inode."""
    files: dict[tuple[str, int], _File] = defaultdict(_File)
    writing: dict[int, _Write] = {}
    syncing: dict[int, tuple[int, list[_File], int]] = {}
    starts = [found.end() - _EVENT.size for found in re.finditer(_MARK, log)]
    for number, at in itertools.pairwise([*starts, len(log)]):
        kind, thread, inode, offset, size, length, path_bytes, old_bytes, _ = _EVENT.unpack_from(log, number)
        whole = number + _EVENT.size + path_bytes + old_bytes
        if whole > at:
            continue
        at = whole
        file = files[log[number + _EVENT.size : at - old_bytes].decode(), inode]
        if kind == _WRITE:
            writing[thread] = _Write(offset, size, log[at - old_bytes : at], length, number)
            file.unsynced.append(writing[thread])
        elif kind == _WRITTEN and thread in writing:
            writing.pop(thread).done = number
        elif kind in (_SYNC, _SYNC_ALL):
            syncing[thread] = (number, [file], length) if kind == _SYNC else (number, list(files.values()), 0)
        elif kind == _SYNCED and thread in syncing:
            began, synced, length = syncing.pop(thread)
            for each in synced:
                each.unsynced = [write for write in each.unsynced if write.done > began]
                each.least_length = max(each.least_length, length)
        elif kind == _CUT:
            file.unsynced = [write for write in file.unsynced if write.offset < offset]
            file.least_length = min(file.least_length, offset)
    return files


def _lose_writes(path: Path, file: _File, chance: random.Random) -> Counter[str]:
    """Each sector keeps any one of its versions. Half of the files lose some of their growth too."""
    harm: Counter[str] = Counter()
    with path.open("r+b") as opened:
        fd, length = opened.fileno(), path.stat().st_size
        versions: dict[int, list[bytes]] = {}  # The newest first.
        for write in reversed(file.unsynced):
            old, stop = write.old.ljust(write.size, b"\0"), min(write.offset + write.size, length)
            for page in range(write.offset - write.offset % _PAGE, stop, _PAGE):
                known = versions.setdefault(page, [os.pread(fd, _PAGE, page)])
                first, last = max(page, write.offset), min(page + _PAGE, stop)
                replaced = old[first - write.offset : last - write.offset]
                known.append(known[-1][: first - page] + replaced + known[-1][last - page :])
        for page, known in versions.items():
            sectors = range(0, len(known[0]), _SECTOR)
            torn = b"".join(chance.choice(known)[sector : sector + _SECTOR] for sector in sectors)
            kept = chance.choice([torn, chance.choice(known)])
            if kept != known[0]:
                os.pwrite(fd, kept, page)
                harm["lost pages" if kept in known else "torn pages"] += 1
        lengths = [write.length for write in file.unsynced if file.least_length <= write.length < length]
        if lengths and chance.random() < 0.5:
            opened.truncate(chance.choice(lengths))
            harm["shortened files"] += 1
    return harm


class VolatileDisk:
    """Use it through `of`."""

    def __init__(self, mirror: Mirror, log: Path) -> None:
        self._mirror, self._log = mirror, log

    @classmethod
    @contextlib.contextmanager
    def of(cls, mirror: Mirror) -> Iterator["VolatileDisk"]:
        """Logs the writes of the mirror's next starts, and of their standbys. Its files must be at rest."""
        # The standby may read what LD_LIBRARY_PATH lists, and write in /dev/shm.
        libraries = mirror.home / "volatile-disk"
        libraries.mkdir(exist_ok=True)
        library = shutil.copy(mirror.site.program("pgdiode-volatile-disk"), libraries)
        with tempfile.NamedTemporaryFile(dir="/dev/shm", prefix="pgdiode-writes-") as log:
            os.chmod(log.name, 0o666)
            mirror.preload(
                Path(library),
                LD_LIBRARY_PATH=str(libraries),
                PGDIODE_VOLATILE_LOG=log.name,
                PGDIODE_VOLATILE_DISK=str(mirror.home / "data"),
            )
            yield cls(mirror, Path(log.name))

    def cut_power(self, chance: random.Random) -> Counter[str]:
        """Returns the harm done. `Mirror.start` brings the power back."""
        self._mirror.pause()
        while processes := self._mirror.processes() + self._orphans():
            end(processes)
        self._mirror.reboot()
        harm: Counter[str] = Counter()
        for (name, inode), file in _unsynced_files(self._log.read_bytes()).items():
            if file.unsynced and Path(name).is_file() and Path(name).stat().st_ino == inode:
                harm += _lose_writes(Path(name), file, chance)
        os.truncate(self._log, 0)
        # These count only until the machine restarts.
        for note in self._mirror.data_dir.glob("db-*/pgdata/pg_wal/pgdiode.given"):
            note.unlink()
        return harm

    def _orphans(self) -> list[psutil.Process]:
        """The standby of a mirror that was killed may still be stopping."""
        home = str(self._mirror.data_dir.resolve())
        found = []
        for pid in psutil.pids():
            # psutil.process_iter() can fail if any process of the machine ends meanwhile.
            with contextlib.suppress(psutil.NoSuchProcess, OSError):
                if os.readlink(f"/proc/{pid}/cwd").startswith(home):
                    found.append(psutil.Process(pid))
        return found
