"""Interleavings of readers with the plant's changes. test_pg_same_as_plant.py plays them."""

import dataclasses
from collections.abc import Sequence

REPEATABLE = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
# A reader's statement stops at each of these calls, until the player lets it go on.
PAUSE = "pg_advisory_xact_lock(pg_backend_pid(), 1)"
SECOND_PAUSE = "pg_advisory_xact_lock(pg_backend_pid(), 2)"
# Among a case's changes, it lets the readers go on from PAUSE to SECOND_PAUSE.
RESUME = "resume"
# Among a case's changes, it waits until the plant has no snapshot that sees the rows deleted so far.
FORGET = "forget"
# Among a case's changes, it begins the readers that are `late`.
JOIN = "join"


@dataclasses.dataclass(frozen=True)
class Reader:
    """The statements of one session. `during` is left at a PAUSE, or waiting for a lock of the plant's."""

    before: Sequence[str] = ()
    during: str | None = None
    after: Sequence[str] = ()
    late: bool = False


@dataclasses.dataclass(frozen=True)
class Case:
    """The plant makes `tables` in the schema s, and runs `earlier`. The readers begin. It runs `changes`.

    A command of the plant's is its text, or the number of another session and the text.
    """

    name: str
    tables: str
    changes: Sequence[str | tuple[int, str]]
    readers: dict[str, Reader]
    earlier: Sequence[str | tuple[int, str]] = ()
    # The changes rebuild something that the readers use, so a mirror has a reason to fail them.
    rebuilds: bool = False
    # The plant keeps old rows only for readers of its own. Any reader on a mirror may then meet a conflict.
    forgets: bool = False


def older(query: str, *first: str) -> Reader:
    """Its snapshot is older than the changes, and it runs `query` after them."""
    return Reader([*first, REPEATABLE], after=[query])


def behind(name: str, tables: str, migration: str, readers: dict[str, Reader], **options: bool) -> Case:
    """The readers begin while the migration has its locks."""
    return Case(name, tables, ["COMMIT"], readers, earlier=[f"BEGIN; {migration}"], **options)
