"""scripts/demo: plants under load, lossy one-way links, and mirrors and a hub to query."""

import argparse
import contextlib
import shlex
import subprocess
import time
from pathlib import Path

import psutil
from psycopg.conninfo import make_conninfo

from lab import arguments, build, fleet
from lab.historian import Historian
from lab.installation import Lab
from lab.load import Load
from lab.waiting import wait_for

_QUERY = "SELECT ts, now() - ts AS age, value FROM readings WHERE tag = {} ORDER BY ts DESC LIMIT 5"
_BUSIEST = "SELECT mode() WITHIN GROUP (ORDER BY tag) FROM (SELECT tag FROM readings LIMIT 10000) AS sample"
_ACROSS = (
    "SELECT historian, count(*) AS readings, max(ts) AS newest FROM readings"
    " WHERE ts > now() - interval '10 s' GROUP BY 1 ORDER BY 1"
)
_TAGS = """
CREATE TABLE tags AS
  SELECT id, format('BAY%s.%s', id / 4, (ARRAY['MW', 'MVAR', 'KV', 'AMPS'])[id % 4 + 1]) AS name
  FROM generate_series(1, 20000) id;
ALTER TABLE tags ADD PRIMARY KEY (id)"""
_JOIN = (
    "SELECT r.historian, count(*) AS readings, round(max(value)) AS peak FROM readings r"
    " JOIN tags t ON (t.historian, t.id) = (r.historian, r.tag)"
    " WHERE name LIKE '%.MW' AND ts > now() - interval '10 s' GROUP BY 1 ORDER BY 1"
)
_THEN = "SELECT now(), count(*) AS readings, max(ts) FROM readings WHERE ts > now() - interval '10 s'"


def show_query(lab: Lab, heading: str, dsn: str, query: str, rows: int) -> None:
    def answer() -> str:
        """Empty until the hub has followed every plant's new table, and the vault has the moment."""
        psql = [str(Path(lab.options.pg_bin, "psql")), "-X", dsn, "-c", query]
        table = subprocess.run(psql, capture_output=True, text=True).stdout
        return table if f"({rows} row" in table else ""

    print(f'{heading}:\n\n  psql "{dsn}" \\\n    -c "{query}"\n', flush=True)
    print(wait_for(answer, "the hub's answer", 180, interval=0.3), end="")


def ask_the_hub(lab: Lab) -> None:
    dsn, everybody, last = lab.hubs[0].dsn, len(lab.historians), lab.historians[-1]
    show_query(lab, "The hub answers for all historians at once", dsn, _ACROSS, everybody)
    show_query(lab, "Each plant's mirror joins its own tags", dsn, _JOIN, everybody)
    last.mirrors[0].wait_until(lambda status: status["past"]["until_ms"], "have a snapshot", 180)
    moment = last.primary.value("SELECT clock_timestamp()::timestamptz(3)::text")
    then = make_conninfo(dsn, dbname=f"{last.name}@{moment}")
    show_query(lab, f"{last.name} has a vault, so any moment of its past is a database too", then, _THEN, 1)


def introduce(lab: Lab, page: str) -> None:
    historian = lab.historian
    query = _QUERY.format(wait_for(lambda: int(historian.primary.value(_BUSIEST) or 0), "the first readings"))
    print("\nThe mirrors are up. In another terminal, try:\n")
    print(f"  psql {shlex.quote(historian.replicas[0].dsn)} \\\n    -c {shlex.quote(query)}\n")
    if lab.hubs:
        ask_the_hub(lab)
    if historian.mirrors:
        proxy = historian.proxy.pid
        print(f"The fleet page is at {page}")
        print(f"Cut h1's fibre with `kill -USR1 {proxy}`, and mend it with `kill -USR2 {proxy}`.")
    print(f"Logs are in {lab.site.nodes}. Ctrl-C ends the demo.")
    print("Lag is the longest time in the last second from a commit on h1's plant to its rows on a mirror.")


def show(historian: Historian, load: Load, heading: bool) -> None:
    if heading:
        names = "".join(f"{mirror.name:>24}" for mirror in historian.replicas)
        print(f"\n{'readings/s':>10}{'WAL MB/s':>10}{'lost packets':>14}{'bursts':>8}{names}")
    progress = load.progress()
    link = historian.proxy.stats() if historian.proxy.running else {}
    line = f"{progress['rows_per_second']:10,.0f}{progress['wal_mb_s']:10.1f}"
    line += f"{sum(link.get('drops', {}).values()):14,}{link.get('bursts', 0):8}"
    states = {mirror.name: mirror.status(timeout=0.2).get("state", "silent") for mirror in historian.mirrors}
    for mirror, lag in zip(historian.replicas, progress["worst_lag_s"]):
        line += f"{states.get(mirror.name, ''):>14}{lag * 1000:7.0f} ms"
    print(line, flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/demo", description="Shows pgdiode at work.")
    parser.add_argument("--dir", help="keep the lab there (a temporary directory, removed afterwards)")
    parser.add_argument("--seconds", type=arguments.at_least(1), default=3600, help="how long to run (3600)")
    parser.add_argument(
        "--wal-mb-s",
        type=float,
        default=min(10, len(psutil.Process().cpu_affinity())),
        help="the first plant's WAL rate (%(default)s here; a plant's peak is 50). The others have a tenth",
    )
    parser.add_argument("--historians", type=arguments.at_least(1), default=3, metavar="N", help="plants (3)")
    arguments.add_lab_options(parser)
    # Modest limits, since a demo may be left running on a small disk.
    parser.set_defaults(hubs=1, spool_mb=1024, primary_setting=[("max_wal_size", "1GB")])
    args = parser.parse_args()
    if args.baseline or not args.mirrors:
        args.hubs = 0
    if args.hubs:
        vault = {"keep_days": 1, "max_gb": 4, "server_memory_mb": 256}
        args.set = [
            (f"h{args.historians}-mirror-1.past.{key}", value) for key, value in vault.items()
        ] + args.set

    build.program("pgdiode-load")
    print("Starting plants, diodes, receivers, mirrors and a hub.", flush=True)
    with arguments.lab_directory(args.dir) as directory, Lab.up(
        directory, arguments.lab_options(args)
    ) as lab, contextlib.ExitStack() as stack:
        page = stack.enter_context(fleet.serve(lab.fleet_file))[0] if lab.historian.mirrors else ""
        historian = lab.historian
        rate = args.wal_mb_s
        for each in lab.historians:
            each.primary.sql(_TAGS)
        for other in lab.historians[1:]:
            stack.enter_context(
                Load(other, wal_mb_s=rate / 10, seed=args.seed + int(other.name[1:]), retain_seconds=60)
            )
        with Load(historian, historian.replicas, wal_mb_s=rate, seed=args.seed, retain_seconds=60) as load:
            wait_for(lambda: bool(load.progress()["wal_mb_s"]), "the load to get going")
            introduce(lab, page)
            for second in range(args.seconds):
                time.sleep(1 - time.monotonic() % 1)
                show(historian, load, heading=second % 20 == 0)
            record = load.finish()
    for problem in record.wrong:
        print(f"WRONG: {problem}")
    if load.process.returncode == 0:
        print(f"\nAll {len(record.returned):,} commits reached every mirror, in order.")
    else:
        print("\nNot every commit reached every mirror.")
    return load.process.returncode


if __name__ == "__main__":
    arguments.run(main)
