"""scripts/bench-restarts: how long a mirror at peak is closed for each kind of restart."""

import argparse
import itertools
import os
import shlex
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from lab import arguments, compare
from lab.daemon import end
from lab.historian import Historian
from lab.installation import Lab
from lab.load import Load
from lab.node import Mirror
from lab.options import Options
from lab.waiting import LabError, wait_for

_PATIENCE = 900
_EVENTS = ["stop", "kill", "crash", "power-cut"]
_WARM_UP_SECONDS = 30
_NEXT_CHECKPOINT_SECONDS = 30  # After the restarts have begun, on several machines.


def _cut_power(mirror: Mirror) -> float:
    """Leaves none of its files in the page cache. Returns how long that took, which is not its time."""
    mirror.pause()
    end(mirror.processes())
    mirror.reboot()
    began = time.monotonic()
    subprocess.run(["sync", "--file-system", mirror.data_dir], check=True)
    for path in filter(Path.is_file, mirror.data_dir.rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return time.monotonic() - began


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


def _time_restart(mirror: Mirror, event: str, update: str) -> str:
    without_power = 0.0
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(_last_answer, mirror)
        time.sleep(0.5)
        match event:
            case "stop":
                mirror.stop()
            case "kill":
                mirror.kill_alone()
            case "crash":
                end([mirror.process_titled("startup")])
            case "power-cut":
                without_power = _cut_power(mirror)
            case "update":
                subprocess.run(shlex.split(update), check=True)
        if not mirror.running:
            mirror.start()
        closed = reading.result() + without_power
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


def _costs(mirror: Mirror) -> list[float]:
    """The time; MB of pages; and the write requests and MB of its disk, or zeros if that is no device."""
    device = mirror.data_dir.stat().st_dev
    counts = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    fields = counts.read_text().split() if counts.exists() else ["0"] * 7
    return [time.monotonic(), _written_bytes(mirror) / 1e6, int(fields[4]), int(fields[6]) * 512 / 1e6]


def _measure(
    mirror: Mirror, event: str, program: Path | None, args: argparse.Namespace, checkpoint: float
) -> None:
    """Prints a line. The plant has just begun a checkpoint, at the Unix time `checkpoint`."""
    time.sleep(max(0, checkpoint + args.seconds / 2 - time.time()))  # Until the buffers are full.
    before = _costs(mirror)
    time.sleep(max(1, checkpoint + args.seconds - time.time()))
    seconds, pages, requests, written = (now - then for now, then in zip(_costs(mirror), before))
    memory = mirror.processes()[0].memory_info().rss
    distance = float(mirror.value("SELECT pg_last_wal_replay_lsn() - redo_lsn FROM pg_control_checkpoint()"))
    figures = _time_restart(mirror, event, args.update)
    label = "other build" if program else "this build"
    print(
        f"{event:10}{label:12}{figures}; {distance / 1e6:.0f} MB past the restartpoint; "
        f"before that {pages / seconds:.0f} MB/s of pages, {requests / seconds:.0f} requests/s and "
        f"{written / seconds:.0f} MB/s on its disk, and {memory / 1e6:.0f} MB of memory; "
        f"load average {os.getloadavg()[0]:.0f}",
        flush=True,
    )


def _load(historian: Historian, args: argparse.Namespace, seed: int) -> Load:
    options = {"wal_mb_s": args.wal_mb_s, "retain_seconds": args.retain_seconds, "poll_ms": 50, "seed": seed}
    return Load(historian, historian.mirrors, "readings", "", **options)


def _prepare(mirror: Mirror, program: Path | None) -> None:
    mirror.configure({"channel.siblings": None})
    if program:
        command = [program.resolve(), *mirror.command()[1:]]
        mirror.command = command.copy  # type: ignore[assignment]


def _on_one_machine(args: argparse.Namespace, run: int, event: str) -> list[str]:
    """Returns what was wrong."""
    programs = [None, args.beside] if args.beside else [None]
    if run % 2:  # The builds change places in each run.
        programs.reverse()
    options = Options(
        receivers=1,
        mirrors=len(programs),
        seed=run,
        pg_bin=args.pg_bin,
        spool_mb=max(1024, round(args.seconds * args.wal_mb_s / 3)),
        config={"mirror": {"postgres.waypoint_mb": 0}} if args.no_waypoints else {},
        places={f"h1-mirror-{n + 1}": args.mirrors_on for n in range(len(programs)) if args.mirrors_on},
        primary_settings={"checkpoint_timeout": "1h", "max_wal_size": "100GB"},
    )
    with Lab.create(args.dir, options) as lab:
        historian = lab.historian
        for mirror, program in zip(historian.mirrors, programs):
            _prepare(mirror, program)
        lab.start()
        lab.wait_until_ready()
        with _load(historian, args, run) as load, ThreadPoolExecutor() as pool:
            time.sleep(5)
            historian.primary.sql("CHECKPOINT")
            for job in [
                pool.submit(_measure, mirror, event, program, args, time.time())
                for mirror, program in zip(historian.mirrors, programs)
            ]:
                job.result()
            wrong = load.finish().wrong
        return wrong + compare.differences(historian, _PATIENCE)


def _on_the_plants_machine(lab: Lab, args: argparse.Namespace) -> list[str]:
    """Returns what was wrong. A table tells the mirrors' machines when the checkpoint began."""
    historian, primary = lab.historian, lab.historian.primary
    lab.start_primaries()
    lab.start()
    lab.wait_until_ready()
    with _load(historian, args, lab.options.seed) as load:
        time.sleep(_WARM_UP_SECONDS)
        began = time.time()
        primary.sql("CREATE TABLE first_checkpoint AS SELECT now() AS began")
        primary.sql("CHECKPOINT")
        interval = args.seconds + _NEXT_CHECKPOINT_SECONDS
        time.sleep(began + interval - time.time())
        while any(mirror.status().get("state") != "live" for mirror in historian.mirrors):
            if time.time() >= began + interval:
                began += interval
                primary.sql("CHECKPOINT")
            time.sleep(1)
        wrong = load.finish().wrong
    return wrong + compare.differences(historian, _PATIENCE)


def _on_another_machine(lab: Lab, args: argparse.Namespace) -> None:
    mirrors = [mirror for mirror in lab.historian.mirrors if mirror.here]
    if len(mirrors) > 1 or (mirrors and len(args.events) > 1):
        raise LabError("with --running, a mirror needs a machine of its own, and one of the --events")
    for mirror in mirrors:
        _prepare(mirror, args.beside)
    lab.start()
    for mirror in mirrors:
        exists = "SELECT to_regclass('first_checkpoint')"
        wait_for(lambda: mirror.answers() and mirror.value(exists), "the plant's checkpoint", _PATIENCE, 0.1)
        checkpoint = mirror.value("SELECT began FROM first_checkpoint").timestamp()
        _measure(mirror, args.events[0], args.beside, args, checkpoint)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-restarts", description=__doc__)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument(
        "--beside", type=Path, metavar="PROGRAM", help="another build's pgdiode, for a second mirror"
    )
    parser.add_argument("--events", nargs="+", choices=[*_EVENTS, "update"], default=_EVENTS)
    parser.add_argument(
        "--running",
        action="store_true",
        help="do this machine's part in a lab from `scripts/lab create`; its mirror is any --beside",
    )
    parser.add_argument("--update", metavar="COMMAND", help="installs another minor release of PostgreSQL")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument(
        "--seconds", type=float, default=300, help="from the plant's checkpoint to the restart"
    )
    parser.add_argument("--wal-mb-s", type=float, default=50)
    parser.add_argument(
        "--retain-seconds", type=int, default=30, help="of readings, which bounds the database"
    )
    parser.add_argument("--no-waypoints", action="store_true", help="to see what they cost")
    parser.add_argument("--mirrors-on", metavar="DIR", help="a directory on another disk")
    parser.add_argument("--pg-bin", default=Options.pg_bin)
    args = parser.parse_args()
    if "update" in args.events and not (args.running and args.update):
        parser.error("the event update needs --running and --update")

    wrong: list[str] = []
    if not args.running:
        for run, event in itertools.product(range(1, args.runs + 1), args.events):
            if wrong := _on_one_machine(args, run, event):
                break
    elif (lab := Lab(args.dir)).historian.primary.here:
        wrong = _on_the_plants_machine(lab, args)
    else:
        _on_another_machine(lab, args)
    for line in wrong:
        print(line)
    return 1 if wrong else 0


if __name__ == "__main__":
    arguments.run(main)
