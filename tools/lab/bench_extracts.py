"""For scripts/bench-everyday: the first rows of a large table on a hub, and a COPY of all its rows."""

import contextlib
import subprocess
import time
import zlib
from collections import defaultdict
from pathlib import Path

import psutil
import psycopg

from lab.historian import Historian
from lab.hub import Hub
from lab.sql import Row
from lab.waiting import LabError

_RUNS = 3
_FIRST_ROWS = 200
_COLUMNS = "tag_id, ts, value, quality"

# A server's DSN, and its query.
Copies = list[tuple[str, str]]


def time_first_rows(fleet: dict[str, Historian], hubs: dict[str, psycopg.Connection[Row]]) -> None:
    """As a client that opens a table asks for them, with a cursor and no LIMIT."""
    for title, hub in hubs.items():
        times = []
        for _ in range(_RUNS):
            began = time.perf_counter()
            with hub.transaction():
                hub.execute(f"DECLARE opened CURSOR FOR SELECT historian, {_COLUMNS} FROM readings")
                rows = hub.execute(f"FETCH {_FIRST_ROWS} FROM opened").fetchall()
            times.append(f"{1000 * (time.perf_counter() - began):.1f}")
            on_plant = f"SELECT {_COLUMNS} FROM readings WHERE tag_id = %s AND ts = %s"
            if (
                len({row for row in rows if fleet[row[0]].primary.sql(on_plant, *row[1:3]) == [row[1:]]})
                != _FIRST_ROWS
            ):
                raise LabError(f"{title} gives wrong first rows")
        print(f"{title}: the first {_FIRST_ROWS} rows in {', '.join(times)} ms", flush=True)


def _psql(pg_bin: str, dsn: str, query: str, to: str) -> list[str]:
    return [str(Path(pg_bin, "psql")), dsn, "-Xqc", rf"\copy ({query}) TO {to}"]


def _digest(copies: Copies, pg_bin: str) -> tuple[int, int]:
    """The count of all lines, and a sum that does not depend on their order."""
    count = total = 0
    for dsn, query in copies:
        with subprocess.Popen(_psql(pg_bin, dsn, query, "STDOUT"), stdout=subprocess.PIPE) as psql:
            for line in psql.stdout or ():
                count, total = count + 1, total + zlib.crc32(line)
    return count, total


def _timed(copies: Copies, pg_bin: str, hub: Hub | None) -> tuple[float, float]:
    """The seconds until all have ended, and the most MB that one of the hub's processes had for itself."""
    began, most = time.perf_counter(), 0
    running = [subprocess.Popen(_psql(pg_bin, dsn, query, "/dev/null")) for dsn, query in copies]
    while any(psql.poll() is None for psql in running):
        for process in hub.processes() if hub else ():
            with contextlib.suppress(psutil.NoSuchProcess):
                memory = process.memory_info()
                most = max(most, memory.rss - memory.shared)
        time.sleep(0.02)
    if any(psql.returncode for psql in running):
        raise LabError("a COPY failed")
    return time.perf_counter() - began, most / 1e6


def time_copy(fleet: dict[str, Historian], hubs: dict[str, Hub], pg_bin: str) -> None:
    """The floor is a psql for each mirror, all at once. An untimed pass checks every line."""
    on_plants = {name: f"SELECT '{name}', {_COLUMNS} FROM readings" for name in fleet}
    expected = _digest([(fleet[name].primary.dsn, query) for name, query in on_plants.items()], pg_bin)
    ways = {"Floor": [(fleet[name].mirrors[0].dsn, query) for name, query in on_plants.items()]}
    for title, hub in hubs.items():
        ways[title] = [(hub.dsn, f"SELECT historian, {_COLUMNS} FROM readings")]
        if _digest(ways[title], pg_bin) != expected:
            raise LabError(f"{title} gives a wrong COPY")
    runs = defaultdict(list)
    for title in _RUNS * list(ways):
        runs[title].append(_timed(ways[title], pg_bin, hubs.get(title)))
    for title, each in runs.items():
        times = ", ".join(f"{seconds:.2f}" for seconds, _ in each)
        memory = f", with {max(mb for _, mb in each):.0f} MB" if title in hubs else ""
        print(f"{title}: a COPY of {expected[0]:,} rows in {times} s{memory}", flush=True)
