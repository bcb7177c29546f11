"""scripts/bench-history: packing, the mirror's lag meanwhile, and queries beside plain rows."""

import argparse
import os
import resource
import shutil
import statistics
import time
from datetime import date, timedelta

import psycopg

from lab import arguments
from lab.bench_past import plant, take_snapshot
from lab.historian import Historian
from lab.installation import Lab
from lab.load import Load
from lab.node import Json
from lab.sql import Row
from lab.waiting import LabError, wait_for

_DAY = 60
_PATIENCE = 3600

_YEAR = """
    INSERT INTO year
    SELECT tag, ts, round((sin(tag + extract(epoch FROM ts) / 9e3) * 50 + random())::numeric, 2), 192
    FROM generate_series(%(from)s::timestamptz, %(to)s::timestamptz - interval '1 s', '10 min') ts,
      generate_series(1, %(tags)s) tag ORDER BY ts, tag"""
_SEVEN_YEARS = """
    CREATE TABLE seven (tag int, ts timestamptz NOT NULL);
    INSERT INTO seven
    SELECT tag, current_date - day FROM generate_series(1, 2557) day, generate_series(1, 9) tag;
    CREATE INDEX ON seven (tag, ts); ANALYZE seven"""
_TREND = "SELECT ts::date, count(*), max(value) FROM year WHERE tag = {tag} GROUP BY 1 ORDER BY 1"
_QUERIES = {
    "One tag's year, by day": _TREND,
    "The same, by a join on its name": _TREND.replace(
        "WHERE tag = {tag}", "JOIN tags ON id = tag AND name = 'T{tag}'"
    ),
    "All rows, by tag": "SELECT tag, count(*), max(value) FROM year GROUP BY 1 ORDER BY 1",
    "One day of seven years": "SELECT count(*) FROM seven WHERE tag = 1 AND ts = current_date - 1000 - {tag}",
}


def pack(lab: Lab) -> float:
    """From nothing, on two cores. Returns the seconds of CPU."""
    (mirror,) = lab.historian.mirrors
    shutil.rmtree(mirror.data_dir / "history", ignore_errors=True)
    (mirror.data_dir / "history.heads").unlink(missing_ok=True)
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    config = f"--config={mirror.home / mirror.config_file.name}"
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    lab.site.run(["taskset", "-c", cores, lab.site.program("pgdiode"), "history", "pack", config])
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def store(lab: Lab, until: float, history: Json) -> None:
    """The mirror is not reloaded, so only the command packs."""
    (mirror,) = lab.historian.mirrors
    lab.start()
    lab.wait_until_ready(_PATIENCE)
    take_snapshot(lab.historian)
    mirror.wait_until(lambda status: (status["past"]["until_ms"] or 0) > until * 1000, "store it", _PATIENCE)
    mirror.configure({"history": {"database": "postgres", **history}})
    lab.site.hand_over(mirror.config_file)


def bytes_of(h: Historian, table: str) -> int:
    return sum(file.stat().st_size for file in (h.mirrors[0].data_dir / "history" / table).iterdir())


