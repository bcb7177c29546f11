"""scripts/bench-vacuum: a mirror's lag and page reads through a full-speed vacuum of cold pages."""

import argparse
import os
import time
from pathlib import Path

from lab import arguments, report
from lab.historian import Historian
from lab.installation import Lab
from lab.load import Load
from lab.node import Mirror
from lab.options import Options

_PATIENCE = 900
_AROUND_SECONDS = 3
_FILL = """CREATE TABLE cold WITH (autovacuum_enabled = off) AS
    SELECT n, repeat('x', 950) FROM generate_series(1, {rows}) n"""
_CASES = {
    "old": "a table from before the plant's checkpoint",
    "new": "a table that was written since",
    "freeze": "the same, with FREEZE",
}


def _evict(mirror: Mirror) -> None:
    for path in mirror.data_dir.glob("db-*/pgdata/base/*/*"):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _counters(mirror: Mirror) -> list[int]:
    """What all of its processes have read from the disk, and what those that write pages have written."""
    writers = ("checkpointer", "background writer", "startup")
    counted = {process: process.io_counters() for process in mirror.processes()}
    titles = mirror.titles()
    return [
        sum(io.read_bytes for io in counted.values()),
        sum(io.write_chars for p, io in counted.items() if any(w in titles.get(p, "") for w in writers)),
    ]


def _measure(historian: Historian, args: argparse.Namespace, seed: int) -> tuple[str, list[str]]:
    primary, (mirror,) = historian.primary, historian.mirrors
    historian.sync(_PATIENCE)
    time.sleep(_AROUND_SECONDS)
    _evict(mirror)
    with Load(historian, [mirror], wal_mb_s=args.wal_mb_s, drain_seconds=_PATIENCE, seed=seed) as load:
        time.sleep(_AROUND_SECONDS)
        before, began, first = _counters(mirror), time.monotonic(), primary.lsn()
        primary.sql("VACUUM FREEZE cold" if args.case == "freeze" else "VACUUM cold")
        ended, last = time.monotonic(), primary.lsn()
        mirror.wait_for_lsn(last, _PATIENCE)
        replayed = time.monotonic()
        time.sleep(_AROUND_SECONDS)
        read, written = ((now - then) / 1e6 for now, then in zip(_counters(mirror), before))
        record = load.finish()
    lags = report.lag_table(record.between(began, replayed), began)[mirror.name]
    wal = float(primary.value("SELECT %s::pg_lsn - %s::pg_lsn", last, first)) / 1e6
    marked = primary.value("SELECT relallvisible::float / relpages FROM pg_class WHERE relname = 'cold'")
    figures = (
        f"p50 {lags['p50']:.0f} ms, p99 {lags['p99']:.0f} ms; read {read:.0f} MB, wrote {written:.0f} MB; "
        f"{wal:.0f} MB of WAL marked {marked:.0%} in {ended - began:.1f} s, "
        f"replayed {replayed - ended:.2f} s later; load average {os.getloadavg()[0]:.0f}"
    )
    totals = "SELECT count(*), sum(n) FROM cold"
    differs = ["the table differs"] if mirror.sql(totals) != primary.sql(totals) else []
    return figures, record.wrong + record.unseen() + differs


def _run(args: argparse.Namespace, seed: int, program: Path | None) -> list[str]:
    """Prints a line, and returns what was wrong."""
    options = Options(
        receivers=1,
        mirrors=1,
        seed=seed,
        pg_bin=args.pg_bin,
        checksums=args.checksums,
        buffers_mb=args.buffers_mb,
        config={"sender": {"copy.max_mb_per_s": 1000}},
        primary_settings={"checkpoint_timeout": "1h", "max_wal_size": "100GB", "min_wal_size": "32MB"},
    )
    fill = _FILL.format(rows=args.mb * 1_000_000 * 8 // 8192)
    with Lab.create(args.dir, options) as lab:
        historian = lab.historian
        if program:
            command = [program.resolve(), *historian.mirrors[0].command()[1:]]
            historian.mirrors[0].command = command.copy  # type: ignore[assignment]
        if args.case == "old":
            lab.start_primaries()
            historian.primary.sql(f"{fill}; CHECKPOINT")
        lab.start()
        lab.wait_until_ready(_PATIENCE)
        if args.case != "old":
            historian.primary.sql(fill)
        figures, wrong = _measure(historian, args, seed)
    print(f"{'other build' if program else 'this build':12}{figures}", flush=True)
    return wrong


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-vacuum", description=__doc__)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--beside", type=Path, metavar="PROGRAM", help="another build's pgdiode, in turn")
    cases = "; ".join(f"{name}: {text}" for name, text in _CASES.items())
    parser.add_argument("--case", choices=_CASES, default="old", help=cases)
    parser.add_argument("--checksums", action="store_true", help="on the plant")
    parser.add_argument("--mb", type=arguments.at_least(1), default=2000, help="the table's size")
    parser.add_argument("--buffers-mb", type=arguments.at_least(1), default=256)
    parser.add_argument("--wal-mb-s", type=float, default=5, help="of the commits that are timed")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--pg-bin", default=Options.pg_bin)
    args = parser.parse_args()
    for seed in range(1, args.runs + 1):
        for program in [args.beside, None] if args.beside else [None]:
            if wrong := _run(args, seed, program):
                print(*wrong, sep="\n")
                return 1
    return 0


if __name__ == "__main__":
    arguments.run(main)
