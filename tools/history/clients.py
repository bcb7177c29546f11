"""SQL clients that write down what they sent and what came back, and judge nothing."""

import contextlib
import http.client
import itertools
import json
import random
import threading
import time
import urllib.parse
from typing import Literal

import psycopg

from history import tables
from history.events import Audit, Claim, FailedRead, Log, Read, Write, WriteAttempt, now
from history.tables import Connection

_RETRY_SECONDS = 0.02  # Short, since a mirror that opens too early is behind only for a moment.
_AUDIT_SECONDS = 4  # Twenty times what a live mirror would wait.


def describe(error: psycopg.Error) -> str:
    return " ".join(str(error).split())[:300] or type(error).__name__


class Client(threading.Thread):
    """Repeats `step` until it is told to stop, and connects again whenever it must."""

    def __init__(self, dsn: str, schema: str, log: Log, pause: float) -> None:
        super().__init__(daemon=True)
        self.stopping = threading.Event()
        self.schema = schema
        self.log = log
        self.dsn = dsn
        self._pause = pause
        self.connected = 0.0  # When the present connection was asked for.

    def run(self) -> None:
        while not self.stopping.is_set():
            self.connected = now()
            try:
                with tables.connect(self.dsn) as connection:
                    self.prepare(connection)
                    while not connection.closed and not self.stopping.is_set():
                        self.step(connection)
                        self.stopping.wait(self._pause)
            except psycopg.Error as error:
                self.failed(error)
                self.stopping.wait(_RETRY_SECONDS)

    def prepare(self, connection: Connection) -> None:
        """Runs on each new connection."""

    def step(self, connection: Connection) -> None:
        raise NotImplementedError

    def failed(self, error: psycopg.Error) -> None:
        """Runs when a connection cannot be made, or a step raises."""


class Writer(Client):
    """Of its transactions 8% roll back, and 2% hang up before the answer to COMMIT."""

    def __init__(self, dsn: str, schema: str, log: Log, pause: float, writer: int, seed: int) -> None:
        super().__init__(dsn, schema, log, pause)
        self._writer = writer
        self.began: list[float] = []  # For each of its transactions.
        self._random = random.Random(f"{seed} {writer}")

    def step(self, connection: Connection) -> None:
        draw = self._random
        self.began.append(now())
        number = len(self.began)
        most = 200 if draw.random() < 0.01 else 4
        values = [[draw.getrandbits(32) for _ in range(draw.randint(1, most))] for _ in tables.TABLES]
        fate = draw.choices(["commit", "roll back", "hang up"], [90, 8, 2])[0]
        outcome: Literal["committed", "aborted", "unknown"] = "aborted"
        began, commit_sent, error = now(), None, ""
        branch, after = 0, None
        try:
            connection.execute("BEGIN")
            head = (number, sum(itertools.chain(*values)), self._writer)
            branch, after = connection.execute(tables.ADVANCE_HEAD.format(self.schema), head).fetchall()[0]
            self._fill(connection, number, values)
            if fate == "roll back":
                time.sleep(0.02)  # Others' commits carry its rows to the mirrors meanwhile.
                connection.execute("ROLLBACK")
            elif fate == "hang up":
                commit_sent, outcome = now(), "unknown"
                # Half of these leave the transaction open, so both outcomes occur.
                connection.pgconn.send_query(draw.choice([b"COMMIT", b"SELECT"]))
                connection.close()
            else:
                commit_sent, outcome = now(), "unknown"
                connection.execute("COMMIT")
                outcome = "committed"
        except psycopg.Error as failure:
            error = describe(failure)
            connection.close()
        rows, totals = [len(each) for each in values], [sum(each) for each in values]
        times = (began, commit_sent, now())
        self.log.add(Write(self._writer, number, rows, totals, *times, outcome, error, branch, after))

    def _fill(self, connection: Connection, number: int, values: list[list[int]]) -> None:
        for table, its_values in zip(tables.TABLES, values):
            insert = tables.INSERT.format(self.schema, table)
            if self._random.random() < 0.05:
                connection.execute("SAVEPOINT undone")
                connection.execute(insert, (self._writer, number, [1] * 6))
                connection.execute("ROLLBACK TO undone")
            connection.execute(insert, (self._writer, number, its_values))
        self.also(connection, self._writer, number)

    def also(self, connection: Connection, writer: int, number: int) -> None:
        """Runs in each transaction, once it has its rows."""


