"""A pytest plugin that runs all tests in one pool, longest first, and keeps cores for the `timed` ones."""

import collections
import dataclasses
import json
import os
from pathlib import Path
from typing import Any

import psutil
import pytest
from xdist.scheduler import LoadScheduling  # type: ignore[import]

from . import cpu_account

_DURATIONS = Path(__file__).with_name("durations.txt")
_LISTED_FROM_S = 20
_BYTES_PER_WORKER = 3 << 30
_TIMED_DONE = "timed_done"  # A file among the reports.


@dataclasses.dataclass(frozen=True)
class Layout:
    """Which cores the workers run on, until the timed tests are done. From then on all share every core.

    A test waits for about a third of its time, so there are somewhat more workers than cores.
    """

    timed_cores: list[int]
    other_cores: list[int]
    timed_workers: int
    workers: int

    @staticmethod
    def of(cores: list[int], free_bytes: int) -> "Layout":
        fit = max(free_bytes // _BYTES_PER_WORKER, 1)
        workers = min(len(cores), fit)
        if workers < 8:  # No core can be spared, so every test gets two.
            return Layout([], cores, 0, max(min(len(cores) // 2, fit), 1))
        timed = round(workers / 8)
        return Layout(cores[-2 * timed :], cores[: -2 * timed], timed, min(workers + timed, fit))


@dataclasses.dataclass
class Batch:
    """Tests that one worker runs in a row, by their places in the collection."""

    tests: list[int] = dataclasses.field(default_factory=list)
    seconds: float = 0
    timed: bool = False
    name: str = ""  # In the list of durations.


def _function_of(node_id: str) -> str:
    """Without file and parameters, so that a test keeps its duration when it moves."""
    return node_id.partition("[")[0].rpartition("::")[2]


def plan(items: list[pytest.Item]) -> list[Batch]:
    """Longest first. Tests that share a fixture of their module stay together, so that it is set up once."""
    lines = (line.split(maxsplit=1) for line in _DURATIONS.read_text().splitlines())
    listed = {name: float(seconds) for seconds, name in lines}
    batches: dict[object, Batch] = collections.defaultdict(Batch)
    for index, item in enumerate(items):
        fixtures = item._fixtureinfo.name2fixturedefs if isinstance(item, pytest.Function) else {}
        shares = any(found[-1].scope in ("class", "module") for found in fixtures.values())
        guess = 120 if item.get_closest_marker("long") else 10 if "create_lab" in fixtures else 1
        batch = batches[item.path if shares else index]
        batch.tests.append(index)
        batch.name = item.path.name if shares else _function_of(item.nodeid)
        if not item.get_closest_marker("skip"):
            seconds = listed.get(_function_of(item.nodeid), guess)
            batch.seconds = listed.get(batch.name, batch.seconds + seconds)
            batch.timed |= item.get_closest_marker("timed") is not None
    return sorted(batches.values(), key=lambda batch: -batch.seconds)


class LongestFirst(LoadScheduling):  # type: ignore[misc]
    def __init__(self, config: pytest.Config, log: object, reports: Path) -> None:
        super().__init__(config, log)
        self._reports = reports
        self.plan: list[Batch] = []
        self._batches: list[Batch] = []  # Those that no worker has yet.
        self._timed_left: set[int] = set()

    def schedule(self) -> None:
        if getattr(self, "collection") is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = next(iter(self.node2collection.values()))
            self.plan = [Batch(**each) for each in json.loads((self._reports / "plan.json").read_text())]
            self._batches = list(self.plan)
            self._timed_left = {test for batch in self.plan if batch.timed for test in batch.tests}
            self.pending[:] = range(len(self.collection))
            for node in self.nodes:  # One each to begin with, so that the longest all start at once.
                self._send_batch(node)
        for node in self.nodes:
            self.check_schedule(node)

    def check_schedule(self, node: Any, duration: float = 0) -> None:
        # A worker starts a test only when it knows the next, or that there is none.
        while not node.shutting_down and len(self.node2pending[node]) < 2:
            if not self._send_batch(node):
                node.shutdown()

    def mark_test_complete(self, node: Any, item_index: int, duration: float = 0) -> None:
        self._timed_left.discard(item_index)
        if not self._timed_left:
            (self._reports / _TIMED_DONE).touch()
        super().mark_test_complete(node, item_index, duration)

    def remove_node(self, node: Any) -> str | None:
        """Returns the test in which the worker crashed, which is not run again."""
        crashed, *waiting = self.node2pending.pop(node) or [None]
        if waiting:
            self._batches.insert(0, Batch(waiting, timed=node.workerinput["timed"]))
            self.pending.extend(waiting)
        return None if crashed is None else str(self.collection[crashed])

    def _send_batch(self, node: Any) -> bool:
        if any(each.workerinput["timed"] for each in self.nodes):
            batch = next((each for each in self._batches if each.timed == node.workerinput["timed"]), None)
            if not batch and node.workerinput["timed"]:
                batch = next(iter(self._batches), None)
        else:
            batch = next(iter(self._batches), None)
        if not batch:
            return False
        self._batches.remove(batch)
        for test in batch.tests:
            self.pending.remove(test)
        self.node2pending[node] += batch.tests
        node.send_runtest_some(batch.tests)
        return True


class Controller:
    def __init__(self, layout: Layout, reports: Path) -> None:
        self._layout = layout
        self._reports = reports
        self._timed_nodes: set[object] = set()
        self._seconds: dict[str, float] = collections.defaultdict(float)
        self._timed: set[str] = set()
        self._failed: set[str] = set()
        self._unjudged: dict[str, str] = {}  # With why.
        self._long = 0
        self._scheduler: LongestFirst | None = None

    def pytest_xdist_make_scheduler(self, config: pytest.Config, log: object) -> LongestFirst:
        self._scheduler = LongestFirst(config, log, self._reports)
        return self._scheduler

    def pytest_configure_node(self, node: Any) -> None:
        timed = len(self._timed_nodes) < self._layout.timed_workers
        if timed:
            self._timed_nodes.add(node)
        node.workerinput.update(
            timed=timed,
            cores=self._layout.timed_cores if timed else self._layout.other_cores,
            all_cores=self._layout.other_cores + self._layout.timed_cores,
        )

    def pytest_testnodedown(self, node: object) -> None:
        self._timed_nodes.discard(node)

    def _announce(self, report: pytest.CollectReport | pytest.TestReport) -> None:
        """pytest itself says what has failed only when all tests have ended."""
        self._failed.add(report.nodeid)
        print(f"\nFAILED: {report.nodeid}", flush=True)
        with (self._reports / "failures.txt").open("a") as failures:
            print(f"FAILED: {report.nodeid}", report.longreprtext, report.capstdout, sep="\n", file=failures)

    def pytest_collectreport(self, report: pytest.CollectReport) -> None:
        if report.failed:
            self._announce(report)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._seconds[report.nodeid] += report.duration
        if "timed" in report.keywords:
            self._timed.add(report.nodeid)
        if report.failed:
            self._announce(report)
        elif report.passed and hasattr(report, "wasxfail"):
            self._unjudged[report.nodeid] = "its open bug did not show"
        elif report.skipped and isinstance(report.longrepr, tuple):
            if "needs --long" in (why := report.longrepr[2].removeprefix("Skipped: ").strip()):
                self._long += 1
            else:
                self._unjudged[report.nodeid] = " ".join(why.split())[-200:]

    def pytest_sessionfinish(self) -> None:
        slowest = sorted(self._seconds.items(), key=lambda each: -each[1])
        longest: dict[str, float] = collections.defaultdict(float)
        if scheduler := self._scheduler:
            for batch in scheduler.plan:
                seconds = sum(self._seconds.get(scheduler.collection[test], 0) for test in batch.tests)
                longest[batch.name] = max(longest[batch.name], seconds)
        table = (
            f"{seconds:.0f} {name}\n"
            for name, seconds in sorted(longest.items())
            if seconds >= _LISTED_FROM_S
        )
        (self._reports / _DURATIONS.name).write_text("".join(table))

        kinds: dict[str, list[float]] = collections.defaultdict(list)
        for test, seconds in slowest:
            kind = "timed" if test in self._timed else "unit" if test.startswith("unit::") else "other"
            kinds[kind].append(seconds)
        lines = [
            f"{len(each)} {kind} tests kept workers busy for {sum(each):.0f} s"
            for kind, each in kinds.items()
        ]
        lines += [f"{seconds:6.0f} s {test}" for test, seconds in slowest[:10]]
        lines += [f"{self._long} long tests were left to --full"] * (self._long > 0)
        lines += [f"NO VERDICT: {test}: {why}" for test, why in sorted(self._unjudged.items())]
        lines += [f"FAILED: {test}" for test in sorted(self._failed)]
        (self._reports / "summary.txt").write_text("".join(f"{line}\n" for line in lines))


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--reports", type=Path, default="build/checks", help="where the plan and the summary go")


def _layout() -> Layout:
    free = psutil.virtual_memory().available
    limit = Path("/sys/fs/cgroup/memory.max")
    if limit.exists() and (said := limit.read_text().strip()).isdigit():
        free = min(free, int(said))
    return Layout.of(sorted(os.sched_getaffinity(0)), free)


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
def pytest_cmdline_main(config: pytest.Config) -> Any:
    if worker := getattr(config, "workerinput", None):
        os.sched_setaffinity(0, worker["cores"])
        # Linux may share the processors out by session, and each process of PostgreSQL has one of its own.
        os.setsid()
    else:
        layout = _layout()
        config.option.numprocesses = config.option.numprocesses or layout.workers
        config.option.reports.mkdir(parents=True, exist_ok=True)
        (config.option.reports / _TIMED_DONE).unlink(missing_ok=True)
        config.pluginmanager.register(Controller(layout, config.option.reports))
    yield


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
def pytest_runtest_protocol(item: pytest.Item) -> Any:
    if (worker := getattr(item.config, "workerinput", None)) and (
        item.config.option.reports / _TIMED_DONE
    ).exists():
        os.sched_setaffinity(0, worker["all_cores"])
    test = item.session.items.index(item)
    cpu_account.mark_children(test)
    before = sum(os.times()[:4])  # This worker's, and that of the children that it has reaped.
    yield
    cpu_account.charge(item.config.option.reports, test, sum(os.times()[:4]) - before, item.nodeid)


@pytest.hookimpl(tryfirst=True)  # type: ignore[misc]
def pytest_collection_finish(session: pytest.Session) -> None:
    """The controller collects nothing, so it learns the tests' marks from a worker."""
    if getattr(session.config, "workerinput", {}).get("workerid") == "gw0":
        batches = [dataclasses.asdict(batch) for batch in plan(session.items)]
        (session.config.option.reports / "plan.json").write_text(json.dumps(batches))
