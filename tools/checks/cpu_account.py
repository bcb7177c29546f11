"""Adds up the processor time of each test, and holds each directory's against tools/checks/budgets.txt.

A lab's daemons outlive their parents, so a worker's own usage leaves them out. Each worker therefore marks
what it starts with the test's number, which scripts/test reads as it reaps an orphan. The mark is the limit
on file locks, which Linux passes on to children, keeps for a zombie, and has not enforced since 2.4.
"""

import collections
import contextlib
import resource
from pathlib import Path

_RLIMIT_LOCKS = 10
_MARKS = range(1 << 30, 1 << 31)
_BUDGETS = {
    name: int(seconds)
    for seconds, name in map(str.split, Path(__file__).with_name("budgets.txt").read_text().splitlines())
}
_LEDGER = "cpu_ledger.txt"


def mark_children(test: int) -> None:
    hard = resource.getrlimit(_RLIMIT_LOCKS)[1]
    with contextlib.suppress(ValueError):  # The hard limit is lower.
        resource.setrlimit(_RLIMIT_LOCKS, (_MARKS[test], hard))


def test_of_process(pid: int) -> int | None:
    """None if no test has started it."""
    with contextlib.suppress(OSError, ValueError):
        return _MARKS.index(resource.prlimit(pid, _RLIMIT_LOCKS)[0])
    return None


def charge(reports: Path, test: int, seconds: float, node_id: str = "") -> None:
    """Any number of processes may call this at once. One of them must name the test."""
    with (reports / _LEDGER).open("a") as ledger:
        ledger.write(f"{test} {seconds:.3f} {node_id}\n")


def by_test(reports: Path) -> list[tuple[float, str]]:
    """The costliest first."""
    used: dict[str, float] = collections.defaultdict(float)
    names = {}
    with contextlib.suppress(FileNotFoundError):
        for line in (reports / _LEDGER).read_text().splitlines():
            test, seconds, node_id = line.split(" ", 2)
            used[test] += float(seconds)
            if node_id:
                names[test] = node_id
    return sorted(((used[test], node_id) for test, node_id in names.items()), reverse=True)


def table(tests: list[tuple[float, str]]) -> str:
    """A test counts under the longest name in the budgets with which its own begins."""
    used: dict[str, float] = collections.defaultdict(float)
    for seconds, node_id in tests:
        if names := [name for name in _BUDGETS if node_id.startswith(name)]:
            used[max(names, key=len)] += seconds
    return "".join(
        f"{seconds:7.0f} of {_BUDGETS[name]:5} CPU s {name}{'  OVER BUDGET' * (seconds > _BUDGETS[name])}\n"
        for name, seconds in sorted(used.items(), key=lambda each: -each[1])
    )
