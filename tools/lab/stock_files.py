"""Compares a mirror's files with those of a stock standby that has replayed the same WAL."""

import struct
from collections import Counter
from pathlib import Path

_PAGE = 8192
_ALL_VISIBLE, _HINTS, _FROZEN = 4, 0x0F00, 0x0300


def _as_if_marked(ours: bytes, stock: bytes, checksums: bool) -> bytes:
    """A mirror leaves a page as it is if a vacuum only marks it. A server with checksums moves its LSN."""
    if not stock[10] & _ALL_VISIBLE:
        return ours
    is_later = struct.unpack_from("II", ours) > struct.unpack_from("II", stock)
    return (
        (ours if is_later and checksums else stock)[:8]
        + ours[8:10]
        + bytes([ours[10] | _ALL_VISIBLE])
        + ours[11:]
    )


def _without_hints(page: bytes) -> bytes:
    """Leaves out the checksum. Of a table's page, also readers' hints, and the hole, which may have some."""
    masked = bytearray(page)
    lower, upper, special = struct.unpack_from("3H", page, 12)
    masked[8:10] = bytes(2)
    if special != _PAGE:
        return bytes(masked)
    masked[lower:upper] = bytes(upper - lower)
    for (pointer,) in struct.iter_unpack("I", page[24:lower]):
        if pointer >> 15 & 3 == 1:
            at = (pointer & 0x7FFF) + 20
            (bits,) = struct.unpack_from("H", page, at)
            struct.pack_into("H", masked, at, bits & ~_HINTS | (_FROZEN if bits & _FROZEN == _FROZEN else 0))
    return bytes(masked)


def differences(
    stock: Path, mirror: Path, paths: list[str], next_xid: int, checksums: bool, counts: Counter[str]
) -> list[str]:
    """Both must have stopped after the last change to those relations, and to the earlier transactions."""
    outcomes = {(directory / "pg_xact/0000").read_bytes()[: next_xid // 4] for directory in (stock, mirror)}
    found = [f"{mirror}/pg_xact differs"] if len(outcomes) > 1 else []
    for path in paths:
        theirs, ours = (stock / path).read_bytes(), (mirror / path).read_bytes()
        if len(theirs) != len(ours):
            found.append(f"{mirror / path} has {len(ours)} bytes, not {len(theirs)}")
        for at in range(0, min(len(theirs), len(ours)), _PAGE):
            one, other = theirs[at : at + _PAGE], ours[at : at + _PAGE]
            if one == other:
                counts["equal pages"] += 1
            elif _without_hints(one) == _without_hints(_as_if_marked(other, one, checksums)):
                counts["pages equal but for hints"] += 1
            else:
                found.append(f"{mirror / path} differs at page {at // _PAGE}")
    # PostgreSQL reads a torn page of a visibility map as zeros, so a mirror may have fewer bits.
    for path in (f"{path}_vm" for path in paths if (mirror / f"{path}_vm").exists()):
        ours = (mirror / path).read_bytes()
        theirs = ((stock / path).read_bytes() if (stock / path).exists() else b"").ljust(len(ours), b"\0")
        for at in range(0, len(ours), _PAGE):
            bits = [int.from_bytes(file[at + 24 : at + _PAGE]) for file in (ours, theirs)]
            if bits[0] & ~bits[1]:
                found.append(f"{mirror / path} has a bit too many in page {at // _PAGE}")
    return found
