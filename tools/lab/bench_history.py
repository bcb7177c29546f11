"""scripts/bench-history: how fast the lab's readings are packed on two cores, and into how many bytes."""

import argparse
import os
import resource
import shutil
import time

from lab import arguments
from lab.bench_past import plant, take_snapshot
from lab.load import Load

_DAY = 60
_PATIENCE = 3600


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-history", description=__doc__)
    parser.add_argument("--dir", required=True, help="for the lab")
    parser.add_argument("--megabytes", type=int, default=2000, help="of the database")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    with plant(args, mirrors=1) as lab:
        h = lab.historian
        (mirror,) = h.mirrors
        Load(h, fill_mb=args.megabytes, writers=4, seed=args.seed).wait()
        h.primary.sql("VACUUM readings")
        rows, last = h.primary.sql("SELECT count(*), extract(epoch FROM max(ts)) FROM readings")[0]
        lab.start()
        lab.wait_until_ready(_PATIENCE)
        take_snapshot(h)
        midnight = (last // _DAY + 1) * _DAY * 1000
        mirror.wait_until(
            lambda status: (status["past"]["until_ms"] or 0) > midnight, "pass a day", _PATIENCE
        )
        # The mirror is not reloaded, so only the command packs.
        table = {"time": "ts", "keys": "tag", "plant_keeps_days": 5}
        mirror.configure({"history": {"database": "postgres", "day_seconds": _DAY, "tables.readings": table}})
        lab.site.hand_over(mirror.config_file)
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
        config = f"--config={mirror.home / mirror.config_file.name}"
        for _ in range(args.runs):
            shutil.rmtree(mirror.data_dir / "history", ignore_errors=True)
            (mirror.data_dir / "history.heads").unlink(missing_ok=True)
            began, before = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
            lab.site.run(["taskset", "-c", cores, lab.site.program("pgdiode"), "history", "pack", config])
            took, after = time.monotonic() - began, resource.getrusage(resource.RUSAGE_CHILDREN)
            cpu = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
            size = sum(file.stat().st_size for file in (mirror.data_dir / "history/readings").iterdir())
            print(
                f"{rows} readings in {took:.1f} s, or {rows / took:,.0f} a second, and {cpu:.1f} s of CPU."
                f" Each takes {size / rows:.2f} bytes.",
                flush=True,
            )
    return 0


if __name__ == "__main__":
    arguments.run(main)
