"""What a history is made of. On disk it is one JSON object a line. Times are Unix times."""

import json
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple, TypeVar

# A twin is one of two senders or fibres while the other is sound. Its faults excuse nothing.
Role = Literal["primary", "sender", "link", "receiver", "mirror", "hub", "twin"]

_EPOCH = time.time() - time.monotonic()


def now() -> float:
    """Unix time that never steps within a process."""
    return _EPOCH + time.monotonic()


class Tally(NamedTuple):
    """One writer's rows in one table, from some transaction on."""

    transactions: int
    rows: int
    last: int
    total: int


@dataclass(frozen=True)
class Start:
    writers: int
    mirrors: list[str]
    audit_mirrors: list[str]  # Those of `mirrors` that may lag.
    strict_ports: list[str] = field(default_factory=list)  # These lead to any mirror that is fresh.
    ordinary_ports: list[str] = field(default_factory=list)  # These lead to the freshest that answer.
    meaning: str = ""  # The plant's value of a custom setting, such as a row-security policy might read.
    hub: bool = False  # Whether there were clients of a hub.


@dataclass(frozen=True)
class Write:
    """One transaction. A writer numbers its own from 1, whatever becomes of them."""

    writer: int
    number: int
    rows: list[int]  # For each table.
    totals: list[int]  # Likewise: the sum of the rows' random values.
    began: float
    commit_sent: float | None
    returned: float
    outcome: Literal["committed", "aborted", "unknown"]
    error: str = ""  # Empty unless the primary failed it.
    branch: int = 0  # The history that it was made in.
    after: int | None = None  # The writer's last commit in that history, if the primary got to say.


@dataclass(frozen=True)
class Read:
    """One snapshot of a mirror. Each list has an entry for each writer."""

    mirror: str
    sent: float
    returned: float
    state: str
    reason: str
    since: list[int]  # Earlier transactions were not tallied.
    heads: list[list[int]]  # The row that every transaction updates: its number, and the running total.
    tallies: list[list[list[int]]]  # A Tally for each table.
    as_of: float = 0  # pg_last_xact_replay_timestamp(), asked just before.
    branch: int = 0  # The history that it shows.
    meaning: str = ""
    connected: float = 0  # When its session was asked for, if it had one of its own.

    @property
    def position(self) -> list[int]:
        return [number for number, _ in self.heads]


@dataclass(frozen=True)
class Visit(Read):
    """A read through a hub. Its `mirror` is the name of a way in `history.ways`."""

    session: float = 0  # When its session was asked for.
    query: str = ""  # Its shape and its tables.
    rows_from: float = 0  # With history, it asked for rows from this time on.
    moment: float = 0  # The past moment that it named.
    clock: float = 0  # What now() gave at that moment.


@dataclass(frozen=True)
class FailedVisit:
    way: str
    sent: float
    query: str
    sqlstate: str  # Empty if there was no session.
    error: str
    moment: float = 0
    last_try: bool = False  # All faults were over, and it had been tried for the recorder's whole patience.


@dataclass(frozen=True)
class Change:
    """The plant's caretaker changed a table, which makes writers wait."""

    kind: str
    start: float
    end: float
    removed_until: float = 0  # For retention: the plant no longer has the kept rows before this time.


@dataclass(frozen=True)
class Clocks:
    at: float
    apart: float  # The most by which the plant's clock then differed from the recorder's.


@dataclass(frozen=True)
class ShutOut:
    """The leaver had been removed from the hub by `start`, and was not put back before `end`."""

    start: float
    end: float


@dataclass(frozen=True)
class FailedRead:
    mirror: str
    sent: float
    sqlstate: str  # Empty if there was no connection.
    error: str


@dataclass(frozen=True)
class Audit:
    """A long transaction on an audit mirror, which read everything at its start and at its end."""

    mirror: str
    began: float
    ended: float
    same: bool
    sqlstate: str  # Empty unless the server failed it.


@dataclass(frozen=True)
class WriteAttempt:
    mirror: str
    sent: float
    statement: str
    sqlstate: str  # Empty if the mirror obeyed.


@dataclass(frozen=True)
class Claim:
    """What a receiver's or a mirror's status said."""

    node: str
    sent: float
    returned: float
    state: str
    cause: str
    lag_seconds: float | None


@dataclass(frozen=True)
class End:
    """What the primary held once the writers had stopped."""

    at: float
    committed: list[list[int]]  # For each writer, the numbers in order.


@dataclass(frozen=True)
class Fault:
    kind: str
    role: Role
    node: str
    start: float
    end: float
    detail: str = ""
    survivable: bool = True  # If not, WAL was lost for good, and a halt is the right outcome.


@dataclass(frozen=True)
class Branch:
    """A new history, which began on a copy of the plant's disk. The first has the number 0, and no event."""

    at: float
    number: int  # Later ones have higher numbers.
    parent: int
    heads: list[int]  # Each writer's last commit on that copy.
    stray: bool = False  # A clone's. The plant went on with the history that it had.


@dataclass(frozen=True)
class Topology:
    receivers: int


@dataclass(frozen=True)
class Mishap:
    """Something that whoever made the faults saw go wrong, such as a node that died unasked."""

    at: float
    node: str
    text: str


@dataclass(frozen=True)
class Alarm:
    """A halt, a rebuild or a warning on a mirror, in a run that made no fault that could explain one."""

    at: float
    node: str
    text: str


@dataclass(frozen=True)
class KeyChange:
    at: float
    key: str
    state: str


@dataclass(frozen=True)
class Usage:
    """What one process held at one time."""

    at: float
    node: str
    pid: int
    memory_mb: float
    files: int
    disk_mb: float


Recorded = Start | Write | Read | FailedRead | Audit | WriteAttempt | Claim | End
AtAHub = Visit | FailedVisit | Change | Clocks
Event = Recorded | AtAHub | Fault | Branch | Topology | Mishap | Alarm | KeyChange | Usage | ShutOut
E = TypeVar("E", bound=Event)

_TYPES = {kind.__name__: kind for kind in Event.__args__}  # type: ignore[attr-defined]


class Log:
    """Writes events to a new file, from any thread."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._lock = threading.Lock()
        path.write_text("")

    def add(self, event: Event) -> None:
        line = json.dumps({"type": type(event).__name__, **vars(event)}, separators=(",", ":"))
        with self._lock, self.path.open("a") as file:
            print(line, file=file)


@dataclass
class History:
    events: list[Event] = field(default_factory=list)

    @classmethod
    def load(cls, paths: Iterable[Path]) -> "History":
        objects = (json.loads(line) for path in paths for line in path.read_text().splitlines())
        return cls([_TYPES[fields.pop("type")](**fields) for fields in objects])

    def all(self, kind: type[E]) -> list[E]:
        return [event for event in self.events if isinstance(event, kind)]

    def only(self, kind: type[E]) -> E:
        found = self.all(kind)
        if len(found) != 1:
            raise ValueError(f"a whole history has one {kind.__name__} event, and this has {len(found)}")
        return found[0]
