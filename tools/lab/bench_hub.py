"""scripts/bench-hub: times a hub beside postgres_fdw, and compares their answers."""

import argparse
import contextlib
import math
import random
import resource
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from psycopg import sql

from lab import arguments
from lab.daemon import end
from lab.historian import Historian
from lab.hub import Hub, login_of
from lab.installation import Lab
from lab.node import Json
from lab.options import Options
from lab.sql import Row
from lab.waiting import LabError, wait_for

Session = psycopg.Connection[Row]

_COLUMNS = "tag int, ts timestamptz, value float8"
# Each makes its mirror wait once for a query, without using a processor.
_WAITING_VIEWS = {"slow": ("readings WHERE tag = 1 AND", 0.05), "paced": ("latest WHERE", 0.5)}
_PLANT = f"""
CREATE TABLE readings ({_COLUMNS});
INSERT INTO readings SELECT t, now() - s * interval '1 min', random() * 100
  FROM generate_series(0, 99) s, generate_series(0, 999) t;
CREATE INDEX ON readings (tag, ts);
CREATE TABLE latest AS TABLE readings LIMIT 1;
ANALYZE;
"""
_ASSETS = """
CREATE TABLE assets AS SELECT 'h' || h AS historian, tag, tag < 10 AS transformer, tag % 3 AS maker
  FROM generate_series(1, 200) h, generate_series(0, 99) tag;
CREATE INDEX ON assets (transformer);
"""
_STOCK = "CREATE EXTENSION postgres_fdw; CREATE SCHEMA stock; GRANT USAGE ON SCHEMA stock TO PUBLIC"

# The wrapper's tables are in the schema public, and the views over postgres_fdw's are in stock.
_SCHEMAS = ("public", "stock")
_POINT = "SELECT ts, value FROM {}.readings WHERE historian = 'h1' AND tag = 5 ORDER BY ts DESC LIMIT 1"
_TOP = "SELECT value FROM {}.slow ORDER BY value DESC LIMIT 20"
_COUNT = "SELECT count(*) FROM {}.readings WHERE tag = 1"
_JOIN = (
    "SELECT maker, avg(value)::float4 FROM {}.readings JOIN assets USING (historian, tag) WHERE transformer"
)
_QUERIES = {
    "Point look-up": _POINT,
    "Top 20, each mirror waits 50 ms": _TOP,
    "Aggregate, likewise": "SELECT count(*), avg(value)::float4, stddev(value)::float4 FROM {}.slow",
    "Join with assets": f"{_JOIN} GROUP BY 1 ORDER BY 1",
    "Join, tags listed": f"{_JOIN} AND tag IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9) GROUP BY 1 ORDER BY 1",
}


def prepare(historian: Historian) -> None:
    historian.primary.sql(_PLANT)
    for name, (source, seconds) in _WAITING_VIEWS.items():
        historian.primary.sql(
            f"CREATE VIEW {name} AS SELECT * FROM {source} (SELECT pg_sleep({seconds}) IS NOT NULL)"
        )


def options_sql(options: dict[str, str]) -> sql.Composable:
    pairs = (sql.SQL("{} {}").format(sql.Identifier(name), value) for name, value in options.items())
    return sql.SQL("OPTIONS ({})").format(sql.SQL(", ").join(pairs))


def add_to_postgres_fdw(hub: Hub, fleet: dict[str, Historian]) -> None:
    """With its best settings: asynchronous scans, parallel commits and large fetches."""
    tables = ("readings", *_WAITING_VIEWS)
    with hub.admin.connect() as admin:
        for name, historian in fleet.items():
            host, port = historian.mirrors[0].address(2).split(":")
            server = dict(
                host=host,
                port=port,
                dbname="postgres",
                async_capable="on",
                parallel_commit="on",
                fetch_size="10000",
            )
            admin.execute(
                sql.SQL(f"CREATE SERVER IF NOT EXISTS s{name} FOREIGN DATA WRAPPER postgres_fdw ")
                + options_sql(server)
            )
            admin.execute(
                sql.SQL(f"CREATE USER MAPPING IF NOT EXISTS FOR PUBLIC SERVER s{name} ")
                + options_sql(login_of(historian.mirrors[0]))
            )
            for table in tables:
                admin.execute(
                    f"CREATE FOREIGN TABLE IF NOT EXISTS stock.{table}_{name} ({_COLUMNS})"
                    f" SERVER s{name} OPTIONS (schema_name 'public', table_name '{table}')"
                )
        for table in tables:
            union = " UNION ALL ".join(
                f"SELECT '{name}' AS historian, * FROM stock.{table}_{name}" for name in fleet
            )
            admin.execute(
                f"CREATE OR REPLACE VIEW stock.{table} AS {union}; GRANT SELECT ON stock.{table} TO PUBLIC"
            )


