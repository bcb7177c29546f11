"""scripts/bench-moments: routed sessions, and moments of the past through a hub."""

import argparse
import contextlib
import resource
import shutil
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import psutil
from psycopg.conninfo import make_conninfo

from lab import arguments, bench_restore
from lab.backrest import tree_bytes
from lab.bench_past import PEAK_MB_S, add_old_tables, take_snapshot, write_wal
from lab.daemon import Daemon
from lab.installation import Lab
from lab.load import Load
from lab.options import Options
from lab.waiting import LabError, wait_for

_PATIENCE = 3600
_COMMITS = "SELECT count(*) FROM readings_commits"


@contextlib.contextmanager
def plant(args: argparse.Namespace, mirror: dict[str, Any], **hub: Any) -> Iterator[Lab]:
    """Only the primary runs yet."""
    options = Options(
        receivers=1,
        mirrors=1,
        hubs=1,
        buffers_mb=512,
        spool_mb=args.spool_mb,
        seed=args.seed,
        primary_settings={"max_wal_size": f"{args.max_wal_mb}MB", "checkpoint_timeout": "30min"},
        config={"sender": {"copy.max_mb_per_s": 300}, "mirror": mirror, "hub": hub},
    )
    lab = Lab.create(Path(args.dir, "lab"), options)
    try:
        yield lab
    finally:
        lab.down()
        shutil.rmtree(lab.directory)


def start(lab: Lab) -> None:
    lab.start()
    lab.wait_until_ready(_PATIENCE)


