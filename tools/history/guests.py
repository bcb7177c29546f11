"""The clients of a hub: its own queries, routes, past moments and history. They too judge nothing."""

import bisect
import contextlib
import itertools
import random
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import psycopg
from psycopg.conninfo import make_conninfo

from history import copies, shapes, tables, ways
from history.clients import Client, Writer, WriteTester, describe
from history.events import FailedVisit, Log, Visit, now
from history.tables import TABLES, Connection

LEAVER = "leaver"  # A second person, with the same password.
_LAST_MOMENTS = 8
_RESTORE_SECONDS = 120
_HISTORY = "-cpgdiode.history=on"
_SOURCES = list(itertools.product((TABLES[0], copies.FAMILY), (TABLES[1], copies.SHIFTING)))


@dataclass(frozen=True)
class HubSetting:
    dsn: str
    historian: str
    day_seconds: int = copies.DAY_SECONDS
    crowd: int = 0


class Question(NamedTuple):
    shape: str  # Empty on a route.
    sources: Sequence[str]
    rows_from: float  # It asks for the transactions that began from this time on.
    moment: float = 0

    def __str__(self) -> str:
        return f"{self.shape or 'read'} of {' and '.join(self.sources)}"


class Guest(Client):
    """Asks what `choose` gives. One that `visits` has a new session for each question."""

    def __init__(
        self,
        guests: "Guests",
        way: str,
        pause: float,
        choose: Callable[[], Question],
        visits: bool = False,
        **login: Any,
    ) -> None:
        super().__init__(make_conninfo(guests.hub.dsn, **login), copies.SCHEMA, guests.log, pause)
        self._guests = guests
        self._way = way
        self._choose = choose
        self._visits = visits

    def run(self) -> None:
        connection = None
        while not self.stopping.wait(self._guests.draw.uniform(0.5, 1.5) * self._pause):
            question = self._choose()
            try:
                connection = connection or self._connect(question)
                self._ask(connection, question)
            except psycopg.Error as error:
                self._failed(question, error)
            if connection and (self._visits or connection.closed):
                connection.close()
                connection = None
        if connection:
            connection.close()

    def insist(self, question: Question, deadline: float) -> None:
        while True:
            try:
                with self._connect(question) as connection:
                    return self._ask(connection, question)
            except psycopg.Error as error:
                if now() > deadline or ways.UNSEEN_RESTART in str(error):
                    return self._failed(question, error, last_try=True)
                time.sleep(1)

    def _failed(self, question: Question, error: psycopg.Error, last_try: bool = False) -> None:
        said = (error.sqlstate or "", describe(error))
        self.log.add(FailedVisit(self._way, now(), str(question), *said, question.moment, last_try))

    def _connect(self, question: Question) -> Connection:
        self.connected = now()
        if not question.moment:
            return tables.connect(self.dsn)
        name = f"{self._guests.hub.historian}@@{question.moment:.6f}"
        return tables.connect(make_conninfo(self.dsn, dbname=name, connect_timeout=_RESTORE_SECONDS))

    def _ask(self, connection: Connection, question: Question) -> None:
        since = [bisect.bisect_left(w.began, question.rows_from) + 1 for w in self._guests.writers]
        condition = ""
        if question.rows_from and question.sources == copies.KEPT:
            condition = f" AND ts >= to_timestamp({question.rows_from - copies.LATE_SECONDS - 1})"
        sent, clock = now(), 0
        state, reason, meaning = "", "", ""
        if question.shape:
            branch, heads, tallies = self._ask_hub(connection, question, since, condition)
        else:
            query = tables.reading(question.sources, condition).format(self.schema)
            state, reason, branch, meaning, heads, tallies = connection.execute(query, (since,)).fetchall()[0]
        if question.moment:
            clock = connection.execute(tables.NOW).fetchall()[0][0]
        shown = (since, heads, tallies, 0, branch, meaning, self.connected if self._visits else 0)
        asked = (self.connected, str(question), question.rows_from, question.moment, clock)
        self.log.add(Visit(self._way, sent, now(), state, reason, *shown, *asked))
        if question.sources == copies.KEPT and not self._guests.caretaker.may_remove:
            self._guests.look_at_coverage()
        if question.moment:
            with contextlib.suppress(psycopg.Error):
                self._guests.would_write_the_past.step(connection)

    def _ask_hub(
        self, connection: Connection, question: Question, since: list[int], condition: str
    ) -> tuple[int, list[list[int]], list[list[list[int]]]]:
        """A writer with no row of its own, or with several, gets numbers that no judge accepts."""
        own = self._guests.hub.historian
        each = " OR ".join(f"writer = {writer} AND number >= {first}" for writer, first in enumerate(since))
        asked = None if self._way == ways.FLEET else own
        query = shapes.query(question.shape, question.sources, f"({each}){condition}", asked)
        rows = [[*map(int, row[1:])] for row in connection.execute(query, prepare=False) if row[0] == own]
        found = [[row[1:] for row in rows if row[0] == writer] for writer in range(len(since))]
        one = [each[0] if len(each) == 1 else [0, -1] + [0] * 9 for each in found]
        return one[0][0], [row[1:3] for row in one], [[row[3:7], row[7:]] for row in one]