def measure_packing(args: argparse.Namespace) -> None:
    """Each packing is followed by as long a rest, under one steady load."""
    with plant(args, mirrors=1) as lab:
        h = lab.historian
        Load(h, fill_mb=args.megabytes, writers=4, seed=args.seed).wait()
        h.primary.sql("VACUUM readings")
        rows, last = h.primary.sql("SELECT count(*), extract(epoch FROM max(ts)) FROM readings")[0]
        table = {"time": "ts", "keys": "tag", "plant_keeps_days": 5}
        store(lab, (last // _DAY + 1) * _DAY, {"day_seconds": _DAY, "tables.readings": table})
        runs = []
        with Load(h, watch=h.mirrors, table="live", wal_mb_s=1, seed=args.seed) as load:
            for _ in range(args.runs):
                began = time.monotonic()
                cpu = pack(lab)
                took = time.monotonic() - began
                time.sleep(took)
                runs.append((began, took, cpu))
            record = load.finish()

        def p99(start: float, seconds: float) -> float:
            lags = record.between(start, start + seconds).lags(h.mirrors[0].name)
            return statistics.quantiles(lags, n=100)[-1] * 1000

        for began, took, cpu in runs:
            print(
                f"{rows} readings in {took:.1f} s, or {rows / took:,.0f} a second, and {cpu:.1f} s of CPU."
                f" The p99 lag was {p99(began, took):.0f} ms, and {p99(began + took, took):.0f} ms at rest."
            )
        print(f"Each takes {bytes_of(h, 'readings') / rows:.2f} bytes.")


def write_a_year(h: Historian, tags: int) -> None:
    h.primary.sql(
        f"""CREATE TABLE tags AS SELECT id, 'T' || id AS name FROM generate_series(1, {tags}) id;
            CREATE TABLE year (tag int, ts timestamptz NOT NULL, value float8, quality int2)
              PARTITION BY RANGE (ts)"""
    )
    edges = [date.today() - timedelta(days=365 * month // 12) for month in range(12, -1, -1)]
    for month, (first, end) in enumerate(zip(edges, edges[1:])):
        h.primary.sql(
            f"CREATE TABLE month_{month} PARTITION OF year FOR VALUES FROM ('{first}') TO ('{end}')"
        )
        with h.primary.connect() as session:
            session.execute(_YEAR, {"from": first, "to": end, "tags": tags})
    for statement in "CREATE INDEX ON year (tag, ts)", "VACUUM (FREEZE, ANALYZE)", _SEVEN_YEARS:
        h.primary.sql(statement)


def forget_all_pages(h: Historian) -> None:
    (mirror,) = h.mirrors
    mirror.stop()
    mirror.start()
    mirror.wait_for_state("live", timeout=_PATIENCE)
    wait_for(mirror.answers, "the mirror to open", _PATIENCE)
    for path in (*mirror.data_dir.glob("db-*/pgdata/base/*/*"), *mirror.data_dir.glob("history/year/*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def timed(session: psycopg.Connection[Row], history: bool, query: str) -> tuple[float, list[Row]]:
    session.execute(f"SET pgdiode.history = {history}")
    began = time.monotonic()
    rows = session.execute(query, prepare=False).fetchall()
    return (time.monotonic() - began) * 1000, rows


def measure_queries(args: argparse.Namespace) -> None:
    """The plant keeps all its rows, so the same query without history reads plain, indexed rows."""
    with plant(args, mirrors=1) as lab:
        h = lab.historian
        (mirror,) = h.mirrors
        write_a_year(h, args.tags)
        table = {"time": "ts", "keys": "tag", "plant_keeps_days": 30}
        store(lab, time.time(), {"tables.year": table, "tables.seven": table})
        pack(lab)
        forget_all_pages(h)
        print(f"{args.tags * 52560} rows in {bytes_of(h, 'year') / 1e6:.0f} MB. Milliseconds:")

        def compare(name: str, query: str, workers: int, cold: bool) -> None:
            took: dict[bool, list[str]] = {False: [], True: []}
            for run in range(args.runs):
                answers = []
                for history in False, True:
                    if cold:
                        forget_all_pages(h)
                    with mirror.connect() as session:
                        session.execute(f"SET max_parallel_workers_per_gather = {workers}")
                        for _ in range(1 if cold else 2):
                            last, rows = timed(session, history, query.format(tag=1 + run * 37 % args.tags))
                    took[history].append(f"{last:.1f}")
                    answers.append(rows)
                if answers[0] != answers[1]:
                    raise LabError(f"the answers differ: {query}")
            print(f"{name:45} plain {', '.join(took[False]):26} history {', '.join(took[True])}", flush=True)

        for name, query in _QUERIES.items():
            compare(name, query, workers=0, cold=False)
        compare("All rows, with two workers", _QUERIES["All rows, by tag"], workers=2, cold=False)
        compare("One tag's year, from a cold disk", _TREND, workers=0, cold=True)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-history", description=__doc__)
    parser.add_argument("what", choices=["packing", "queries"])
    parser.add_argument("--dir", required=True, help="for the lab")
    parser.add_argument("--megabytes", type=int, default=2000, help="of the database that is packed")
    parser.add_argument("--tags", type=int, default=1000, help="of the year that is queried")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    {"packing": measure_packing, "queries": measure_queries}[args.what](args)
    return 0


if __name__ == "__main__":
    arguments.run(main)
