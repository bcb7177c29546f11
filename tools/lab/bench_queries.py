"""scripts/bench-queries: compares the CPU time of short queries on a mirror and on a stock standby.

Both use TLS, and they take turns. A server with TimescaleDB gets a hypertable too.
"""

import argparse
import contextlib
import statistics
from pathlib import Path
from typing import Any

import psycopg
from psycopg.conninfo import make_conninfo

from lab import arguments
from lab.historian import Historian
from lab.installation import Lab
from lab.options import Options
from lab.plant import Spare, has_extension
from lab.waiting import LabError

_PARTS = 4000
_SESSIONS, _TURNS, _QUERIES_IN_A_TURN = 6, 10, 100
_SCHEMA = """
    CREATE TABLE tags (id int PRIMARY KEY, scale int);
    INSERT INTO tags SELECT i, i % 7 FROM generate_series(1, 100000) i;
    CREATE FUNCTION scale_of(tag int) RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT scale FROM tags WHERE id = tag); END';
    CREATE TABLE days (day int, value int) PARTITION BY LIST (day)"""
_QUERIES = {
    "a row by its key": "SELECT scale FROM tags WHERE id = 76",
    "100 look-ups in PL/pgSQL": "SELECT sum(scale_of(i)) FROM generate_series(1, 100) i",
    f"one of {_PARTS} partitions": "SELECT sum(value) FROM days WHERE day = 5",
}
_HYPERTABLE_QUERY = {f"one of {_PARTS} chunks": "SELECT sum(value) FROM hyper WHERE day = 5"}


def fill(historian: Historian, timescale: bool) -> None:
    sql = historian.primary.sql
    sql(_SCHEMA)
    if timescale:
        sql("CREATE EXTENSION timescaledb; CREATE TABLE hyper (day int NOT NULL, value int)")
        sql("SELECT create_hypertable('hyper', by_range('day', 1))")
    for first in range(0, _PARTS, 50):
        days = range(first, first + 50)
        sql(";".join(f"CREATE TABLE day{day} PARTITION OF days FOR VALUES IN ({day})" for day in days))
        for table in ["days", "hyper"] if timescale else ["days"]:
            sql(f"INSERT INTO {table} SELECT day, day FROM generate_series({first}, {days[-1]}) day")
    sql("VACUUM ANALYZE")


def turn(session: psycopg.Connection[Any], query: str, prepared: bool, answer: object) -> float:
    """The server's CPU time for each query, in microseconds."""
    schedstat = Path(f"/proc/{session.info.backend_pid}/schedstat")
    before = int(schedstat.read_text().split()[0])
    for _ in range(_QUERIES_IN_A_TURN):
        if session.execute(query, prepare=prepared).fetchone() != (answer,):
            raise LabError(f"a wrong answer to {query}")
    return (int(schedstat.read_text().split()[0]) - before) / 1000 / _QUERIES_IN_A_TURN


def measure(historian: Historian, standby: Spare, query: str, prepared: bool, older: bool) -> list[float]:
    """The median of the stock standby's turns, and of the mirror's."""
    dsn = historian.mirrors[0].dsn
    answer = historian.primary.value(query)
    costs: dict[str, list[float]] = {make_conninfo(dsn, port=standby.port, sslmode="require"): [], dsn: []}
    for _ in range(_SESSIONS):
        with contextlib.ExitStack() as stack:
            sessions = {to: stack.enter_context(psycopg.connect(to, autocommit=True)) for to in costs}
            for session in sessions.values():
                session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT" if older else "SELECT")
            historian.primary.sql("DO $$BEGIN EXECUTE format('CREATE TABLE t%s ()', txid_current()); END$$")
            historian.sync()
            standby.catch_up()
            for number in range(_TURNS + 1):
                for to, session in sessions.items():
                    cost = turn(session, query, prepared, answer)
                    if number > 0:  # The first fills the session's caches.
                        costs[to].append(cost)
    return [statistics.median(turns) for turns in costs.values()]


def start_standby(lab: Lab) -> Spare:
    standby = Spare(lab, 1)
    standby.clone(lab.historian.primary)
    keys = [lab.historian.mirrors[0].data_dir / name for name in ("tls.crt", "tls.key")]
    lab.site.run(["cp", *keys, standby.data_dir])
    standby.configure({"ssl": "on", "ssl_cert_file": "tls.crt", "ssl_key_file": "tls.key"})
    standby.start()
    standby.wait_until_ready()
    return standby


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-queries", description=__doc__)
    parser.add_argument("--dir", required=True, type=Path, help="a directory for the lab")
    parser.add_argument("--pg-bin", default=Options().pg_bin, help="PostgreSQL's programs")
    given = parser.parse_args()
    timescale = has_extension(given.pg_bin, "timescaledb")
    settings = {"autovacuum": "off", "shared_preload_libraries": "timescaledb" if timescale else ""}
    options = Options(receivers=1, mirrors=1, pg_bin=given.pg_bin, primary_settings=settings)
    with Lab.up(given.dir, options, lambda historian: fill(historian, timescale)) as lab:
        standby = start_standby(lab)
        print(f"{'CPU microseconds':64}{'stock':>8}{'mirror':>8}{'ratio':>8}")
        with lab.historian.primary.connect() as keeper:
            keeper.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")  # The plant then prunes no row.
            for name, query in (_QUERIES | (_HYPERTABLE_QUERY if timescale else {})).items():
                for how in ("planned", "prepared", "in a transaction older than some DDL"):
                    stock, ours = measure(lab.historian, standby, query, how == "prepared", "older" in how)
                    print(f"{name + ', ' + how:64}{stock:8.1f}{ours:8.1f}{ours / stock:8.2f}", flush=True)
    return 0


if __name__ == "__main__":
    arguments.run(main)
