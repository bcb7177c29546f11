"""scripts/bench-large: lag on a database that is far larger than its mirrors' memory."""

import argparse
import contextlib
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg

from lab import arguments, compare, old_data, report
from lab.bench_readers import print_answers
from lab.dashboards import Answer
from lab.historian import Historian
from lab.installation import Lab
from lab.load import Load
from lab.node import Json, Replica
from lab.primary import Primary
from lab.waiting import LabError

_WARM_UP_S = 5
_PATIENCE_S = 900  # For a mirror to catch up.
_FILL_SETTINGS = {
    "wal_level": "minimal",
    "max_wal_senders": 0,
    "fsync": "off",
    "full_page_writes": "off",
    "autovacuum": "off",
    "maintenance_work_mem": "1GB",
    "max_parallel_maintenance_workers": 0,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/bench-large", description=__doc__.partition(": ")[2])
    commands = parser.add_subparsers(required=True)
    count, positive = arguments.at_least(0), arguments.at_least(1)
    add = {}
    for step in (fill, load, vacuum, check):
        command = commands.add_parser(step.__name__, help=step.__doc__)
        command.set_defaults(step=step)
        command.add_argument("--dir", required=True, help="the lab's directory, on the plant's machine")
        add[step.__name__] = command.add_argument
    add["fill"]("--days", type=positive, default=14, metavar="N", help="daily partitions (14)")
    add["fill"]("--tags", type=positive, default=10_000, metavar="N", help="sensors (10000, or 1.3 GB a day)")
    add["load"]("--seconds", type=positive, default=200, metavar="N", help="how long to measure (200)")
    add["load"]("--wal-mb-s", type=float, default=50, metavar="N", help="WAL rate (50)")
    add["load"]("--writers", type=positive, default=8, metavar="N", help="connections that write (8)")
    add["load"]("--retain-seconds", type=count, default=30, metavar="N", help="drop older new readings (30)")
    for each in (add["load"], add["vacuum"]):
        each("--trends", type=count, default=0, metavar="N", help="readers of scattered pages (0)")
        each("--reports", type=count, default=0, metavar="N", help="readers of all the old data (0)")
        each("--seed", type=count, default=1, metavar="N", help="decides the data and the queries (1)")
    add["vacuum"]("--mb", type=positive, default=2100, metavar="N", help="the table's size (2100)")
    return parser.parse_args()


def fill(lab: Lab, args: argparse.Namespace) -> list[str]:
    """write old readings into the primary of a lab that has never been started"""
    primary = lab.historian.primary
    if primary.running or lab.historian.sender.log_file.exists():
        raise LabError("the old readings are not logged, so fill a lab that scripts/lab create has just made")
    primary.bring_up()
    with _configured(primary, _FILL_SETTINGS), contextlib.ExitStack() as running:
        running.callback(primary.stop)
        primary.restart()
        old_data.fill(primary, args.days, args.tags)
        print(f"the database has {primary.value('SELECT pg_database_size(current_catalog)') / 1e9:.1f} GB")
    return []


def load(lab: Lab, args: argparse.Namespace) -> list[str]:
    """time every commit of a load, while readers of the old readings use each mirror"""
    historian = _caught_up(lab)
    historian.primary.sql("DROP TABLE IF EXISTS readings, readings_commits")
    options = {name: getattr(args, name) for name in ("wal_mb_s", "writers", "retain_seconds", "seed")}
    with Load(historian, historian.replicas, drain_seconds=_PATIENCE_S, **options) as writing:
        with old_data.reading(historian, args.trends, args.reports, args.seed) as answers:
            time.sleep(_WARM_UP_S)
            start, first_lsn = time.monotonic(), historian.primary.lsn()
            time.sleep(args.seconds)
            wal_bytes = historian.primary.value("SELECT pg_current_wal_lsn() - %s::pg_lsn", first_lsn)
            writing.process.terminate()
        record = writing.wait()
    problems = record.wrong + (
        record.unseen() or compare.differences(historian, _PATIENCE_S, schema="public")
    )

    lags = report.lag_table(record.between(start, start + args.seconds), start)
    problems += _judge(answers)
    print(f"{float(wal_bytes) / 1e6 / args.seconds:.1f} MB/s of WAL")
    for name in answers:
        print(f"lag on {name}, ms: " + ", ".join(f"{rank} {ms:.0f}" for rank, ms in lags[name].items()))
    return problems


def vacuum(lab: Lab, args: argparse.Namespace) -> list[str]:
    """time the replay of a vacuum of a new table, which a reader has pushed out of the mirrors' memory"""
    historian = _caught_up(lab)
    primary = historian.primary
    # After a checkpoint, the vacuum would log each page's image, and replay would have nothing to read.
    with _configured(primary, {"max_wal_size": f"{4 * args.mb + 1024}MB", "checkpoint_timeout": "1h"}):
        problems = _time_vacuum(historian, args)
    problems += compare.differences(historian, _PATIENCE_S, schema="public")
    primary.sql("DROP TABLE fresh")
    return problems


def _time_vacuum(historian: Historian, args: argparse.Namespace) -> list[str]:
    primary = historian.primary
    primary.sql("DROP TABLE IF EXISTS fresh, readings, readings_commits; CHECKPOINT")
    primary.sql(
        f"""CREATE TABLE fresh WITH (autovacuum_enabled = off) AS
        SELECT n, repeat('x', 950) FROM generate_series(1, {args.mb * 1_000_000 // 1024}) n"""
    )
    historian.sync(_PATIENCE_S)

    def evict(mirror: Replica) -> None:
        for day in range(min(6, primary.value("SELECT days FROM old.shape"))):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                mirror.sql(f"SELECT count(value) FROM old.day{day}")

    def seconds_until_replayed(mirror: Replica) -> float:
        mirror.wait_for_lsn(end_lsn, _PATIENCE_S)
        return time.monotonic() - start

    with ThreadPoolExecutor(len(historian.replicas)) as pool, contextlib.ExitStack() as running:
        list(pool.map(evict, historian.replicas))
        answers = running.enter_context(old_data.reading(historian, args.trends, args.reports, args.seed))
        time.sleep(_WARM_UP_S if args.trends + args.reports else 0)
        start, first_lsn = time.monotonic(), primary.lsn()
        primary.vacuum("fresh")
        primary.sql("SELECT pg_logical_emit_message(true, 'lab', '')")  # Its commit flushes the WAL.
        end_lsn, on_plant = primary.lsn(), time.monotonic() - start
        times = list(pool.map(seconds_until_replayed, historian.replicas))
    wal_bytes = primary.value("SELECT %s::pg_lsn - %s::pg_lsn", end_lsn, first_lsn)
    problems = _judge(answers)
    print(f"vacuum on the plant: {on_plant:.1f} s, {float(wal_bytes) / 1e6:.0f} MB of WAL")
    for mirror, seconds in zip(historian.replicas, times):
        print(f"vacuum on {mirror.name}: {seconds:.1f} s")
    return problems


def check(lab: Lab, _: argparse.Namespace) -> list[str]:
    """compare the old readings too, which the other steps leave out for their size"""
    return compare.differences(_caught_up(lab), _PATIENCE_S)


def _judge(answers: dict[str, list[Answer]]) -> list[str]:
    """Prints how the readers fared, and returns their wrong answers."""
    problems = []
    for name, answered in answers.items():
        problems += [f"{name} gave a wrong {answer.kind}" for answer in answered if answer.error == "wrong"]
        if answered:
            print(name)
            print_answers(answered)
    return problems


@contextlib.contextmanager
def _configured(primary: Primary, settings: Json) -> Iterator[None]:
    file = primary.data_dir / "postgresql.conf"
    usual = file.read_text()
    try:
        primary.configure(settings)
        primary.send_signal(signal.SIGHUP)
        yield
    finally:
        file.write_text(usual)
        primary.send_signal(signal.SIGHUP)


def _caught_up(lab: Lab) -> Historian:
    if not lab.historian.replicas:
        raise LabError("the lab has no mirror to measure")
    lab.wait_until_ready(_PATIENCE_S)
    lab.historian.sync(_PATIENCE_S)
    return lab.historian


def main() -> int:
    args = parse_arguments()
    lab = Lab(args.dir)
    if not lab.historian.primary.here:
        raise LabError(f"run this on the plant's machine, {lab.historian.primary.host}")
    problems = args.step(lab, args)
    for problem in problems[:10]:
        print("WRONG:", problem)
    return 1 if problems else 0


if __name__ == "__main__":
    arguments.run(main)
