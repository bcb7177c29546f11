"""scripts/bench-copies: the bytes that a restart at 90% of a first copy costs, and those that a gap costs."""

import argparse
import contextlib
import re
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from lab import arguments, compare, copies
from lab.historian import Historian
from lab.installation import Lab
from lab.load import Load
from lab.options import Options
from lab.waiting import LabError

_PATIENCE = 3600


@contextlib.contextmanager
def plant(args: argparse.Namespace) -> Iterator[Lab]:
    config = {"sender": {"copy.max_mb_per_s": args.copy_mb_s, "copy.patch_from_mb": 0}}
    options = Options(
        receivers=1,
        mirrors=0,
        audit_mirrors=1,  # So that the long checks are not cancelled.
        places={"h1-primary": args.plant_dir} if args.plant_dir else {},
        seed=args.seed,
        spool_mb=args.spool_mb,
        buffers_mb=256,
        checksums=not args.no_checksums,
        config=config,
    )
    lab = Lab.create(Path(args.dir), options)
    try:
        copies.add_history(lab.historian, args.megabytes)
        compare.install_amcheck(lab.historian)
        lab.historian.primary.sql("CHECKPOINT")  # Or the sender would first ship the WAL of all that.
        yield lab
    finally:
        lab.down()
        shutil.rmtree(lab.directory)


def verify(historian: Historian) -> None:
    if wrong := compare.differences(historian, _PATIENCE) + compare.corruption(historian.mirrors[0]):
        raise LabError("; ".join(wrong))


def wait_until_live(historian: Historian) -> None:
    historian.mirrors[0].wait_for_state("live", timeout=_PATIENCE)


def frame_bytes(historian: Historian) -> int:
    """What a receiver with room for it holds of the copies so far, however they reached it."""
    runs = re.findall(r"sending base copy (\w+)", historian.sender.log())
    spool = historian.receivers[0].data_dir / "spool"
    return sum(path.stat().st_size for run in runs for path in spool.glob(f"{run}*"))


def first_copy(lab: Lab, victim: str | None) -> int:
    """Returns the bytes of the copy's frames."""
    h = lab.historian
    with Load(h, [], wal_mb_s=1):
        began = time.monotonic()
        lab.start()
        if victim:
            copies.interrupt(h, victim, 0.9, _PATIENCE)
        copies.wait_until_sent(h, _PATIENCE)
        wait_until_live(h)
        took = time.monotonic() - began
        wire = h.proxy.stats()["wire_bytes"]
    sent = frame_bytes(h)
    memory = [psutil.Process(node.pid).memory_info().rss >> 20 for node in (h.sender, h.mirrors[0])]
    print(
        f"restart of {victim or 'nothing':9}{sent / 1e6:10.0f} MB of frames, "
        f"{wire / 1e6:.0f} MB in all on the link, live after {took:5.1f} s, "
        f"sender and mirror hold {memory} MB",
        flush=True,
    )
    verify(h)
    return sent


def gap(historian: Historian, megabytes: int, whole: int) -> None:
    mirror = historian.mirrors[0]
    copies.stop_shipping(historian)
    copies.grow_history(historian, megabytes / 100)
    copies.open_gap(historian, _PATIENCE)
    sent = copies.copy_bytes(historian.sender)
    began = time.monotonic()
    mirror.run("reseed")
    mirror.wait_until(lambda status: not status["open"], "close", _PATIENCE)
    closed = time.monotonic()
    wait_until_live(historian)
    print(
        f"gap, 1% changed     {sent / 1e6:10.0f} MB on the link, {sent / whole:.1%} of a whole copy, "
        f"checked for {closed - began:.1f} s, then closed for {time.monotonic() - closed:.1f} s",
        flush=True,
    )
    verify(historian)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-copies", description=__doc__)
    parser.add_argument("--dir", required=True, help="for the labs, one at a time")
    parser.add_argument("--plant-dir", help="for the primary's files, if on another disk")
    parser.add_argument("--megabytes", type=int, default=2000, help="of the database")
    parser.add_argument("--copy-mb-s", type=int, default=1024, help="as copy.max_mb_per_s")
    parser.add_argument("--spool-mb", type=int, default=8192)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-checksums", action="store_true")
    parser.add_argument("--restart", nargs="*", choices=copies.VICTIMS, default=copies.VICTIMS)
    args = parser.parse_args()

    with plant(args) as lab:
        whole = first_copy(lab, None)
        gap(lab.historian, args.megabytes, copies.copy_bytes(lab.historian.sender))
    for victim in args.restart:
        with plant(args) as lab:
            print(f"{'':20}{first_copy(lab, victim) / whole - 1:+10.1%}", flush=True)
    return 0


if __name__ == "__main__":
    arguments.run(main)
