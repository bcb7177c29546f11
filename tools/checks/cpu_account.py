"""Adds up the processor time of each directory's tests, and holds it against tools/checks/budgets.txt.

A lab's daemons outlive their parents, so a worker's own usage leaves them out. Each worker therefore gives
what it starts a mark, which scripts/test reads as it reaps an orphan. The mark is the limit on file locks,
which Linux passes on to children, keeps for a zombie, and has not enforced since 2.4.
"""

import collections
import contextlib
import resource
from pathlib import Path

_RLIMIT_LOCKS = 10
_FIRST_MARK = 1 << 30
_BUDGETS = {
    name: int(seconds)
    for seconds, name in map(str.split, Path(__file__).with_name("budgets.txt").read_text().splitlines())
}
_DIRECTORIES = list(_BUDGETS)
_LEDGER = "cpu.txt"


def directory_of(node_id: str) -> str:
    """The longest name in the budgets with which the test's name begins."""
    return max((name for name in _DIRECTORIES if node_id.startswith(name)), key=len, default="")


def mark_children(directory: str) -> None:
    if directory:
        hard = resource.getrlimit(_RLIMIT_LOCKS)[1]
        with contextlib.suppress(ValueError):  # The hard limit is lower.
            resource.setrlimit(_RLIMIT_LOCKS, (_FIRST_MARK + _DIRECTORIES.index(directory), hard))


def directory_of_process(pid: int) -> str:
    """Empty if no test has started it."""
    with contextlib.suppress(OSError):
        index = resource.prlimit(pid, _RLIMIT_LOCKS)[0] - _FIRST_MARK
        if index in range(len(_DIRECTORIES)):
            return _DIRECTORIES[index]
    return ""


def charge(reports: Path, directory: str, seconds: float) -> None:
    """Any number of processes may call this at once."""
    if directory:
        with (reports / _LEDGER).open("a") as ledger:
            ledger.write(f"{seconds:.3f} {directory}\n")


def table(reports: Path) -> str:
    """Empty if nothing was charged."""
    used: dict[str, float] = collections.defaultdict(float)
    with contextlib.suppress(FileNotFoundError):
        for seconds, directory in map(str.split, (reports / _LEDGER).read_text().splitlines()):
            used[directory] += float(seconds)
    return "".join(
        f"{seconds:7.0f} of {_BUDGETS[name]:5} CPU s {name}{'  OVER BUDGET' * (seconds > _BUDGETS[name])}\n"
        for name, seconds in sorted(used.items(), key=lambda each: -each[1])
    )
