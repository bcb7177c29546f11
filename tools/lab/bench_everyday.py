"""scripts/bench-everyday: times everyday queries on a hub, and checks the answers against the plants.

The floor is the plant's form of a query, sent to all mirrors at once. postgres_fdw gets that form under a
UNION ALL. Each time ends when libpq has the whole result, and is the median of runs that take turns.
"""

import argparse
import contextlib
import re
import select
import shutil
import statistics
import time
from collections.abc import Iterator
from pathlib import Path

import psycopg
from psycopg import pq

from lab import arguments, bench_extracts, everyday, ports
from lab.historian import Historian
from lab.hub import Hub, login_of
from lab.installation import Lab
from lab.options import Options
from lab.primary import READER
from lab.sql import Row
from lab.waiting import LabError

Session = psycopg.Connection[Row]
Work = list[tuple[Session, str]]

_SECONDS_FOR_A_QUERY = 2


def timed(work: Work) -> float:
    """Sends each statement on its connection, and returns the milliseconds until all have answered."""
    start, waiting = time.perf_counter(), {}
    for session, sql in work:
        session.pgconn.send_query(sql.encode())
        waiting[session.pgconn.socket] = session.pgconn
    while waiting:
        for socket in select.select(list(waiting), [], [])[0]:
            connection = waiting[socket]
            connection.consume_input()
            while socket in waiting and not connection.is_busy():
                if (result := connection.get_result()) is None:
                    del waiting[socket]
                elif result.status == pq.ExecStatus.FATAL_ERROR:
                    raise LabError(result.error_message.decode())
    return 1000 * (time.perf_counter() - start)


@contextlib.contextmanager
def postgres_fdw(lab: Lab, fleet: dict[str, Historian]) -> Iterator[Session]:
    """A stock server with each mirror's tables in a schema of the historian's name, and its best settings."""
    data, programs = lab.site.home / "fdw", Path(lab.options.pg_bin)
    with ports.claim() as port, contextlib.ExitStack() as stack:
        lab.site.run([programs / "initdb", "-U", "postgres", "-A", "trust", "--no-sync", data])
        stack.callback(shutil.rmtree, data)
        options = f"-p {port} -c listen_addresses=127.0.0.1 -c unix_socket_directories="
        lab.site.run([programs / "pg_ctl", "start", "-D", data, "-l", data / "log", "-o", options])
        stack.callback(lab.site.run, [programs / "pg_ctl", "stop", "-D", data, "-m", "fast"])
        server = stack.enter_context(
            psycopg.connect(f"host=127.0.0.1 port={port} user=postgres", autocommit=True)
        )
        server.execute("CREATE EXTENSION postgres_fdw; SET timezone = 'UTC'; SET jit = off")
        for name, historian in fleet.items():
            login = login_of(historian.mirrors[0])
            host, mirror_port = historian.mirrors[0].address(2).split(":")
            server.execute(
                f"""CREATE SERVER {name} FOREIGN DATA WRAPPER postgres_fdw OPTIONS (
                      host '{host}', port '{mirror_port}', dbname 'postgres',
                      use_remote_estimate 'on', async_capable 'on', fetch_size '10000');
                    CREATE USER MAPPING FOR postgres SERVER {name}
                      OPTIONS (user '{login["user"]}', password '{login["password"]}');
                    CREATE SCHEMA {name}; IMPORT FOREIGN SCHEMA public FROM SERVER {name} INTO {name}"""
            )
        yield server


def union_all(query: everyday.Query, names: list[str]) -> str:
    table = r"\b(FROM|JOIN|TABLE) (readings|tags|events|pmu|sqlt)"
    forms = {name: re.sub(table, rf"\1 {name}.\2", query.on_plant(name)) for name in names}
    return " UNION ALL ".join(f"SELECT '{name}', * FROM ({form}) q" for name, form in forms.items())


