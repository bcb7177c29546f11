"""python3 -m history: records and judges any installation, given its DSNs."""

import argparse
import signal
import sys
from pathlib import Path

from history.copies import DAY_SECONDS
from history.events import History
from history.guests import HubSetting
from history.judge import Judge
from history.recorder import Recorder
from history.report import pronounce


def _named(text: str) -> tuple[str, str]:
    name, colon, dsn = text.partition(":")
    if not colon:
        raise argparse.ArgumentTypeError(f"{text} is not like NAME:ADDRESS")
    return name, dsn


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m history", description="See docs/internals/promises.md.")
    commands = parser.add_subparsers(dest="command", required=True)
    add = commands.add_parser("record", help="run writers and readers until TERM or INT").add_argument
    add("--primary", required=True, metavar="DSN", help="a user who may create a schema")
    add("--mirror", type=_named, action="append", required=True, metavar="NAME:DSN", help="a reader")
    add("--audit", action="append", default=[], metavar="NAME", help="a mirror that may lag")
    add("--strict", metavar="DSN", help="a reader on HAProxy's strict port")
    add("--ordinary", metavar="DSN", help="a reader on HAProxy's ordinary port")
    add("--status", type=_named, action="append", default=[], metavar="NAME:URL", help="a node's /status")
    add("--hub", metavar="DSN", help="a person with routes, on a hub that is set up as for scripts/chaos")
    add("--historian", default="h1", metavar="NAME", help="what that hub calls this plant (h1)")
    add("--day-seconds", type=int, default=DAY_SECONDS, metavar="N", help="the mirrors' (%(default)s)")
    add("--crowd", type=int, default=0, metavar="N", help="more sessions there, which read every 5 s (0)")
    add("--seed", type=int, default=1, help="decides the transactions (1)")
    add("--patience", type=float, default=120, help="seconds to wait for the mirrors at the end (120)")
    add("--out", type=Path, required=True, metavar="FILE", help="the record")
    add = commands.add_parser("judge", help="exit with status 1 if a promise was broken").add_argument
    add("files", type=Path, nargs="+", metavar="FILE", help="the record, and any logs of faults")
    args = parser.parse_args()

    if args.command == "judge":
        try:
            return pronounce(Judge(History.load(args.files)))
        except (OSError, ValueError) as error:
            parser.error(str(error))
    endings = {signal.SIGTERM, signal.SIGINT}
    signal.pthread_sigmask(signal.SIG_BLOCK, endings)
    hub = HubSetting(args.hub, args.historian, args.day_seconds, args.crowd) if args.hub else None
    extras = (args.audit, args.strict, args.ordinary, dict(args.status), hub)
    with Recorder(args.primary, dict(args.mirror), args.out, args.seed, *extras) as recorder:
        print(f"recording in {recorder.schema}", flush=True)
        signal.sigwait(endings)
        recorder.finish(args.patience)
    return 0


if __name__ == "__main__":
    sys.exit(main())
