"""The lag benchmark's command line."""

import argparse
import math
import re
import shlex
import sys
from pathlib import Path

from lab import arguments
from lab.cases import CASES
from lab.faults import Fault

_MEAN_BURST_GAP_S = 10


def _phases(text: str) -> str:
    phase = r"\d+\.?\d*:\d+\.?\d*(:\d+\.?\d*)?"
    if not re.fullmatch(f"{phase}(,{phase})*", text) or re.search(r"(^|,)[0.]+:", text):
        raise argparse.ArgumentTypeError(f"{text} is not like 15:5,5:50:50")
    return text


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="scripts/bench-lag",
        description="Measures commit-to-visible lag.",
        epilog="cases:\n" + "\n".join(f"  {name:12}{case.meaning}" for name, case in CASES.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add, count = parser.add_argument, arguments.at_least(0)
    add(
        "--case",
        choices=CASES,
        metavar="NAME",
        help="options and targets, as below; other options overrule it",
    )
    add("--dir", help="keep the lab there (a temporary directory, removed afterwards)")
    add("--running", action="store_true", help="measure the lab that is up in --dir, and leave it up")
    add(
        "--wal-mb-s",
        type=lambda rate: _phases(f"1:{rate}"),
        dest="phases",
        default="50",
        metavar="N",
        help="WAL rate between checkpoints (50)",
    )
    add(
        "--phases",
        type=_phases,
        metavar="SECONDS:MB_S[:PERCENT],...",
        help="a cycle of rates, with waveforms",
    )
    add("--tags", type=arguments.at_least(1), default=20_000, metavar="N", help="sensors (20000)")
    add("--batch-rows", type=arguments.at_least(1), default=1000, metavar="N", help="rows a commit (1000)")
    add("--poll-ms", type=float, default=2, metavar="N", help="pause between looks at a mirror (2)")
    add("--bursts", type=count, metavar="N", help="run for at least so many bursts (30, or 0 with --seconds)")
    add("--seconds", type=count, default=0, metavar="N", help="run for at least so long")
    add("--preload-gb", type=float, default=0, metavar="N", help="the first copy, made under load, is so big")
    add("--copy-at", type=count, metavar="SECONDS", help="send another base copy then, and wait for its end")
    add("--amcheck", action=argparse.BooleanOptionalAction, help="check every index (on with --preload-gb)")
    add(
        "--synchronous-standby", action="store_true", help="the plant's commits wait for a standby of its own"
    )
    add("--retain-seconds", type=count, metavar="N", help="drop older readings (only if the disk is small)")
    add("--drain-seconds", type=count, default=300, metavar="N", help="wait for mirrors at the end (300)")
    add(
        "--fault",
        type=Fault.parse,
        action="append",
        default=[],
        metavar="ACTION:NODE@START[+SECONDS]",
        help="kill, wipe or freeze a node, or cut a proxy; without SECONDS, until the run ends",
    )
    add("--json", type=Path, metavar="FILE", help="also write the figures there")
    add("--trace", type=Path, metavar="FILE", help="write every commit's lag there, with events and counters")
    arguments.add_lab_options(parser)
    return parser


def parse() -> argparse.Namespace:
    parser = _parser()
    args = parser.parse_args()
    if args.case:
        args = parser.parse_args(shlex.split(CASES[args.case].options) + sys.argv[1:])
    if args.running and not args.dir:
        parser.error("--running needs --dir")
    if args.baseline and args.copy_at is not None:
        parser.error("plain replication has no sender to ask for a base copy")
    if args.baseline and args.synchronous_standby:
        parser.error("plain replication has no sender to wait for a synchronous standby")
    if args.mirrors + args.audit_mirrors == 0:
        parser.error("there must be a mirror to measure")
    if args.bursts is None:
        args.bursts = 0 if args.seconds else 30
    for fault in args.fault:
        if args.bursts and fault.node.endswith("proxy") and fault.action != "cut" and fault.end == math.inf:
            parser.error("the proxy counts the bursts, so give its fault an end, or run for --seconds")
    paired = "--paired-burst-percent=100" in args.diode_args
    args.expected_seconds = max(args.seconds, args.bursts * _MEAN_BURST_GAP_S // (2 if paired else 1), 3)
    args.seconds = args.expected_seconds if args.baseline else max(args.seconds, 3)
    if args.amcheck is None:
        args.amcheck = args.preload_gb > 0
    phases = [[float(number) for number in phase.split(":")] for phase in args.phases.split(",")]
    args.mean_wal_mb_s = sum(phase[0] * phase[1] for phase in phases) / sum(phase[0] for phase in phases)
    args.waveforms = any(phase[2:] > [0] for phase in phases)
    return args
