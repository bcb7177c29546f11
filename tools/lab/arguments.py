"""What the lab's commands share."""

import argparse
import contextlib
import dataclasses
import os
import shlex
import signal
import sys
import tempfile
import tomllib
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

from lab.options import Options
from lab.waiting import LabError


def at_least(least: int) -> Callable[[str], int]:
    def number(text: str) -> int:
        if int(text) < least:
            raise argparse.ArgumentTypeError(f"must be at least {least}, not {text}")
        return int(text)

    return number


def assignment(text: str) -> tuple[str, Any]:
    key, equals, value = text.partition("=")
    if not equals:
        raise argparse.ArgumentTypeError(f"{text} has no '='")
    try:
        return key, tomllib.loads(f"value = {value}")["value"] if value else None
    except tomllib.TOMLDecodeError:
        return key, value


def add_lab_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("the lab").add_argument
    for name, least, meaning in (
        ("receivers", 1, "receivers for each historian"),
        ("mirrors", 0, "live mirrors for each historian"),
        ("audit_mirrors", 0, "audit mirrors for each historian"),
        ("hubs", 0, "hubs, each over all historians"),
        ("link_mbit", 1, "rate of each link"),
        ("seed", 0, "decides the losses, and the data of any load"),
        ("spool_mb", 1, "quota of each spool"),
    ):
        flag, default = "--" + name.replace("_", "-"), getattr(Options, name)
        add(flag, type=at_least(least), default=default, metavar="N", help=f"{meaning} (%(default)s)")
    add("--senders", type=int, choices=(1, 2), default=1, help="2 gives each historian a spare sender (1)")
    add("--fibres", type=int, choices=(1, 2), default=1, help="fibres for each historian (1)")
    add("--buffers-mb", type=at_least(16), metavar="N", help="each server's shared buffers (sized for peak)")
    add("--pg-bin", default=Options.pg_bin, metavar="DIR", help="PostgreSQL's programs (%(default)s)")
    add("--no-checksums", dest="checksums", action="store_false", help="a plant without data checksums")
    add("--baseline", action="store_true", help="plain streaming replication in place of pgdiode")
    words: dict[str, Any] = {"type": shlex.split, "action": "extend", "default": [], "metavar": "ARGS"}
    add("--initdb-args", **words, help="such as --initdb-args='--wal-segsize=64'")
    add("--diode-args", **words, help="such as --diode-args='--loss-percent=5'; see pgdiode-diode --help")
    add("--diode2-args", **words, help="more of those, for the second fibre alone")
    pairs: dict[str, Any] = {"type": assignment, "action": "append", "default": []}
    add("--primary-setting", **pairs, metavar="NAME=VALUE", help="for postgresql.conf")
    add("--set", **pairs, metavar="WHO.KEY=VALUE", help="for a role or a node: sender.spool.quota_mb=64")
    add("--place", **pairs, metavar="NODE=DIR", help="keep a node's files in DIR/NODE, as on a slower disk")


def lab_options(args: argparse.Namespace) -> Options:
    config: dict[str, dict[str, Any]] = {}
    for dotted, value in args.set:
        who, _, key = dotted.partition(".")
        config.setdefault(who, {})[key] = value
    names = {field.name for field in dataclasses.fields(Options)}
    plain = {name: value for name, value in vars(args).items() if name in names}
    settings = {name: "" if value is None else value for name, value in args.primary_setting}
    return Options(**plain, config=config, primary_settings=settings, places=dict(args.place))


@contextlib.contextmanager
def lab_directory(chosen: str | None) -> Iterator[str]:
    """The chosen directory, or a temporary one on a disk, since /tmp may be in memory."""
    if chosen:
        yield chosen
        return
    with tempfile.TemporaryDirectory(prefix="pgdiode-", dir=os.environ.get("TMPDIR", "/var/tmp")) as made:
        os.chmod(made, 0o711)
        yield made


def run(main: Callable[[], int]) -> NoReturn:
    """Runs a command so that being told to end still takes its lab down."""
    for number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(number) != signal.SIG_IGN:
            signal.signal(number, signal.default_int_handler)
    try:
        sys.exit(main())
    except LabError as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