def timed(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def spread(values: list[float], unit: str) -> str:
    load = psutil.getloadavg()[0]
    return f"{', '.join(f'{value:.3g}' for value in values)} {unit}, at a load average of {load:.0f}"


def measure_routes(args: argparse.Namespace) -> None:
    with plant(args, {}) as lab:
        h = lab.historian
        h.primary.sql(
            "CREATE TABLE readings AS SELECT n AS id, now() AS ts, random() AS value "
            "FROM generate_series(1, 3000000) n; ALTER TABLE readings ADD PRIMARY KEY (id)"
        )
        h.primary.sql("VACUUM ANALYZE readings")
        start(lab)
        ways = (h.mirrors[0].dsn, make_conninfo(lab.hubs[0].dsn, dbname=h.name))

        def point_query() -> float:
            """The two take turns, query by query."""
            with h.mirrors[0].connect() as direct, lab.hubs[0].session(dbname=h.name) as routed:
                times: tuple[list[float], ...] = ([], [])
                for key in range(1, 3001):
                    for session, own in zip((direct, routed), times):
                        began = time.perf_counter()
                        found = session.execute("SELECT id FROM readings WHERE id = %s", [key]).fetchall()
                        own.append(time.perf_counter() - began)
                        if found != [(key,)]:
                            raise LabError(f"a wrong answer for {key}: {found}")
            return 1000 * (statistics.median(times[1]) - statistics.median(times[0]))

        def copy(dsn: str) -> float:
            psql = [str(h.primary.bin_dir / "psql"), dsn, "-Xc", r"\copy readings TO /dev/null"]
            began = time.perf_counter()
            if (said := subprocess.check_output(psql, text=True)) != "COPY 3000000\n":
                raise LabError(said)
            return time.perf_counter() - began

        more = [point_query() for _ in range(args.runs)]
        print(f"A routed query beyond a direct one: {spread(more, 'ms')}. The target is 0.3.")
        speeds = sorted(100 * copy(ways[0]) / copy(ways[1]) for _ in range(3 * args.runs))
        print(f"A routed COPY: {spread(speeds, '% of the direct speed')}. The target is 90.", flush=True)


def memory_mb(node: Daemon) -> float:
    """Its processes' shares of all pages, and their page tables."""
    total = 0
    for process in node.processes():
        with contextlib.suppress(OSError):
            for file, key in (("smaps_rollup", "\nPss:"), ("status", "\nVmPTE:")):
                total += int(Path(f"/proc/{process.pid}/{file}").read_text().partition(key)[2].split()[0])
    return total / 1024


def measure_sessions(args: argparse.Namespace) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    room = {"postgres.max_connections": args.sessions + 20}
    with plant(args, room, **room) as lab, contextlib.ExitStack() as stack:
        h, (hub,) = lab.historian, lab.hubs
        h.primary.sql("CREATE TABLE tags AS SELECT 7 AS id")
        start(lab)
        before = [memory_mb(node) for node in (hub, h.mirrors[0])]
        with ThreadPoolExecutor(4) as pool:
            opened = pool.map(lambda _: hub.session(dbname=h.name), range(args.sessions))
            sessions = [stack.enter_context(contextlib.closing(session)) for session in opened]
        # psycopg's own wait cannot watch so many sockets.
        if any(session.pgconn.exec_(b"TABLE tags").get_value(0, 0) != b"7" for session in sessions):
            raise LabError("a wrong answer")
        on_hub, on_mirror = (memory_mb(node) - was for node, was in zip((hub, h.mirrors[0]), before))
        print(
            f"{len(sessions)} routed sessions take {on_hub:.0f} MB on the hub, {on_mirror:.0f} on the mirror."
        )


def wait_until_kept(lab: Lab) -> None:
    end = time.time() * 1000
    lab.historian.mirrors[0].wait_until(lambda s: (s["past"]["until_ms"] or 0) > end, "keep all", _PATIENCE)


def time_answers(lab: Lab, moment: datetime, runs: int, ask: Callable[[Any], object]) -> list[list[float]]:
    """The seconds of each first session, and of each next one. A microsecond more gives a new server."""

    def session(run: int) -> None:
        name = f"{lab.historian.name}@{moment + timedelta(microseconds=run)}"
        with lab.hubs[0].session(dbname=name, connect_timeout=_PATIENCE) as past:
            if not ask(past):
                raise LabError(f"a wrong answer from {name}")

    times = [[timed(lambda: session(run)) for _ in ("first", "next")] for run in range(runs)]
    return [list(column) for column in zip(*times)]


def measure_first_answer(args: argparse.Namespace) -> None:
    on_request = {"past.snapshot_minutes": 600, "past.snapshot_wal_gb": 1000}
    with plant(args, {"past.keep_days": 35, "past.servers": 1, **on_request}) as lab:
        h = lab.historian
        Load(h, fill_mb=args.megabytes, writers=4, seed=args.seed).wait()
        add_old_tables(h, args.old_tables)
        start(lab)
        h.mirrors[0].wait_until(lambda status: status["past"]["signed_copy_lsn"], "store the copy", _PATIENCE)
        h.primary.sql("CHECKPOINT")
        take_snapshot(h)
        write_wal(h, args.replay_megabytes, args.seed + 1)
        moment = bench_restore.record(h, "")
        wait_until_kept(lab)
        since = h.mirrors[0].status()["past"]["snapshot_lsn"]
        sizes = "SELECT pg_database_size(current_database()) / 1e6, (pg_current_wal_lsn() - %s::pg_lsn) / 1e6"
        print(
            "A database of {:.0f} MB, and {:.0f} MB of WAL to replay.".format(*h.primary.sql(sizes, since)[0])
        )
        query, answer = next(iter(moment.answers.items()))
        first, later = time_answers(
            lab, moment.time, args.runs, lambda s: s.execute(query).fetchall() == answer
        )
        print(f"The first answer: {spread(first, 's')}. The target is 4.")
        print(f"The next session's: {spread(later, 's')}. The target is 0.2.", flush=True)


def snapshots(lab: Lab) -> list[tuple[int, int]]:
    """Where each becomes usable, and where it starts."""
    names = (file.name for file in lab.historian.mirrors[0].data_dir.glob("vault/*/snapshots/*"))
    return sorted((int(name[:16], 16), int(name[17:33], 16)) for name in names if not name.endswith(".part"))


def measure_worst_moment(args: argparse.Namespace) -> None:
    """At peak, until the vault has taken two snapshots. The worst moment is just before the second."""
    with plant(args, {"past.keep_days": 35, "past.servers": 1}) as lab:
        h, keeper = lab.historian, lab.historian.mirrors[0]
        start(lab)
        wait_until_kept(lab)
        samples = []
        with Load(
            h, wal_mb_s=PEAK_MB_S, writers=4, seed=args.seed, retain_seconds=args.retain_seconds
        ) as load:
            wait_for(lambda: bool(load.progress()["wal_mb_s"]), "the load to get going")
            while len(snapshots(lab)) < 3:
                samples += h.primary.sql(
                    f"SELECT clock_timestamp(), pg_current_wal_lsn() - '0/0', ({_COMMITS})"
                )
                time.sleep(0.5)
            load.finish()
        wait_until_kept(lab)
        (_, redo), (usable, _) = snapshots(lab)[1:3]
        at = max(index for index, sample in enumerate(samples[:-1]) if sample[1] < usable) - 1
        (moment, position, least), (_, _, most) = samples[at : at + 2]
        rate = (samples[-1][1] - samples[0][1]) / (samples[-1][0] - samples[0][0]).seconds / 10**6
        print(
            f"At {rate:.0f} MB/s, the worst moment has {(position - redo) / 10**6:.0f} MB of WAL to replay."
        )
        first, _ = time_answers(
            lab, moment, args.runs, lambda s: least <= s.execute(_COMMITS).fetchone()[0] <= most
        )
        print(f"Its first answer: {spread(first, 's')}. The target is 30.")
        print(f"The vault holds {tree_bytes(keeper.data_dir / 'vault') / 1e6:.0f} MB.", flush=True)


def measure_snapshots(args: argparse.Namespace) -> None:
    """A snapshot has the new pages, which any schedule stores once, and the pages that keep changing."""
    on_request = {"past.snapshot_minutes": 600, "past.snapshot_wal_gb": 1000}
    with plant(args, {"past.keep_days": 35, **on_request}) as lab:
        h, vault = lab.historian, lab.historian.mirrors[0].data_dir / "vault"
        start(lab)
        wait_until_kept(lab)

        def sizes() -> tuple[float, ...]:
            wal = sum(map(tree_bytes, vault.glob("*/wal")))
            written = float(h.primary.value("SELECT pg_current_wal_lsn() - '0/0'"))
            return written / 1e6, wal / 1e6, (tree_bytes(vault) - wal) / 1e6

        for turn, megabytes in enumerate((500, 500, 2000, 500)):
            before = sizes()
            write_wal(h, megabytes, args.seed + turn)
            h.primary.sql("CHECKPOINT")
            take_snapshot(h)
            grown = (now - was for now, was in zip(sizes(), before))
            print("{:.0f} MB of WAL took {:.0f} MB, and its snapshot {:.0f}.".format(*grown), flush=True)


def measure_lag(args: argparse.Namespace) -> None:
    """Quiet spells take turns with those in which four people keep opening new moments and scanning them."""
    with plant(args, {"past.keep_days": 35}) as lab:
        h, keeper = lab.historian, lab.historian.mirrors[0]
        start(lab)
        wait_until_kept(lab)
        write_wal(h, args.replay_megabytes, args.seed + 1)
        moment = bench_restore.record(h, "")
        wait_until_kept(lab)
        scan, answer = list(moment.answers.items())[-1]

        def browse(number: int, enough: threading.Event) -> int:
            for opened in range(1000):
                when = moment.time + timedelta(microseconds=number + 4 * args.runs * opened)
                with lab.hubs[0].session(dbname=f"{h.name}@{when}", connect_timeout=_PATIENCE) as past:
                    if past.execute(scan).fetchall() != answer:
                        raise LabError("a wrong answer")
                if enough.is_set():
                    break
            return opened + 1

        spells = []
        options = {"wal_mb_s": args.lag_mb_s, "seed": args.seed, "retain_seconds": args.retain_seconds}
        with Load(h, [keeper], table="more", **options) as load, ThreadPoolExecutor(4) as pool:
            for run in range(args.runs):
                for people in (0, 4):
                    began, enough = time.monotonic(), threading.Event()
                    opened = [pool.submit(browse, 4 * run + each, enough) for each in range(people)]
                    time.sleep(args.seconds)
                    enough.set()
                    spells.append((sum(each.result() for each in opened), began, time.monotonic()))
            record = load.finish()
        if wrong := record.wrong + record.unseen():
            raise LabError("; ".join(wrong))
        for moments, began, end in spells:
            lags = statistics.quantiles(
                record.between(began, end).lags(keeper.name), n=100, method="inclusive"
            )
            print(f"Beside {moments} new moments: p50 and p99 of {spread([lags[49], lags[98]], 's')}.")


def main() -> int:
    parts = {
        "routes": measure_routes,
        "sessions": measure_sessions,
        "first": measure_first_answer,
        "worst": measure_worst_moment,
        "snapshots": measure_snapshots,
        "lag": measure_lag,
    }
    parser = argparse.ArgumentParser(prog="scripts/bench-moments", description=__doc__)
    parser.add_argument("--dir", required=True, help="for the labs, one at a time")
    parser.add_argument("--parts", nargs="+", choices=parts, default=list(parts))
    parser.add_argument("--sessions", type=int, default=2000, help="which take about 3.5 MB each")
    parser.add_argument("--megabytes", type=int, default=2500, help="of the database at first")
    parser.add_argument("--old-tables", type=int, default=0, help="of that size too, which no WAL changes")
    parser.add_argument("--replay-megabytes", type=int, default=600, help="of WAL after the snapshot")
    parser.add_argument("--max-wal-mb", type=int, default=2048, help="the plant's max_wal_size")
    parser.add_argument("--spool-mb", type=int, default=1024)
    parser.add_argument("--retain-seconds", type=int, default=20, help="as for pgdiode-load, to save room")
    parser.add_argument("--lag-mb-s", type=float, default=PEAK_MB_S, help="of WAL, while lag is measured")
    parser.add_argument("--seconds", type=int, default=15, help="of each spell, for the lag")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    for part in args.parts:
        parts[part](args)
    return 0


if __name__ == "__main__":
    arguments.run(main)
