"""Weeks of old readings, and readers that check what mirrors say of them."""

import contextlib
import random
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from datetime import UTC, datetime, timedelta
from threading import Event

import psycopg

from lab.dashboards import Answer
from lab.historian import Historian
from lab.sql import Database, Row

psycopg.waiting.wait = psycopg.waiting.wait_selector  # Its default fails beyond 1,024 descriptors.

_FIRST_DAY = datetime(2026, 1, 1, tzinfo=UTC)
_DAY_MINUTES = 1440
_TREND_MINUTES = 360

# A function of the tag and the time, so that a query can check each row. Its sums are exact.
_VALUE = "(tag % 500 + (hashint8(tag * 10000000000 + date_part('epoch', ts)::int8) & 4095) / 1024.0::float8)"
_REPORT = "SELECT tag % 10 AS digit, count(*), sum(value), max(ts) FROM old.history GROUP BY 1 ORDER BY 1"


def fill(primary: Database, days: int, tags: int) -> None:
    """A partition for each day, with a reading a minute from each tag, in the order of time."""
    primary.sql(
        f"""CREATE SCHEMA old;
        CREATE TABLE old.shape AS SELECT {days:d} AS days, {tags:d} AS tags;
        CREATE TABLE old.history (tag int, ts timestamptz, value float8, quality int2)
        PARTITION BY RANGE (ts)"""
    )

    def fill_day(day: int) -> None:
        first = _FIRST_DAY + timedelta(days=day)
        primary.sql(
            f"""CREATE TABLE old.day{day} AS SELECT tag, ts, {_VALUE} AS value, 192::int2 AS quality FROM (
              SELECT generate_series(1, {tags:d}) AS tag, ts FROM generate_series(
                '{first}', timestamptz '{first}' + '23:59', '1 min') ts) readings;
            CREATE INDEX ON old.day{day} (tag, ts)"""
        )
        primary.sql(f"VACUUM (FREEZE, ANALYZE) old.day{day}")
        primary.sql(
            f"""ALTER TABLE old.history ATTACH PARTITION old.day{day}
            FOR VALUES FROM ('{first}') TO ('{first + timedelta(days=1)}')"""
        )

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(fill_day, range(days)))
    primary.sql(f"SET max_parallel_workers_per_gather = 8; CREATE TABLE old.report AS {_REPORT}")


class _Reader:
    """Asks without a pause. A trend is six hours of one tag, and a report reads all the old data."""

    def __init__(self, mirror: Database, kind: str, seed: str, shape: Row, report: list[Row]) -> None:
        self._mirror = mirror
        self._kind = kind
        self._random = random.Random(seed)
        self._days, self._tags = shape
        self._report = report
        self._session: psycopg.Connection[Row] | None = None

    def run(self, answers: list[Answer], stop: Event) -> None:
        while not stop.is_set():
            query, expected = self._next_query()
            began = time.monotonic()
            try:
                if not self._session or self._session.closed:
                    self._session = self._mirror.connect()
                error = (
                    None if self._session.execute(query, prepare=False).fetchall() == expected else "wrong"
                )
            except psycopg.OperationalError as failure:
                if stop.is_set():
                    return
                error = str(failure).splitlines()[0]
            answers.append(Answer(self._kind, time.monotonic() - began, error))
            if error:
                stop.wait(0.2)

    def cancel(self) -> None:
        with contextlib.suppress(psycopg.OperationalError):
            if self._session:
                self._session.cancel()

    def close(self) -> None:
        if self._session:
            self._session.close()

    def _next_query(self) -> tuple[str, list[Row]]:
        if self._kind == "report":
            return _REPORT, self._report
        minute = self._random.randrange(self._days * _DAY_MINUTES - _TREND_MINUTES)
        first, end = (_FIRST_DAY + timedelta(minutes=m) for m in (minute, minute + _TREND_MINUTES))
        query = f"""SELECT count(DISTINCT ts), count(*), bool_and(value = {_VALUE}) FROM old.history
            WHERE tag = {self._random.randint(1, self._tags)} AND ts >= '{first}' AND ts < '{end}'"""
        return query, [(_TREND_MINUTES, _TREND_MINUTES, True)]


@contextlib.contextmanager
def reading(historian: Historian, trends: int, reports: int, seed: int) -> Iterator[dict[str, list[Answer]]]:
    """Runs the same readers on each mirror meanwhile. Yields their answers, which are complete at the end."""
    primary, mirrors = historian.primary, {mirror.name: mirror for mirror in historian.replicas}
    shape, report = primary.sql("TABLE old.shape")[0], primary.sql("TABLE old.report ORDER BY 1")
    answers: dict[str, list[Answer]] = {name: [] for name in mirrors}
    kinds = ["trend"] * trends + ["report"] * reports
    stop = Event()
    running: dict[Future[None], _Reader] = {}
    with ThreadPoolExecutor(2 * len(kinds) * len(mirrors) + 1) as pool:
        try:
            for number, kind in enumerate(kinds):
                for name, mirror in mirrors.items():
                    reader = _Reader(mirror, kind, f"{seed} {number}", shape, report)
                    running[pool.submit(reader.run, answers[name], stop)] = reader
            yield answers
        finally:
            stop.set()
            while left := wait(running, timeout=1).not_done:
                list(pool.map(_Reader.cancel, (running[future] for future in left)))
    for future, reader in running.items():
        reader.close()
        future.result()
