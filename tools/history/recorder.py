"""Runs the clients against a primary and its mirrors, which it knows only by their DSNs."""

import contextlib
import secrets
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Self

import psycopg

from history import copies, tables
from history.clients import Auditor, Client, Onlooker, Reader, Visitor, Writer, WriteTester
from history.events import End, Log, Start, now
from history.guests import Guests, HubSetting
from lab.waiting import LabError, wait_for

WRITERS = 4
_STRICT_PORT = "strict port"
_ORDINARY_PORT = "ordinary port"
_VISITORS = 3  # On each port. One may hang on a frozen mirror, as any client would.


def _stop(clients: Sequence[Client | Onlooker]) -> None:
    for client in clients:
        client.stopping.set()
    for client in clients:
        client.join(30)


class Recorder:
    """Records from its creation until `finish`. As a context manager, it stops its clients at the end."""

    def __init__(
        self,
        primary: str,
        mirrors: dict[str, str],
        path: Path,
        seed: int = 1,
        audit: Collection[str] = (),
        strict: str | None = None,
        ordinary: str | None = None,
        statuses: Mapping[str, str] | None = None,
        hub: HubSetting | None = None,
    ) -> None:
        self.schema = copies.SCHEMA if hub else f"history_{secrets.token_hex(4)}"
        self._primary = primary
        with tables.connect(primary) as connection:
            connection.execute(tables.CREATE.format(self.schema, WRITERS) + (copies.CREATE if hub else ""))
            meaning = connection.execute(tables.MEANING).fetchall()[0][0]
        self._log = log = Log(path)
        ports = ([_STRICT_PORT] if strict else [], [_ORDINARY_PORT] if ordinary else [])
        log.add(Start(WRITERS, list(mirrors), list(audit), *ports, meaning, bool(hub)))

        kind = copies.CopyingWriter if hub else Writer
        self._writers = [kind(primary, self.schema, log, 0.04, i, seed) for i in range(WRITERS)]
        self._guests = Guests(hub, primary, log, self._writers, seed) if hub else None
        self.readers: dict[str, Reader] = {}
        self._whole_readers: list[Reader] = []
        others: list[Client | Onlooker] = [Onlooker(name, url, log) for name, url in (statuses or {}).items()]
        others += [Auditor(mirrors[name], self.schema, log, 12, name, WRITERS) for name in audit]
        others += self._guests.clients if self._guests else []
        if strict:
            others.append(Reader(strict, self.schema, log, 0.02, _STRICT_PORT, WRITERS, whole=False))
        for name, port in ((_STRICT_PORT, strict), (_ORDINARY_PORT, ordinary)):
            if port:
                others += [
                    Visitor(port, self.schema, log, 0.6, name, WRITERS, False) for _ in range(_VISITORS)
                ]
        for name, dsn in mirrors.items():
            self.readers[name] = Reader(dsn, self.schema, log, 0.02, name, WRITERS, whole=False)
            self._whole_readers.append(Reader(dsn, self.schema, log, 2, name, WRITERS, whole=True))
            others.append(Visitor(dsn, self.schema, log, 1, name, WRITERS, whole=False))
            others.append(WriteTester(dsn, self.schema, log, 0.2, name))
        self._clients = [*others, *self._writers, *self.readers.values(), *self._whole_readers]
        for client in self._clients:
            client.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        _stop(self._clients)

    def finish(self, patience: float = 120) -> None:
        """Stops writing, and gives the mirrors `patience` seconds to be live and show everything."""
        _stop([*self._writers, *([self._guests.caretaker] if self._guests else [])])
        end = wait_for(self._ask_primary, "the primary to say what was committed", 120)
        self._log.add(end)
        goal = [max(numbers, default=0) for numbers in end.committed]

        def arrived(reader: Reader) -> Callable[[], bool]:
            return lambda: bool(
                (read := reader.latest)
                and read.sent > end.at
                and (read.position, read.state) == (goal, "live")
            )

        conditions = [arrived(reader) for reader in self._whole_readers]
        with contextlib.suppress(LabError):  # The judge will say which did not.
            wait_for(lambda: all(condition() for condition in conditions), "the mirrors", patience)
        _stop(self._clients)
        if self._guests:
            self._guests.ask_last(patience)

    def _ask_primary(self) -> End | None:
        with contextlib.suppress(psycopg.OperationalError), tables.connect(self._primary) as connection:
            connection.execute(tables.LOCK_HEADS.format(self.schema))  # Settles any open outcome.
            query = tables.COMMITTED.format(self.schema)
            committed = [[row[0] for row in connection.execute(query, (i,))] for i in range(WRITERS)]
            return End(now(), committed)
        return None
