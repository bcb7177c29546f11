"""scripts/bench-quiet: counts the CPU time and the wake-ups of each thread of running labs with no load."""

import argparse
import contextlib
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from lab import arguments
from lab.installation import Lab


class Thread(NamedTuple):
    lab: str
    node: str
    name: str
    id: int


class Use(NamedTuple):
    nanoseconds: int
    wake_ups: int


def sample(labs: list[str]) -> dict[Thread, Use]:
    """A mirror's PostgreSQL counts as a node of its own."""
    uses = {}
    for lab in labs:
        historian = Lab(lab).historian
        for node in (historian.sender, *historian.receivers, *historian.mirrors):
            for index, process in enumerate(node.processes()):
                owner = node.name if index == 0 else f"{node.name}'s PostgreSQL"
                for task in Path(f"/proc/{process.pid}/task").glob("*"):
                    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                        nanoseconds, _, runs = (task / "schedstat").read_text().split()
                        thread = Thread(lab, owner, (task / "comm").read_text().strip(), int(task.name))
                        uses[thread] = Use(int(nanoseconds), int(runs))
    return uses


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/bench-quiet", description=__doc__)
    parser.add_argument("--dir", required=True, action="append", help="a lab's directory; may be repeated")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--threads", action="store_true", help="also show each thread")
    options = parser.parse_args()

    before = sample(options.dir)
    time.sleep(options.seconds)
    cpu: dict[tuple[str, str], Counter[str]] = {}
    wake_ups: dict[tuple[str, str], Counter[str]] = {}
    for thread, use in sample(options.dir).items():
        earlier, node = before.get(thread, Use(0, 0)), (thread.lab, thread.node)
        cpu.setdefault(node, Counter())[thread.name] += use.nanoseconds - earlier.nanoseconds
        wake_ups.setdefault(node, Counter())[thread.name] += use.wake_ups - earlier.wake_ups

    def show(name: str, nanoseconds: int, count: int) -> None:
        print(f"{name:60}{nanoseconds / 1e6 / options.seconds:14.2f}{count / options.seconds:12.1f}")

    print(f"{'':60}{'1/1000 core':>14}{'wake-ups/s':>12}")
    for node, by_name in cpu.items():
        show(" ".join(node), by_name.total(), wake_ups[node].total())
        for name, nanoseconds in by_name.most_common() if options.threads else []:
            if nanoseconds > 0:
                show(f"    {name}", nanoseconds, wake_ups[node][name])
    return 0


if __name__ == "__main__":
    arguments.run(main)
