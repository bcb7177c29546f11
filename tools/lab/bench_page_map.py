"""scripts/bench-page-map: the memory and time that a mirror needs for a made-up database of sparse files.

It adds the files to a lab's stopped mirror and times each job of the page map alone. Then it runs that mirror
under load, with its scrub at full speed. For 10 TB, it needs 10 GB of disk and about ten minutes.
"""

import argparse
import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from lab import arguments, compare
from lab.installation import Lab
from lab.load import Load
from lab.node import Mirror
from lab.options import Options
from lab.waiting import LabError

_PATIENCE = 600


def show(step: str, mirror: Mirror, do: Callable[[], object]) -> None:
    """Adds all of the memory that is shared with the standby to the most that has been resident."""
    began = time.monotonic()
    do()
    seconds = time.monotonic() - began
    process = Path(f"/proc/{mirror.pid}")
    resident = 1024 * int(re.findall(r"VmHWM:\s*(\d+)", (process / "status").read_text())[0])
    shared = next(fd for fd in (process / "fd").iterdir() if "memfd:pgdiode-page-map" in str(fd.resolve()))
    print(f"{step:58}{seconds:8.3f} s{(resident + 512 * shared.stat().st_blocks) >> 20:6} MB", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-page-map", description=__doc__)
    add = parser.add_argument
    add("--dir", help="for the lab; reads that are not cached need a real disk")
    add("--files", type=arguments.at_least(1), default=10_240)
    add("--file-mb", type=arguments.at_least(1), default=1024)
    add("--seconds", type=float, default=120, help="of load")
    add("--wal-mb-s", type=float, default=3)
    args = parser.parse_args()
    options = Options(receivers=1, mirrors=1, config={"mirror": {"postgres.scrub_hours": 0.003}})

    with arguments.lab_directory(args.dir) as directory, Lab.up(directory, options) as lab:
        historian = lab.historian
        (mirror,) = historian.mirrors
        mirror.stop()
        (pgdata,) = mirror.data_dir.glob("db-*/pgdata")
        command = [mirror.site.program("page_map_bench"), pgdata, args.files, args.file_mb]
        subprocess.run([*map(str, command)], check=True, **mirror.site.popen_arguments())

        def start() -> None:
            mirror.start()
            mirror.wait_for_state("live", timeout=_PATIENCE)

        def serve() -> None:
            with Load(historian, wal_mb_s=args.wal_mb_s) as load:
                for _ in range(4):
                    time.sleep(args.seconds / 4)
                    historian.primary.sql("CHECKPOINT")
                load.finish()

        show("the whole mirror: a start, until it is live", mirror, start)
        show("the whole mirror: under load, and scrubbing", mirror, serve)
        mirror.kill()
        show("the whole mirror: a start after a kill", mirror, start)
        if wrong := compare.differences(historian, _PATIENCE):
            raise LabError("; ".join(wrong))
        if mirror.log().count("built a database") > 1 or not pgdata.exists():
            raise LabError("the mirror rebuilt its database")
    return 0


if __name__ == "__main__":
    arguments.run(main)
