"""scripts/bench-restarts: how long a mirror at peak is closed for each kind of restart."""

import argparse
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from lab import arguments, compare
from lab.daemon import end
from lab.installation import Lab
from lab.load import Load
from lab.node import Mirror
from lab.options import Options
from lab.waiting import wait_for

_PATIENCE = 900


def _cut_power(mirror: Mirror) -> None:
    mirror.pause()
    end(mirror.processes())
    mirror.reboot()


_EVENTS: dict[str, Callable[[Mirror], None]] = {
    "stop": Mirror.stop,
    "kill": Mirror.kill_alone,
    "crash": lambda mirror: end([mirror.process_titled("startup")]),
    "power-cut": _cut_power,
}


def _last_answer(mirror: Mirror) -> float:
    """Asks until its session is ended."""
    with mirror.connect() as session:
        while True:
            answered = time.monotonic()
            try:
                session.execute("SELECT pg_sleep(0.01)")
            except psycopg.OperationalError:
                if session.closed:
                    return answered


def _time_restart(mirror: Mirror, event: str) -> str:
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(_last_answer, mirror)
        time.sleep(0.5)
        _EVENTS[event](mirror)
        if event != "crash":
            mirror.start()
        closed = reading.result()
    wait_for(mirror.answers, f"{mirror.name} to answer", _PATIENCE, 0.02)
    opened = time.monotonic()
    mirror.wait_for_state("live", timeout=_PATIENCE)
    return f"closed {opened - closed:5.1f} s, live after {time.monotonic() - closed:5.1f} s"


def _written_bytes(mirror: Mirror) -> int:
    """By the standby's processes that write pages."""
    writers = ("checkpointer", "background writer", "startup")
    return sum(
        p.io_counters().write_chars
        for p, title in mirror.titles().items()
        if any(w in title for w in writers)
    )


def _measure(lab: Lab, event: str, labels: list[str], args: argparse.Namespace) -> list[str]:
    """Prints a line for each mirror, and returns what was wrong."""
    historian, mirrors = lab.historian, lab.historian.mirrors
    options = {"wal_mb_s": args.wal_mb_s, "retain_seconds": args.retain_seconds, "poll_ms": 50}
    with Load(historian, mirrors, "readings", "", **options) as load:
        time.sleep(5)
        historian.primary.sql("CHECKPOINT")
        before = [_written_bytes(mirror) for mirror in mirrors]
        time.sleep(args.seconds)
        written = [_written_bytes(mirror) - earlier for mirror, earlier in zip(mirrors, before)]
        behind = "SELECT pg_last_wal_replay_lsn() - redo_lsn FROM pg_control_checkpoint()"
        distances = [float(mirror.value(behind)) for mirror in mirrors]
        with ThreadPoolExecutor() as pool:
            times = list(pool.map(lambda mirror: _time_restart(mirror, event), mirrors))
        wrong = load.finish().wrong
    for label, figures, distance, pages in sorted(zip(labels, times, distances, written)):
        print(
            f"{event:10}{label:12}{figures}; {distance / 1e6:.0f} MB past the restartpoint; "
            f"{pages / 1e6:.0f} MB of pages written before; load average {os.getloadavg()[0]:.0f}",
            flush=True,
        )
    return wrong + compare.differences(historian, _PATIENCE)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-restarts", description=__doc__)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument(
        "--beside", type=Path, metavar="PROGRAM", help="another build's pgdiode, for a second mirror"
    )
    parser.add_argument("--events", nargs="+", choices=list(_EVENTS), default=list(_EVENTS))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument(
        "--seconds", type=float, default=300, help="from the plant's checkpoint to the restart"
    )
    parser.add_argument("--wal-mb-s", type=float, default=50)
    parser.add_argument(
        "--retain-seconds", type=int, default=30, help="of readings, which bounds the database"
    )
    parser.add_argument("--mirrors-on", metavar="DIR", help="a directory on another disk")
    parser.add_argument("--pg-bin", default=Options.pg_bin)
    args = parser.parse_args()

    labels = ["this build", "other build"] if args.beside else ["this build"]
    for run in range(1, args.runs + 1):
        options = Options(
            receivers=1,
            mirrors=len(labels),
            seed=run,
            pg_bin=args.pg_bin,
            spool_mb=max(1024, round(args.seconds * args.wal_mb_s / 3)),
            places={f"h1-mirror-{n + 1}": args.mirrors_on for n in range(len(labels)) if args.mirrors_on},
            primary_settings={"checkpoint_timeout": "1h", "max_wal_size": "100GB"},
        )
        labels.reverse()  # The builds change places in each run.
        for event in args.events:
            with Lab.create(args.dir, options) as lab:
                for mirror, label in zip(lab.historian.mirrors, labels):
                    mirror.configure({"channel.siblings": None})
                    if label == "other build":
                        command = [args.beside.resolve(), *mirror.command()[1:]]
                        mirror.command = command.copy  # type: ignore[assignment]
                lab.start()
                if wrong := _measure(lab, event, labels, args):
                    print(*wrong, sep="\n")
                    return 1
    return 0


if __name__ == "__main__":
    arguments.run(main)