def timed(session: Session, query: str) -> tuple[float, list[Row]]:
    began = time.perf_counter()
    rows = session.execute(query).fetchall()
    return 1000 * (time.perf_counter() - began), rows


def timed_reload(hub: Hub, settings: Json) -> float:
    hub.configure(settings)
    began = time.perf_counter()
    hub.run("reload")
    return 1000 * (time.perf_counter() - began)


def report(title: str, *columns: list[float]) -> None:
    cells = (f"{statistics.median(times):.1f} ({max(times):.1f})" if times else "-" for times in columns)
    print(f"{title:36}" + "".join(f"{cell:>22}" for cell in cells), flush=True)


def compare_speed(hub: Hub, lab: Lab, size: int, runs: int) -> None:
    print(f"\n{f'{size} historians: median (worst) ms':36}{'one mirror':>22}{'hub':>22}{'postgres_fdw':>22}")
    with hub.session() as ours, hub.session() as stock, lab.historian.mirrors[0].connect() as mirror:
        mirror.prepare_threshold = None
        for title, query in _QUERIES.items():
            times: list[list[float]] = [[], [], []]
            for run in range(runs + 1):
                if "JOIN" not in query:
                    times[0].append(timed(mirror, query.format("public").replace("historian", "'h1'"))[0])
                took, answer = timed(ours, query.format("public"))
                times[1].append(took)
                # postgres_fdw pulls every row for this join, and stops early if it takes seconds.
                if (title == "Join with assets" and size > 20) or (run > 3 and sum(times[2]) > 5000):
                    continue
                took, stock_answer = timed(stock, query.format("stock"))
                times[2].append(took)
                if answer != stock_answer:
                    raise LabError(f"{title}: the hub answers {answer}, and postgres_fdw {stock_answer}")
            report(title, *(each[1:] for each in times))

    first: dict[str, list[float]] = {schema: [] for schema in _SCHEMAS}
    for schema in _SCHEMAS * 5:
        with hub.session() as session:
            first[schema].append(timed(session, _COUNT.format(schema))[0])
    report("A session's first query", [], *first.values())


def count_cancellations(hub: Hub, lab: Lab, queries: int) -> None:
    done = threading.Event()

    def prune(historian: Historian) -> None:
        while not done.wait(random.uniform(2, 8)):
            historian.primary.sql("UPDATE latest SET value = value + 1")
            historian.primary.sql("VACUUM (TRUNCATE false) latest")

    def failures(schema: str) -> int:
        failed = 0
        with hub.session() as session:
            for _ in range(queries):
                try:
                    if timed(session, f"SELECT count(*) FROM {schema}.paced")[1] != [(len(lab.historians),)]:
                        raise LabError(f"an answer from {schema}.paced was short")
                except psycopg.Error:
                    failed += 1
        return failed

    with ThreadPoolExecutor(len(lab.historians) + len(_SCHEMAS)) as pool:
        pruning = pool.map(prune, lab.historians)
        try:
            ours, stock = pool.map(failures, _SCHEMAS)
        finally:
            done.set()
        list(pruning)
    print(
        f"Of {queries} queries of 0.5 s while all plants vacuum, {ours} failed, and {stock} of postgres_fdw's"
    )


def serve_crowd(hub: Hub, lab: Lab, people: int, seconds: float) -> None:
    """Everybody has a session and has looked at one historian. One in 20 asks all of them about every 5 s."""
    alice = hub.config()["person"][0]
    crowd = [{**alice, "name": f"person{number}"} for number in range(people)]
    report(f"A reload that adds {people} people", [], [timed_reload(hub, {"person": [alice, *crowd]})])

    def arrive(number: int) -> Session:
        session = hub.session(f"person{number}")
        session.execute(_POINT.format("public").replace("h1", random.choice(lab.historians).name))
        return session

    def ask(session: Session) -> list[float]:
        times = []
        while time.monotonic() < deadline:
            time.sleep(random.uniform(0, 10))
            try:
                times.append(timed(session, _TOP.format("public"))[0])
            except psycopg.Error:
                times.append(math.inf)
        return times

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(4) as door, ThreadPoolExecutor(
        people // 20
    ) as pool:
        sessions = [stack.enter_context(session) for session in door.map(arrive, range(people))]
        rush = pool.map(lambda session: timed(session, _TOP.format("public"))[0], sessions[::20])
        report("Their first fleet queries, at once", [], list(rush))
        deadline = time.monotonic() + seconds
        times = sorted(took for each in pool.map(ask, sessions[::20]) for took in each)
        most = max(
            mirror.value("SELECT count(*) FROM pg_stat_activity")
            for h in lab.historians
            for mirror in h.mirrors
        )
    print(
        f"{people} people: p99 of {len(times)} fleet queries is {times[int(0.99 * len(times))]:.0f} ms,"
        f" {times.count(math.inf)} failed, and the fullest mirror has {most} sessions"
    )


