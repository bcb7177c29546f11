"""scripts/lab: runs a whole pgdiode installation on one machine."""

import argparse
import dataclasses
import sys

from lab import arguments
from lab.installation import Lab
from lab.node import Mirror, Node
from lab.past import PastServer
from lab.waiting import LabError


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/lab", description="Runs pgdiode on one machine.")
    commands = parser.add_subparsers(dest="command", required=True)
    up = commands.add_parser("up", help="make a lab, and return once every mirror answers")
    create = commands.add_parser("create", help="make a lab that is down, to copy to several machines")
    start = commands.add_parser("start", help="start a node again")
    status = commands.add_parser("status", help="list the nodes and their states")
    restore = commands.add_parser("restore", help="serve a moment from a mirror's vault, and print a DSN")
    down = commands.add_parser("down", help="end every process")
    for command in (up, create, start, status, restore, down):
        command.add_argument("--dir", required=True, help="the lab's directory")
    for command in (up, create):
        add = command.add_argument
        add("--historians", type=arguments.at_least(1), default=1, metavar="N", help="primaries (1)")
        add("--shared-link", action="store_true", help="put all historians on one fibre")
        add("--own-senders", action="store_true", help="with that, share only the receivers")
        arguments.add_lab_options(command)
    up.add_argument("--timeout", type=float, default=300, help="seconds to wait for the mirrors (300)")
    create.add_argument(
        "--host",
        type=arguments.assignment,
        action="append",
        default=[],
        metavar="WHO=HOST",
        help="such as mirror-1=m1, or primary=p1,p2 for historians in turn",
    )
    create.add_argument(
        "--first-port", type=arguments.at_least(1024), metavar="N", help="use ports from N up"
    )
    create.add_argument("--tunnel", action="store_true", help="carry the fibre between machines over TCP")
    start.add_argument(
        "node",
        nargs="?",
        metavar="NODE",
        help="a name from lab.json, or one like h1-primary (all on this machine)",
    )
    restore.add_argument("node", metavar="NODE", help="a mirror with past.keep_days")
    restore.add_argument("--at", required=True, metavar="TIME", help="as for pgdiode restore")
    args = parser.parse_args()

    if args.command == "up":
        lab = Lab.up(args.dir, arguments.lab_options(args), timeout=args.timeout)
        print(lab.directory / "lab.json")
    elif args.command == "create":
        options = dataclasses.replace(arguments.lab_options(args), hosts=dict(args.host))
        with Lab.create(args.dir, options) as lab:
            if lab.site.nodes.is_symlink():
                raise LabError(f"the user nobody cannot reach {args.dir}, so no node could start there")
    elif args.command == "start" and args.node:
        Lab(args.dir).node(args.node).start()
    elif args.command == "start":
        lab = Lab(args.dir)
        lab.start_primaries()
        lab.start()
    elif args.command == "restore":
        mirror = Lab(args.dir).node(args.node)
        if not isinstance(mirror, Mirror):
            raise LabError(f"{args.node} is no mirror")
        server = PastServer.restore(mirror, args.at)
        print(server.log(), end="", file=sys.stderr, flush=True)
        print(server.dsn)
    elif args.command == "down":
        Lab(args.dir).down()
    else:
        for daemon in Lab(args.dir).daemons:
            state = "running" if daemon.running else "down" if daemon.here else f"on {daemon.host}"
            if state != "down" and isinstance(daemon, Node):
                answer = daemon.status()
                state = f"{answer.get('state', 'silent')}  {answer.get('reason') or ''}"
            print(f"{daemon.name:20} {daemon.pid or '':>8}  {state}".rstrip())
    return 0


if __name__ == "__main__":
    arguments.run(main)
