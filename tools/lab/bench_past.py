"""scripts/bench-past: size and restores beside pgBackRest's, a year's catalogue, and the keeper's lag."""

import argparse
import contextlib
import json
import shutil
import statistics
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from lab import arguments, backrest, bench_restore, build, compare
from lab.historian import Historian
from lab.installation import Lab
from lab.load import Load
from lab.node import Mirror
from lab.options import Options
from lab.waiting import LabError, wait_for

_PATIENCE = 3600
PEAK_MB_S = 50


@contextlib.contextmanager
def plant(args: argparse.Namespace, mirrors: int) -> Iterator[Lab]:
    """Only the primary runs yet. The first mirror keeps a vault, and takes snapshots only on request."""
    options = Options(
        receivers=1,
        mirrors=mirrors,
        buffers_mb=512,
        seed=args.seed,
        primary_settings={"max_wal_size": "3GB", "checkpoint_timeout": "30min"},
        config={
            "sender": {"copy.max_mb_per_s": 300},
            "h1-mirror-1": {"past.keep_days": 35, "past.snapshot_minutes": 600, "past.snapshot_wal_gb": 1000},
        },
    )
    lab = Lab.create(Path(args.dir, "lab"), options)
    try:
        yield lab
    finally:
        lab.down()
        shutil.rmtree(lab.directory)


def write_wal(historian: Historian, megabytes: float, seed: int) -> None:
    query, start = "SELECT pg_current_wal_lsn() - %s::pg_lsn", historian.primary.lsn()
    with Load(historian, wal_mb_s=PEAK_MB_S, writers=4, seed=seed) as load:
        wait_for(
            lambda: float(historian.primary.value(query, start)) >= megabytes * 1e6, "the WAL", _PATIENCE
        )
        load.finish()


def take_snapshot(historian: Historian) -> None:
    """At the plant's last checkpoint."""
    historian.sync(_PATIENCE)
    historian.mirrors[0].run("past", "--snapshot")


def vault_sizes(keeper: Mirror) -> tuple[int, int]:
    """As in backrest.Repository."""
    vault = keeper.data_dir / "vault"
    wal = sum(map(backrest.tree_bytes, vault.glob("*/wal")))
    return backrest.tree_bytes(vault) - wal, wal


def add_old_tables(historian: Historian, count: int) -> None:
    """Each is as large as the readings, and no later WAL changes it."""

    def add(day: int) -> None:
        columns = f"tag, ts - interval '{day} days' AS ts, value, quality"
        historian.primary.sql(f"CREATE TABLE old_{day} AS SELECT {columns} FROM readings")
        historian.primary.sql(f"VACUUM FREEZE old_{day}")
        historian.primary.sql(f"CREATE INDEX ON old_{day} (tag, ts)")

    with ThreadPoolExecutor() as pool:
        list(pool.map(add, range(1, count + 1)))


def back_up(lab: Lab, args: argparse.Namespace, levels: list[int]) -> list[backrest.Repository]:
    """Fills the database, starts the lab, and returns once each tool has a whole backup."""
    h = lab.historian
    Load(h, fill_mb=args.megabytes, writers=4, seed=args.seed).wait()
    h.primary.sql("VACUUM readings")
    add_old_tables(h, args.old_tables)
    repositories = [backrest.Repository(h.primary, level) for level in levels]
    backrest.begin_archiving(h.primary, repositories)
    for repository in repositories:
        repository.run("backup", "--type=full")
    lab.start()
    h.mirrors[0].wait_until(lambda status: status["past"]["signed_copy_lsn"], "store the copy", _PATIENCE)
    return repositories


def store_all_wal(keeper: Mirror, repositories: list[backrest.Repository]) -> None:
    for repository in repositories:
        repository.run("check")  # It waits for the last WAL segment.
    end = time.time() * 1000
    keeper.wait_until(lambda status: status["past"]["until_ms"] > end, "store all WAL", _PATIENCE)


def measure_size(args: argparse.Namespace) -> None:
    """Both tools get a whole backup, as much WAL as the database is large, and increments on the way."""
    with plant(args, mirrors=1) as lab:
        h, keeper = lab.historian, lab.historian.mirrors[0]
        repositories = back_up(lab, args, args.levels)

        def sizes() -> dict[str, tuple[int, int]]:
            return {"vault": vault_sizes(keeper)} | {each.name: each.sizes() for each in repositories}

        bases = sizes()
        for increment in range(args.increments):
            write_wal(h, 0.8 * args.megabytes / args.increments, args.seed + 2 + increment)
            for repository in repositories:
                repository.run("backup", "--type=incr")
            take_snapshot(h)
        write_wal(h, 0.2 * args.megabytes, args.seed + 1)
        store_all_wal(keeper, repositories)

        print(f"{'MB stored':22}{'base':>8}{'WAL':>8}{'increments':>12}{'in all':>8}{'vault / this':>14}")
        stored = sizes()
        for name, (backups, wal) in stored.items():
            base = bases[name][0]
            print(
                f"{name:22}{base / 1e6:8.0f}{wal / 1e6:8.0f}{(backups - base) / 1e6:12.0f}"
                f"{(backups + wal) / 1e6:8.0f}{sum(stored['vault']) / (backups + wal):14.2f}",
                flush=True,
            )
        print("The target is 0.7.")