class Guests:
    """All of one historian's."""

    def __init__(self, hub: HubSetting, primary: str, log: Log, writers: Sequence[Writer], seed: int) -> None:
        self.hub, self.log, self.writers = hub, log, writers
        self.draw = random.Random(f"guests {seed}")
        self.caretaker = copies.Caretaker(primary, log, hub.day_seconds, seed)
        self.would_write_the_past = WriteTester("", copies.SCHEMA, log, 0, ways.PAST)
        self._began = now()
        self._route = make_conninfo(hub.dsn, dbname=hub.historian)
        name, strict = hub.historian, f"{hub.historian}.strict"
        self._fleet = Guest(self, ways.FLEET, 0.2, self._anything)
        self._history = Guest(self, ways.HISTORY, 1, lambda: self._years(self._shape()), options=_HISTORY)
        self._past = Guest(self, ways.PAST, 5, self._a_moment, visits=True)
        self.clients: list[Client] = [
            self.caretaker,
            self._fleet,
            self._history,
            self._past,
            *self._crowd(),
            Guest(self, ways.HUB, 0.1, self._on_the_hub),
            Guest(self, ways.STALE, 0.1, self._on_the_hub, options="-cpgdiode.allow_stale=on"),
            Guest(self, ways.LEAVER, 0.1, self._on_the_hub, user=LEAVER),
            Guest(self, ways.ROUTE, 0.1, self._latest, dbname=name),
            Guest(self, ways.ROUTE, 1, self._latest, visits=True, dbname=name),
            Guest(self, ways.STRICT_ROUTE, 0.1, self._latest, dbname=strict),
            Guest(self, ways.STRICT_ROUTE, 1, self._latest, visits=True, dbname=strict),
            Guest(self, ways.HISTORY_ROUTE, 1, self._years, dbname=name, options=_HISTORY),
            Guest(self, ways.LEAVERS_ROUTE, 0.1, self._latest, dbname=name, user=LEAVER),
            WriteTester(self._route, copies.SCHEMA, log, 0.5, ways.ROUTE),
        ]

    def ask_last(self, patience: float) -> None:
        """Once all is calm: every shape, all of history, and moments from the whole run."""
        end = self.writers[0].began[-1]
        moments = [self._began + (end - self._began) * (i + 1) / _LAST_MOMENTS for i in range(_LAST_MOMENTS)]
        for guest, questions in (
            (self._fleet, [Question(shape, each, 0) for shape in shapes.SHAPES for each in _SOURCES]),
            (self._history, [Question(shape, copies.KEPT, 0) for shape in shapes.SHAPES]),
            (self._past, [Question("", TABLES, 0, round(moment, 6)) for moment in moments]),
        ):
            deadline = now() + patience
            for question in questions:
                guest.insist(question, deadline)

    def look_at_coverage(self) -> None:
        with contextlib.suppress(psycopg.Error), tables.connect(self.hub.dsn) as connection:
            query = "SELECT count(files_until) FROM pgdiode.history_coverage WHERE historian = %s"
            (packed,) = connection.execute(query, (self.hub.historian,)).fetchall()[0]
            self.caretaker.may_remove = packed >= len(copies.KEPT)

    def _crowd(self) -> Iterator[Guest]:
        for i in range(self.hub.crowd):
            if i % 2:
                yield Guest(self, ways.HUB, 5, self._on_the_hub)
            else:
                yield Guest(self, ways.ROUTE, 5, self._latest, dbname=self.hub.historian)

    def _shape(self) -> str:
        return self.draw.choice(shapes.SHAPES)

    def _latest(self) -> Question:
        return Question("", TABLES, now() - 5)

    def _on_the_hub(self) -> Question:
        return Question(self._shape(), TABLES, now() - 5)

    def _anything(self) -> Question:
        seconds = self.draw.choices([5, 60, now()], [80, 15, 5])[0]
        return Question(self._shape(), self.draw.choice(_SOURCES), now() - seconds)

    def _years(self, shape: str = "") -> Question:
        return Question(shape, copies.KEPT, self.draw.choice([0, self.draw.uniform(self._began, now())]))

    def _a_moment(self) -> Question:
        """Half are of the last few seconds, and all are just after a commit or within its transaction."""
        began = self.draw.choice(self.writers).began or [self._began]
        moment = self.draw.choice(self.draw.choice([began, began[-400:]])) + self.draw.uniform(0, 0.02)
        return Question("", TABLES, 0, round(moment, 6))