def lose_mirrors(hub: Hub, lab: Lab) -> None:
    times: dict[str, list[float]] = {"frozen": [], "killed": []}
    for fault in times:
        for historian in lab.historians[-3:]:
            for mirror in historian.mirrors:
                mirror.wait_for_state("live")
            with hub.session() as session, contextlib.ExitStack() as stack:
                _, before = timed(session, _COUNT.format("public"))
                used = {row[0] for row in session.execute("SELECT mirror FROM pgdiode.last_query")}
                (mirror,) = (mirror for mirror in historian.mirrors if mirror.address(2) in used)
                if fault == "killed":
                    end(mirror.processes())
                    stack.callback(mirror.wait_for_state, "live")
                    stack.callback(mirror.start)
                else:
                    stack.enter_context(mirror.frozen())
                took, answer = timed(session, _COUNT.format("public"))
                if answer != before:
                    raise LabError(f"with a mirror {fault}, the answer is {answer} in place of {before}")
                times[fault].append(took)
        report(f"A mirror is {fault}", [], times[fault])


def time_supervisor(hub: Hub, lab: Lab) -> None:
    def cpu_seconds() -> float:
        return math.fsum(sum(process.cpu_times()[:4]) for process in hub.processes())

    before = cpu_seconds()
    time.sleep(20)
    print(f"An idle hub takes {(cpu_seconds() - before) / 20:.1%} of a core")
    report("A reload that changes nothing", [], [timed_reload(hub, {}) for _ in range(3)])
    times: dict[str, list[float]] = {"A plant's new table shows": [], "A start": []}
    for run in range(3):
        began = time.perf_counter()
        lab.historian.primary.sql(f"CREATE TABLE new_{run} ()")
        with hub.session() as session:
            wait_for(
                lambda: timed(session, f"SELECT to_regclass('new_{run}')")[1] != [(None,)],
                "the table",
                interval=0.05,
            )
        times["A plant's new table shows"].append(1000 * (time.perf_counter() - began))
        hub.stop()
        began = time.perf_counter()
        hub.start()
        hub.wait_for_state("live")
        times["A start"].append(1000 * (time.perf_counter() - began))
    for title, each in times.items():
        report(title, [], each)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-hub", description=__doc__)
    add = parser.add_argument
    add("--dir", help="the lab's directory (a temporary one)")
    add("--historians", type=arguments.at_least(1), default=14, help="real ones, with two mirrors each (14)")
    add("--aliases", type=arguments.at_least(0), default=200, help="how many they then stand for (200)")
    add("--runs", type=arguments.at_least(3), default=21, help="of each query (21)")
    add("--vacuum-queries", type=arguments.at_least(0), default=120, help="while the plants vacuum (120)")
    add("--people", type=arguments.at_least(0), default=2000, help="who have sessions at once (2000)")
    add("--hub-bin", default=Options.pg_bin, metavar="DIR", help="the hub's PostgreSQL (%(default)s)")
    args = parser.parse_args()

    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    options = Options(
        historians=args.historians,
        shared_link=True,
        receivers=1,
        mirrors=2,
        spool_mb=256,
        buffers_mb=32,
        hubs=1,
        config={"hub": {"postgres.bin_dir": args.hub_bin, "postgres.max_connections": args.people + 100}},
    )
    with arguments.lab_directory(args.dir) as directory, Lab.up(directory, options, prepare) as lab:
        fleet = {historian.name: historian for historian in lab.historians}
        for historian in lab.historians:
            for mirror in historian.mirrors:
                mirror.wait_for_state("live")
        (hub,) = lab.hubs
        (hub.sql_dir / "assets.sql").write_text(_ASSETS)
        hub.reload()
        hub.admin.sql(_STOCK)
        add_to_postgres_fdw(hub, fleet)
        compare_speed(hub, lab, len(fleet), args.runs)
        count_cancellations(hub, lab, args.vacuum_queries)
        if args.people >= 20:
            serve_crowd(hub, lab, args.people, seconds=30)
        lose_mirrors(hub, lab)
        for number in range(args.historians, args.aliases):
            fleet[f"h{number + 1}"] = lab.historians[number % args.historians]
        if args.aliases > args.historians:
            hub.reload({"historian": [hub.entry(name, historian) for name, historian in fleet.items()]})
            add_to_postgres_fdw(hub, fleet)
            compare_speed(hub, lab, len(fleet), args.runs)
        time_supervisor(hub, lab)
    return 0


if __name__ == "__main__":
    arguments.run(main)