def measure_restore(args: argparse.Namespace) -> None:
    """One moment lies just before an increment, so it is restored from the whole backup."""
    with plant(args, mirrors=1) as lab:
        h, keeper = lab.historian, lab.historian.mirrors[0]
        (repository,) = back_up(lab, args, args.levels[:1])
        write_wal(h, 0.7 * args.megabytes, args.seed + 1)
        moments = [
            bench_restore.record(h, f"From the whole backup, over {0.7 * args.megabytes:.0f} MB of WAL")
        ]
        repository.run("backup", "--type=incr")
        take_snapshot(h)
        write_wal(h, args.replay_megabytes, args.seed + 2)
        moments.append(bench_restore.record(h, f"From the increment, over {args.replay_megabytes} MB of WAL"))
        store_all_wal(keeper, [repository])
        print(
            f"The database has {h.primary.value('SELECT pg_database_size(current_database())') / 1e6:.0f} MB."
        )
        h.primary.kill()
        h.primary.wipe()
        bench_restore.compare(lab, repository, moments, args.runs)


def measure_catalogue(args: argparse.Namespace) -> None:
    program, directory = build.program("catalogue_bench"), Path(args.dir, "year")
    directory.mkdir(parents=True)
    try:
        subprocess.run([program, "write", directory], check=True)
        found = json.loads(subprocess.check_output([program, "read", directory]))
    finally:
        shutil.rmtree(directory)
    print(
        f"A catalogue of {found['days']} days and {found['files']:,} files opens in "
        f"{found['open_seconds']:.2f} s and {found['megabytes']} MB, and a time is found within "
        f"{found['find_seconds']:.2f} s. The targets are 2 s, 100 MB and 1 s.",
        flush=True,
    )


def vault_cpu_seconds(keeper: Mirror) -> float:
    """Without the vault's system calls, whose threads have ended."""
    return sum(
        float(thread.user_time + thread.system_time)
        for thread in psutil.Process(keeper.pid).threads()
        if (name := Path(f"/proc/{thread.id}/comm")).exists() and name.read_text().startswith("vault")
    )


def measure_lag(args: argparse.Namespace) -> None:
    """At peak, with a checkpoint and a snapshot after one third and two thirds of the time."""
    with plant(args, mirrors=2) as lab:
        h, keeper = lab.historian, lab.historian.mirrors[0]
        lab.start()
        lab.wait_until_ready()
        began, start = time.monotonic(), h.primary.lsn()
        with Load(h, h.mirrors, wal_mb_s=PEAK_MB_S, seed=args.seed) as load:
            for third in (1, 2, 3):
                time.sleep(max(0, began + args.seconds * third / 3 - time.monotonic()))
                if third < 3:
                    h.primary.sql("CHECKPOINT")
                    take_snapshot(h)
            took = time.monotonic() - began
            record = load.finish()
        if wrong := record.wrong + record.unseen() + compare.differences(h, _PATIENCE):
            raise LabError("; ".join(wrong))
        wal = float(h.primary.value("SELECT pg_current_wal_lsn() - %s::pg_lsn", start))
        cores = vault_cpu_seconds(keeper) / took
        print(f"At {wal / took / 1e6:.0f} MB/s of WAL, the vault took {cores:.2f} cores.")
        for name, mirror in zip(("The keeper's", "Its sibling's"), h.mirrors):
            lags = statistics.quantiles(record.lags(mirror.name), n=100, method="inclusive")
            print(f"{name} lag: p50 {lags[49]:.3f} s, p99 {lags[98]:.2f} s. The target is 3 s.", flush=True)


def main() -> int:
    parts = {
        "size": measure_size,
        "restore": measure_restore,
        "catalogue": measure_catalogue,
        "lag": measure_lag,
    }
    parser = argparse.ArgumentParser(prog="scripts/bench-past", description=__doc__)
    parser.add_argument("--dir", required=True, help="for the labs, one at a time")
    parser.add_argument("--parts", nargs="+", choices=parts, default=list(parts))
    parser.add_argument("--megabytes", type=int, default=2000, help="of the database at first, and of WAL")
    parser.add_argument("--old-tables", type=int, default=0, help="of that size too, which no WAL changes")
    parser.add_argument("--increments", type=int, default=1, help="incremental backups, and snapshots")
    parser.add_argument("--levels", type=int, nargs="+", default=[3, 9], help="of zstd, for pgBackRest")
    parser.add_argument("--replay-megabytes", type=int, default=600, help="of WAL after the increment")
    parser.add_argument("--runs", type=int, default=3, help="of each restore")
    parser.add_argument("--seconds", type=int, default=60, help="at peak, for the lag")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    for part in args.parts:
        parts[part](args)
    return 0


if __name__ == "__main__":
    arguments.run(main)
