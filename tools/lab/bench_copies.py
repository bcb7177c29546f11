"""scripts/bench-copies: the bytes that a restart at 90% of a first copy costs, and those that a gap costs."""

import argparse
import contextlib
import os
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from lab import arguments, compare, copies
from lab.historian import Historian
from lab.installation import Lab
from lab.load import Load
from lab.node import Mirror
from lab.options import Options
from lab.plant import recycle_wal
from lab.waiting import LabError

_PATIENCE = 3600


@contextlib.contextmanager
def plant(args: argparse.Namespace) -> Iterator[Lab]:
    config = {"sender": {"copy.max_mb_per_s": args.copy_mb_s, "copy.patch_from_mb": 0}}
    options = Options(
        receivers=1,
        mirrors=0,
        audit_mirrors=2 if args.builds else 1,  # So that the long checks are not cancelled.
        places={"h1-primary": args.plant_dir} if args.plant_dir else {},
        seed=args.seed,
        spool_mb=args.spool_mb,
        buffers_mb=256,
        checksums=not args.no_checksums,
        config=config,
    )
    lab = Lab.create(Path(args.dir), options)
    try:
        if args.noise:
            lab.historian.primary.sql("CREATE EXTENSION pgcrypto")
            rows = f"generate_series(1, {args.megabytes * 1000})"
            lab.historian.primary.sql(f"CREATE TABLE history AS SELECT gen_random_bytes(980) FROM {rows}")
        else:
            copies.add_history(lab.historian, args.megabytes)
        for number in range(args.builds):
            lab.historian.primary.sql(f"CREATE TABLE history_{number} AS TABLE history")
            lab.historian.primary.sql(f"VACUUM history_{number}")
        compare.install_amcheck(lab.historian)
        recycle_wal(lab.historian.primary)  # Or the sender would first ship the WAL of all that.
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


def usage(mirror: Mirror) -> tuple[int, int, float]:
    """The bytes that its processes have read from the disk and written to it, and their CPU seconds."""
    read, written, seconds = 0, 0, 0.0
    for process in mirror.processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            counters = process.io_counters()
            read, written = read + counters.read_bytes, written + counters.write_bytes
            seconds += sum(process.cpu_times()[:4])
    return read, written, seconds


def evict(directory: Path) -> None:
    """Drops a tree's large files from the page cache, as a database beyond memory would."""
    for parent, _, names in os.walk(directory):
        for name in filter(lambda name: name[0].isdigit() and "spool" not in parent, names):
            with contextlib.suppress(OSError), Path(parent, name).open("rb") as file:
                if os.fstat(file.fileno()).st_size > 1 << 20:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def builds(lab: Lab) -> None:
    """Empties a mirror twice: to build from the copy that a receiver holds, and then from its sibling."""
    h = lab.historian
    mirror, sibling = h.mirrors
    lab.start()
    copies.wait_until_sent(h, _PATIENCE)
    sibling.wait_for_state("live", timeout=_PATIENCE)
    size = float(h.primary.value("SELECT sum(pg_database_size(oid)) FROM pg_database"))
    for source in ("base copy", "sibling"):
        mirror.stop()
        mirror.wipe()
        logged, before = len(mirror.log()), usage(sibling)
        if source == "sibling":
            h.receivers[0].stop()
        began = time.monotonic()
        mirror.start()
        if source == "sibling":
            mirror.wait_until(lambda status: status.get("building", {}).get("bytes"), "begin to copy")
            h.receivers[0].start()
        while mirror.status().get("state") != "live":
            mirror.require_running()
            evict(mirror.data_dir)
            time.sleep(0.02)
        took = time.monotonic() - began
        read, written, seconds = usage(mirror)
        if f"built a database from {source}" not in mirror.log()[logged:]:
            raise LabError(f"{mirror.name} did not build from a {source}")
        print(
            f"{size / 1e9:.2f} GB from a {source:9}: live after {took:.1f} s. "
            f"For each GB, {read / size:.2f} read, "
            f"{written / size:.2f} written, and {seconds * 1e9 / size:.1f} CPU seconds, "
            f"and {(usage(sibling)[2] - before[2]) * 1e9 / size:.1f} on the sibling",
            *re.findall("checked .*", mirror.log()[logged:]),
            sep="\n  ",
            flush=True,
        )
        verify(h)


def timed(*command: str | Path) -> float:
    began = time.monotonic()
    subprocess.run(command, check=True, capture_output=True)
    return time.monotonic() - began


def on_disks(lab: Lab, disk: Path) -> None:
    """Exports and imports a copy three times, each beside `dd` with as many bytes past the page cache."""
    h = lab.historian
    disk.mkdir(mode=0o700)
    lab.site.hand_over(disk)
    (receiver,), probe = h.receivers, disk / "probe"
    for node in (h.proxy, receiver, h.sender):
        node.start()
    size = float(h.primary.value("SELECT sum(pg_database_size(oid)) FROM pg_database")) / 1e6
    for _ in range(3):
        began = time.monotonic()
        h.sender.run("export", "--copy", "--out", disk)
        exported = time.monotonic() - began
        packed = sum(part.stat().st_size for part in disk.iterdir()) / 1e6
        began = time.monotonic()
        receiver.run("import", disk)  # The export has left nothing in the page cache.
        imported = time.monotonic() - began
        for part in disk.iterdir():
            part.unlink()
        blocks = ["bs=1MB", f"count={packed:.0f}"]
        written = timed("dd", "if=/dev/zero", f"of={probe}", *blocks, "conv=fdatasync")
        read = timed("dd", f"if={probe}", "of=/dev/null", "bs=4M", "iflag=direct")
        probe.unlink()
        print(
            f"{size:.0f} MB pack to {packed:.0f}. Export {size / exported:.0f} MB/s of the plant and "
            f"{packed / exported:.0f} of the disk, import {packed / imported:.0f}. "
            f"dd writes {packed / written:.0f} and reads {packed / read:.0f}",
            flush=True,
        )
        receiver.stop()
        receiver.wipe()
        receiver.start()
        receiver.wait_for_state()
    disk.rmdir()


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
    parser.add_argument(
        "--builds",
        type=int,
        default=0,
        metavar="TABLES",
        help="add so many copies of the table, and measure only what it costs a mirror to build",
    )
    parser.add_argument("--disk", type=Path, help="measure only a copy on disks, in this new directory")
    parser.add_argument("--noise", action="store_true", help="fill the table with bytes that do not pack")
    args = parser.parse_args()

    if args.disk:
        with plant(args) as lab:
            on_disks(lab, args.disk)
        return 0
    if args.builds:
        with plant(args) as lab:
            builds(lab)
        return 0
    with plant(args) as lab:
        whole = first_copy(lab, None)
        gap(lab.historian, args.megabytes, copies.copy_bytes(lab.historian.sender))
    for victim in args.restart:
        with plant(args) as lab:
            print(f"{'':20}{first_copy(lab, victim) / whole - 1:+10.1%}", flush=True)
    return 0


if __name__ == "__main__":
    arguments.run(main)
