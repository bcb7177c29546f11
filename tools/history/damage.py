"""Damage to the files of a mirror's PostgreSQL, aimed at what the recorded readers read."""

import os
import random
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from history import tables
from lab import Mirror, Primary, wait_for

_PAGE = 8192
_ROW = 56  # Bytes of a recorded row, which ends with its value. Rows fill a page from its end.
_XACTS_IN_A_BYTE = 4
_XACT_FILE_BYTES = 32 * _PAGE


@dataclass(frozen=True)
class Targets:
    files: list[str]  # Of a table, then of others and of indexes, from the top of pgdata.
    xid: int  # Of a commit so recent that its rows are unlikely to have hint bits.

    @staticmethod
    def find(primary: Primary, schema: str) -> "Targets":
        names = [f"{schema}.{table}{suffix}" for table in tables.TABLES for suffix in ("", "_pkey")]
        query = "SELECT pg_relation_size(%s) >= %s"
        wait_for(lambda: bool(primary.value(query, names[0], 8 * _PAGE)), "some full pages", interval=0.5)
        files = [str(primary.value("SELECT pg_relation_filepath(%s)", name)) for name in names]
        return Targets(files, primary.value(tables.LATEST_XID.format(schema)))


def pgdata(mirror: Mirror) -> Path:
    return max(mirror.data_dir.glob("db-*/pgdata"), key=lambda path: int(path.parent.name[3:]))


def _flip(path: Path, offset: int, bit: int) -> str:
    with path.open("r+b", buffering=0) as file:
        (byte,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 1 << bit]), offset)
    return f"{path.name}@{offset}"


def _old_page(top: Path, files: list[str], draw: random.Random) -> tuple[Path, int]:
    """In the first half of a file, where replay is unlikely to write over it."""
    path = top / draw.choice(files)
    return path, draw.randrange(path.stat().st_size // _PAGE // 2 + 1) * _PAGE


def _bits(top: Path, targets: Targets, draw: random.Random) -> str:
    """One in a row's value, and one anywhere in a page."""
    table, of_rows = _old_page(top, targets.files[:1], draw)
    other, of_anything = _old_page(top, targets.files, draw)
    value = _flip(table, of_rows + _PAGE - 8 - _ROW * draw.randrange(100), draw.randrange(8))
    return f"{value} {_flip(other, of_anything + draw.randrange(_PAGE), draw.randrange(8))}"


def _zeroed_page(top: Path, targets: Targets, draw: random.Random) -> str:
    path, offset = _old_page(top, targets.files, draw)
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes(_PAGE), offset)
    return f"{path.name}@{offset}"


def _truncated(top: Path, targets: Targets, draw: random.Random) -> str:
    path, offset = _old_page(top, targets.files, draw)
    os.truncate(path, offset)
    return f"{path.name} to {offset}"


def _xact(top: Path, targets: Targets, _: random.Random) -> str:
    byte, place = divmod(targets.xid, _XACTS_IN_A_BYTE)
    number, offset = divmod(byte, _XACT_FILE_BYTES)
    return _flip(top / f"pg_xact/{number:04X}", offset, 2 * place)


# Each returns what it did.
KINDS: dict[str, Callable[[Path, Targets, random.Random], str]] = {
    "pgdata_bits": _bits,
    "pgdata_zeroed": _zeroed_page,
    "pgdata_truncated": _truncated,
    "pgdata_xact": _xact,
}