class Reader(Client):
    """Tallies every row each time if `whole`, and otherwise those from its last position on."""

    def __init__(
        self, dsn: str, schema: str, log: Log, pause: float, mirror: str, writers: int, whole: bool
    ) -> None:
        super().__init__(dsn, schema, log, pause)
        self.latest: Read | None = None
        self._mirror = mirror
        self._since = [0] * writers
        self._whole = whole
        self._last_error = ""
        self._sent: float | None = None  # Of a read that has not returned.

    def prepare(self, connection: Connection) -> None:
        connection.execute(tables.READER_SETTINGS)

    def step(self, connection: Connection) -> None:
        self.read(connection)

    def read(self, connection: Connection, connected: float = 0) -> None:
        as_of = connection.execute(tables.AS_OF).fetchall()[0][0]
        self._sent = sent = now()
        rows = connection.execute(tables.READ.format(self.schema), (self._since,)).fetchall()
        state, reason, branch, meaning, heads, tallies = rows[0]
        shown = (self._since, heads, tallies, as_of, branch, meaning)
        read = Read(self._mirror, sent, now(), state, reason, *shown, connected)
        self.log.add(read)
        self.latest, self._last_error, self._sent = read, "", None
        if not self._whole:
            self._since = read.position

    def failed(self, error: psycopg.Error) -> None:
        # Not the present time, by which another reader may have found the tables that this one did not.
        sent, self._sent = self._sent or now(), None
        if describe(error) != self._last_error:
            self._last_error = describe(error)
            self.log.add(FailedRead(self._mirror, sent, error.sqlstate or "", self._last_error))


class Visitor(Reader):
    """Makes a new session for each read."""

    def step(self, connection: Connection) -> None:
        self.read(connection, self.connected)
        connection.close()


class Onlooker(threading.Thread):
    """Asks for a node's status five times a second."""

    def __init__(self, node: str, url: str, log: Log) -> None:
        super().__init__(daemon=True)
        self.stopping = threading.Event()
        self._node = node
        self._url = urllib.parse.urlsplit(url)
        self._log = log

    def run(self) -> None:
        while not self.stopping.wait(0.2):
            sent, connection = now(), http.client.HTTPConnection(self._url.netloc, timeout=2)
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
                connection.request("GET", self._url.path)
                status = json.load(connection.getresponse())
                said = (status["state"], status.get("cause") or "", status.get("lag_seconds"))
                self._log.add(Claim(self._node, sent, now(), *said))


class Auditor(Client):
    """Reads everything twice in one long transaction."""

    def __init__(self, dsn: str, schema: str, log: Log, pause: float, mirror: str, writers: int) -> None:
        super().__init__(dsn, schema, log, pause)
        self._mirror = mirror
        self._since = [0] * writers

    def step(self, connection: Connection) -> None:
        began = now()
        try:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            first = self._data(connection)
            time.sleep(_AUDIT_SECONDS)
            same = self._data(connection) == first
            connection.execute("COMMIT")
        except psycopg.Error as error:
            if error.sqlstate:
                self.log.add(Audit(self._mirror, began, now(), True, error.sqlstate))
            raise
        self.log.add(Audit(self._mirror, began, now(), same, ""))

    def _data(self, connection: Connection) -> object:
        _, _, *data = connection.execute(tables.READ.format(self.schema), (self._since,)).fetchall()[0]
        return data


class WriteTester(Client):
    """Tries each kind of write on a mirror in turn."""

    def __init__(self, dsn: str, schema: str, log: Log, pause: float, mirror: str) -> None:
        super().__init__(dsn, schema, log, pause)
        self._mirror = mirror
        self._statements = itertools.cycle(tables.WRITE_ATTEMPTS)

    def step(self, connection: Connection) -> None:
        statement, sent, sqlstate = next(self._statements), now(), ""
        try:
            connection.execute(statement.format(self.schema))
        except psycopg.Error as error:
            if not error.sqlstate:
                raise
            sqlstate = error.sqlstate
        self.log.add(WriteAttempt(self._mirror, sent, statement.format("history"), sqlstate))
