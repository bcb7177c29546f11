"""scripts/bench-crowd: many uneven historians through one sender and one receiver, without databases."""

import argparse
import contextlib
import dataclasses
import json
import os
import resource
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from lab import arguments, build, crowd_recording, crowd_report
from lab.crowd_nodes import RecordedSender, crowd_of
from lab.crowd_plan import WARM_UP_S, Crowd
from lab.crowd_recording import PROGRAM
from lab.historian import Historian
from lab.installation import Lab
from lab.meter import Meter
from lab.options import Options
from lab.site import Command, launch_arguments
from lab.waiting import LabError

_PARTS = ("sender", "diode", "receiver", "checker")
_PATIENCE_S = 60  # After the last commit.


def _cores(text: str) -> dict[str, set[int]]:
    def numbers(part: str) -> set[int]:
        spans = [span.split("-") for span in part.split(",")]
        return {core for span in spans for core in range(int(span[0]), int(span[-1]) + 1)}

    parts = [numbers(part) for part in text.split("/")]
    if len(parts) != len(_PARTS) or not all(part and part <= os.sched_getaffinity(0) for part in parts):
        raise argparse.ArgumentTypeError(f"must be usable cores for {'/'.join(_PARTS)}, not {text}")
    return dict(zip(_PARTS, parts))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/bench-crowd", description=__doc__)
    add = parser.add_argument
    add("--dir", help="keep the lab there (a temporary directory, removed afterwards)")
    add(
        "--recordings", type=Path, metavar="DIR", help="keep the WAL for later runs, on the lab's file system"
    )
    for flag, least, default, meaning in (
        ("--historians", 1, 200, "historians on the fibre"),
        ("--wal-mb-s", 1, 185, "WAL of them all, without checkpoints and floods"),
        ("--seconds", 1, 25, "length of the timed run"),
        ("--checkpoint-s", 0, 60, "each historian has one in this time; 0 for none"),
        ("--flood", 0, 0, "so many historians have a flood, from a fifth of the run on"),
        ("--survey-ms", 0, 0, "CPU that stands in for the survey of each plant, every 5 s"),
        ("--steal", 0, 0, "percent of each of the sender's cores to take away; needs root and --cores"),
        ("--steal-s", 0, 0, "end the theft after so many timed seconds; 0 for never"),
        ("--link-mbit", 1, 2500, "rate of the link"),
        ("--spool-mb", 1, 256, "quota of each spool"),
        ("--seed", 1, 1, "decides the losses, the data and the times"),
    ):
        add(
            flag,
            type=arguments.at_least(least),
            default=default,
            metavar="N",
            help=f"{meaning} (%(default)s)",
        )
    add("--skew", type=float, default=1, metavar="X", help="rates go as 1 / rank to this power (%(default)s)")
    add("--flood-factor", type=float, default=1.8, metavar="X", help="floods multiply all WAL (%(default)s)")
    add("--cores", type=_cores, default={}, help=f"of the {'/'.join(_PARTS)}, such as 0-7/8/9-13/14-15")
    args = parser.parse_args()
    if args.flood > args.historians:
        parser.error("--flood cannot exceed --historians")
    if not (args.skew >= 0 and args.flood_factor >= 1):
        parser.error("--skew must be at least 0, and --flood-factor at least 1")
    if args.steal and (args.steal > 90 or not args.cores or os.geteuid() != 0):
        parser.error("--steal needs root and --cores, and takes at most 90")
    return args


@contextlib.contextmanager
def _on(cores: set[int] | None) -> Iterator[None]:
    """Processes that are started meanwhile keep to those cores."""
    ours = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores or ours)
    try:
        yield
    finally:
        os.sched_setaffinity(0, ours)


@contextlib.contextmanager
def _thief(args: argparse.Namespace, until: float) -> Iterator[None]:
    """It runs as root, unlike the lab's programs, and dies with us."""
    steal: Command = [build.program(PROGRAM), "steal", f"--percent={args.steal}", f"--until={until}"]
    with _on(args.cores["sender"]):
        thief = subprocess.Popen(["setpriv", "--pdeathsig=KILL", *steal])
    try:
        yield
        if thief.poll():
            raise LabError("no CPU could be stolen")
    finally:
        thief.kill()
        thief.wait()