def measure(
    query: everyday.Query, historians: dict[str, Historian], hubs: dict[str, Session], stock: Session | None
) -> dict[str, float]:
    """Prints a row of the table, and returns each way's time."""
    names = query.asks(list(historians))
    expected = query.merged({name: historians[name].primary.sql(query.on_plant(name)) for name in names})
    pulled: list[int] = []
    for title, hub in hubs.items():
        if not everyday.same_rows(hub.execute(query.on_hub).fetchall(), expected):
            raise LabError(f"{title} gives a wrong answer to {query.name}")
        pulled += hub.execute("SELECT sum(rows) FROM pgdiode.last_query").fetchall()[0]
    with contextlib.ExitStack() as stack:
        ways = {
            "Floor": [
                (stack.enter_context(historians[n].mirrors[0].connect()), query.on_plant(n)) for n in names
            ]
        }
        ways |= {title: [(hub, query.on_hub)] for title, hub in hubs.items()}
        ways |= {"postgres_fdw": [(stock, union_all(query, names))]} if stock else {}
        timed(ways["Floor"])
        runs: dict[str, list[float]] = {title: [] for title in ways}
        while busy := [
            title
            for title, times in runs.items()
            if len(times) < 3 or (len(times) < 200 and sum(times) < 1000 * _SECONDS_FOR_A_QUERY)
        ]:
            for title in busy:
                runs[title].append(timed(ways[title]))
    medians = {title: statistics.median(times) for title, times in runs.items()}
    cells = [
        f"{len(expected):,}",
        ", ".join(f"{count:,}" for count in pulled),
        *(f"{ms:,.2f}" for ms in medians.values()),
    ]
    print(f"| {query.name} | {' | '.join(cells)} | {medians['Hub'] / medians['Floor']:.1f} |", flush=True)
    return medians


def compare(lab: Lab, args: argparse.Namespace) -> None:
    fleet = {f"h{n + 1}": lab.historians[n % args.historians] for n in range(args.aliases or args.historians)}
    with contextlib.ExitStack() as stack:
        hubs = {
            "Hub": stack.enter_context(Hub.over(lab.site, fleet, args.pg_bin, may_lack=everyday.MAY_LACK))
        }
        if args.beside:
            old = Hub.over(lab.site, fleet, args.pg_bin, args.beside, mapping=[{"role": READER}])
            hubs["Other hub"] = stack.enter_context(old)
        sessions = {title: stack.enter_context(hub.session()) for title, hub in hubs.items()}
        stock = stack.enter_context(postgres_fdw(lab, fleet)) if args.fdw else None
        titles = ["Floor", *hubs, *(["postgres_fdw"] if stock else [])]
        print(f"| Query | Rows | Pulled | {' | '.join(f'{title}, ms' for title in titles)} | Hub by floor |")
        print("|---" * (4 + len(titles)) + "|")
        measure(everyday.POINT_LOOKUP, fleet, sessions, stock)
        chosen = [query for query in everyday.queries() if query.name in args.names or not args.names]
        times = [measure(query, fleet, sessions, stock) for query in chosen]
        for title in titles[1:] if times else ():
            ratios = [each[title] / each["Floor"] for each in times]
            mean, worst = statistics.geometric_mean(ratios), max(ratios)
            print(f"{title}: {mean:.2f} times the floor by geometric mean, and {worst:,.1f} at worst")
        if args.extracts:
            bench_extracts.time_first_rows(fleet, sessions)
            bench_extracts.time_copy(fleet, hubs, args.pg_bin)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-everyday", description=__doc__)
    add = parser.add_argument
    add("--dir", help="the lab's directory (a temporary one)")
    add("--historians", type=arguments.at_least(2), default=4, help="(4)")
    add(
        "--tags",
        type=arguments.at_least(80),
        default=500,
        help="of each, with 5,040 readings and 2 MB a tag (500)",
    )
    add("--pg-bin", default=Options.pg_bin, metavar="DIR", help="PostgreSQL's programs (%(default)s)")
    add("--beside", type=Path, metavar="PROGRAM", help="another build's pgdiode, for a second hub")
    add("--fdw", action="store_true", help="also time postgres_fdw")
    add("--aliases", type=arguments.at_least(2), help="list the historians in turn, under so many names")
    add("--extracts", action="store_true", help="also time the first rows of the readings, and a COPY of all")
    add("names", nargs="*", help="of the queries in tools/lab/everyday_queries.sql (all)")
    args = parser.parse_args()
    options = Options(
        historians=args.historians,
        receivers=1,
        mirrors=1,
        buffers_mb=64,
        spool_mb=max(512, args.tags),
        pg_bin=args.pg_bin,
        diode_args=["--loss-percent=0", "--burst-ms=0"],
        primary_settings={"max_wal_size": "128MB", "min_wal_size": "32MB", "timezone": "UTC"},
        config={
            "mirror": {"hub.roles": ["reader"], "postgres.max_connections": 100 + 2 * (args.aliases or 0)}
        },
    )
    with (
        arguments.lab_directory(args.dir) as directory,
        Lab.up(
            directory, options, lambda h: everyday.fill(h, int(h.name[1:]), args.pg_bin, args.tags), 900
        ) as lab,
    ):
        compare(lab, args)
    return 0


if __name__ == "__main__":
    arguments.run(main)
