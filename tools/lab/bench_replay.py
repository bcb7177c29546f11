"""scripts/bench-replay: replays recorded WAL on a stock standby and on one like a mirror's, side by side.

It gives the speed of each, and fails unless their files are equal byte for byte.
"""

import argparse
import contextlib
import itertools
import random
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import psutil

from lab import arguments
from lab.historian import Historian
from lab.installation import Lab
from lab.load import Load
from lab.options import Options
from lab.recorded_wal import OURS, STOCK, Cost, Recording, compare
from lab.waiting import LabError, wait_for

_WRITERS = 4
_TAGS = 20_000

_UPSERT_TABLES = """
CREATE TABLE samples (tag int, ts timestamptz, value float8);
CREATE INDEX ON samples (tag, ts);
CREATE INDEX ON samples (ts);
CREATE TABLE latest (tag int PRIMARY KEY, ts timestamptz, value float8);
"""
_UPSERT = """
WITH new AS (
  INSERT INTO samples SELECT tag, clock_timestamp(), random() FROM generate_series({0}, {0} + 999) tag
  RETURNING *
)
INSERT INTO latest SELECT * FROM new ON CONFLICT (tag) DO UPDATE SET ts = excluded.ts, value = excluded.value
"""
_ACCOUNT_TABLES = """
CREATE TABLE accounts AS SELECT id, 0 AS balance, repeat('x', 80) AS filler
FROM generate_series(0, 2999999) id;
CREATE UNIQUE INDEX ON accounts (id);
CREATE TABLE transfers (id uuid PRIMARY KEY, account int);
"""
_TRANSFER = """
WITH changed AS (
  UPDATE accounts SET balance = balance + 1
  WHERE id = ANY (ARRAY(SELECT floor(random() * 750000)::int * 4 + {0} FROM generate_series(1, 200)))
  RETURNING id
)
INSERT INTO transfers SELECT gen_random_uuid(), id FROM changed
"""

# Each prepares the plant, and returns a function that writes until it is told that there is enough WAL.
Enough = Callable[[], bool]
Writer = Callable[[Enough], None]


def readings(historian: Historian) -> Writer:
    """COPY into a table with an index on (tag, ts), as in the other benchmarks."""

    def write(enough: Enough) -> None:
        with Load(historian, wal_mb_s=1000) as load:
            wait_for(lambda: load.progress() and enough(), "the WAL to be written", 3600, interval=0.2)
            load.finish()

    return write


def _repeat(historian: Historian, statement: Callable[[int], str]) -> Writer:
    def write_as(writer: int, enough: Enough) -> None:
        with historian.primary.connect() as session:
            for count in itertools.count():
                if count % 100 == 0 and enough():
                    return
                session.execute(statement(writer))

    def write(enough: Enough) -> None:
        with ThreadPoolExecutor(_WRITERS) as pool:
            list(pool.map(write_as, range(_WRITERS), [enough] * _WRITERS))

    return write


def upserts(historian: Historian) -> Writer:
    """INSERT with two indexes, and an UPSERT into a table of the latest values."""
    historian.primary.sql(_UPSERT_TABLES)
    return _repeat(
        historian, lambda writer: _UPSERT.format(random.randrange(writer * 1000, _TAGS, _WRITERS * 1000))
    )


def scattered(historian: Historian) -> Writer:
    """UPDATE of random rows, and INSERT of random keys. It has many page images."""
    historian.primary.sql(_ACCOUNT_TABLES)
    return _repeat(historian, _TRANSFER.format)


_SHAPES = {shape.__name__: shape for shape in (readings, upserts, scattered)}


def record(lab: Lab, shape: str, gigabytes: float) -> Recording:
    primary = lab.historian.primary
    write = _SHAPES[shape](lab.historian)
    recording, start = Recording(primary, lab.options), primary.lsn()
    write(lambda: bool(primary.value("SELECT pg_current_wal_lsn() - %s", start) > gigabytes * 1e9))
    recording.finish()
    return recording


def show(shape: str, name: str, cost: Cost, stock: Cost, rate: float | None) -> None:
    speed = cost.wal_bytes / cost.seconds / 1e6
    outcome = 1000 * cost.backlog_p99_bytes / rate if rate else stock.seconds / cost.seconds
    per_gb = "".join(f"{seconds / cost.wal_bytes * 1e9:13.2f}" for seconds in cost.cpu_seconds.values())
    print(f"{shape:12}{name:8}{speed:6.0f}{outcome:10.{0 if rate else 2}f}{per_gb}", flush=True)


@contextlib.contextmanager
def full_page_cache() -> Iterator[None]:
    """Leaves no memory free, as on a machine that has run for a while.

    A virtual machine may give free memory back to its host, and getting it again costs more than replay does.
    """
    with tempfile.TemporaryFile(dir="/var/tmp", buffering=0) as holes:
        holes.truncate(psutil.virtual_memory().free)
        while holes.read(1 << 16):
            pass
        yield


def race(recording: Recording, shape: str, rate: float | None, fill_cache: bool) -> None:
    with recording.standby("stock", STOCK) as stock:
        with recording.standby("ours", OURS, ours=True) as ours, ThreadPoolExecutor() as pool:
            with full_page_cache() if fill_cache else contextlib.nullcontext():
                costs = list(pool.map(recording.replay, (stock, ours), (rate, rate)))
            for server, cost in zip((stock, ours), costs):
                show(shape, server.name, cost, costs[0], rate)
            if unequal := compare(stock, ours)[1]:
                raise LabError(f"these files differ: {', '.join(unequal)}")


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-replay", description=__doc__)
    add = parser.add_argument
    add("--dir", help="for the servers, which need six times the WAL's size; try /dev/shm/replay")
    add("--shape", nargs="+", choices=_SHAPES, default=list(_SHAPES))
    add("--wal-gb", type=float, default=3)
    add("--wal-mb-s", type=float, help="deliver the WAL at this rate and give the lag, not as a backlog")
    add("--fill-cache", action="store_true", help="first fill free memory; for virtual machines")
    add("--runs", type=arguments.at_least(1), default=3)
    add("--pg-bin", default=Options.pg_bin)
    add("--buffers-mb", type=arguments.at_least(32), default=1024)
    args = parser.parse_args()
    options = Options(baseline=True, mirrors=0, pg_bin=args.pg_bin, buffers_mb=args.buffers_mb)
    rate = args.wal_mb_s and args.wal_mb_s * 1e6

    print(f"{'':36}{'core-seconds for each GB of WAL':>39}")
    outcome = "p99 ms" if rate else "times"
    print(f"{'':20}{'MB/s':>6}{outcome:>10}{'startup':>13}{'walreceiver':>13}{'others':>13}")
    for shape in args.shape:
        with arguments.lab_directory(args.dir) as directory, Lab.create(directory, options) as lab:
            recording = record(lab, shape, args.wal_gb)
            for _ in range(args.runs):
                race(recording, shape, rate, args.fill_cache)
    print("The files were equal after every run.")
    return 0


if __name__ == "__main__":
    arguments.run(main)