def _measure(historian: Historian, until: float) -> list[str]:
    """What the processes use and count from now on."""
    sender, proxy, receiver = historian.sender, historian.proxy, historian.receivers[0]
    processes = {node: process for node in (sender, proxy, receiver) for process in node.processes()[:1]}
    meter, began, peak_mb = Meter(), time.monotonic(), dict.fromkeys(processes, 0.0)
    load: dict[str, float] = {}
    while True:
        for name, value in sender.status().get("load", {}).items():
            load[name] = max(load.get(name, 0.0), value)
        for node in (sender, proxy, receiver):
            node.require_running()
            meter.sample_processes(node.name, [processes[node]])
            memory = processes[node].memory_info()  # The meter's peak would count the mapped recording.
            peak_mb[node] = max(peak_mb[node], (memory.rss - memory.shared) / 1e6)
        for node in (proxy, receiver):
            meter.sample_status(node, processes[node])
        if time.monotonic() >= until:
            break
        time.sleep(0.2)
    elapsed = time.monotonic() - began
    link, received = meter.counts[proxy.name], meter.counts[receiver.name]
    return [
        *(
            f"{part}: {meter.cpu_seconds[node.name] / elapsed:.2f} cores, {peak_mb[node]:.0f} MB"
            for part, node in zip(_PARTS, processes)
        ),
        "the most in h1's status: " + ", ".join(f"{name} {value:.3f}" for name, value in load.items()),
        "machine: {busy:.1f} of {cores} cores busy, {stolen:.2f} stolen by its host".format(
            **meter.machine()
        ),
        f"link: {link['wire_bytes'] * 8e-6 / elapsed:.0f} Mbit/s, {link['bursts']} bursts, "
        f"{link['own_drops']} drops by the test diode, {received['drops.socket']} at the receiver's socket",
    ]


def _start(lab: Lab, sender: RecordedSender, args: argparse.Namespace, playing: list[str]) -> float:
    """Starts the nodes, and returns when the commits will begin."""
    proxy, receiver = lab.historian.proxy, lab.historian.receivers[0]
    lab.site.capability = "net_admin"  # For the socket buffers that a tuned net.core.rmem_max would allow.
    for part, node in (("diode", proxy), ("receiver", receiver)):
        with _on(args.cores.get(part)):
            node.start()
    lab.site.capability = None
    proxy.stats()
    for member in receiver.group:
        member.wait_for_state()
    start = time.monotonic() + 3 + len(lab.historians) / 20  # For the WAL before each first commit.
    sender.arguments = [*playing, f"--start={start}", f"--survey-ms={args.survey_ms}"]
    with _on(args.cores.get("sender")):
        sender.start()
    return start


def run(lab: Lab, sender: RecordedSender, args: argparse.Namespace) -> None:
    """Wrong or missing WAL is an error."""
    crowd = Crowd(**{field.name: getattr(args, field.name) for field in dataclasses.fields(Crowd)})
    wal, directory, frames = (lab.site.home / name for name in ("recording", "schedules", "frames.json"))
    schedules = crowd_recording.record_once(lab.historian, crowd, wal, args.recordings or lab.site.home)
    directory.mkdir()
    for name, schedule in schedules.items():
        (directory / name).write_text("".join(f"{end} {seconds}\n" for end, seconds in schedule))
    lab.site.hand_over(directory)

    playing = [f"--wal={wal}", f"--schedules={directory}"]
    start = _start(lab, sender, args, playing)
    end = start + crowd.end_s
    check = [str(lab.site.program(PROGRAM)), "check", *playing, f"--start={start}"]
    check.append(f"--until={end + _PATIENCE_S}")
    for historian in lab.historians:
        receiver = historian.receivers[0]
        check += [f"--historian={historian.name}", f"--config={receiver.home / receiver.config_file.name}"]
    with contextlib.ExitStack() as stack:
        with _on(args.cores.get("checker")), frames.open("w") as out:
            checker = subprocess.Popen(stdout=out, **launch_arguments(check, lab.site.popen_arguments()))
        stack.callback(checker.wait)
        stack.callback(checker.kill)
        time.sleep(max(0, start + 1 - time.monotonic()))
        if args.steal:
            stack.enter_context(_thief(args, start + WARM_UP_S + args.steal_s if args.steal_s else end))
        time.sleep(max(0, start + WARM_UP_S - time.monotonic()))
        print(*_measure(lab.historian, end), sep="\n", flush=True)
        if checker.wait() != 0:
            raise LabError(f"the check failed\n{sender.log_tail()}")
    print(*crowd_report.lines(crowd, schedules, json.loads(frames.read_text())), sep="\n")


def main() -> int:
    args = parse_arguments()
    for name in (PROGRAM, "pgdiode-load"):
        build.program(name)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    options = Options(
        receivers=1,
        mirrors=0,
        link_mbit=args.link_mbit,
        spool_mb=args.spool_mb,
        seed=args.seed,
        buffers_mb=256,
        initdb_args=crowd_recording.INITDB_ARGS,
        primary_settings=crowd_recording.PRIMARY_SETTINGS,
    )
    with arguments.lab_directory(args.dir) as directory, Lab.create(directory, options) as lab:
        with crowd_of(lab, args.historians) as sender:
            run(lab, sender, args)
    return 0


if __name__ == "__main__":
    arguments.run(main)
