"""A pytest plugin that chooses the tests of each form of scripts/test."""

import collections
import contextlib
from pathlib import Path

import pytest

from .unit_tests import UnitTest, UnitTests, major_version, servers, shared_templates

_PROMISES = set(range(1, 10))  # As the README numbers them.


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--extent", choices=["quick", "usual", "full"], default="usual")


def pytest_configure(config: pytest.Config) -> None:
    config.option.long = config.option.extent == "full"
    if not hasattr(config, "workerinput"):
        stack = contextlib.ExitStack()
        stack.enter_context(shared_templates())
        config.add_cleanup(stack.close)


def pytest_collect_file(file_path: Path, parent: pytest.Collector) -> pytest.Collector | None:
    if file_path != parent.config.rootpath / "tests/testing/CMakeLists.txt":
        return None
    tests: UnitTests = UnitTests.from_parent(parent, path=file_path, nodeid="unit")
    return tests


def _server_of(item: pytest.Item) -> object:
    if isinstance(item, UnitTest):
        return item.pg_bin
    return item.callspec.params.get("pg_bin") if hasattr(item, "callspec") else None


def _usual(items: list[pytest.Item], three: list[str]) -> list[pytest.Item]:
    """A file's unmarked cases take turns among the `three` servers, so that its subject meets them all."""
    chosen = []
    cases: collections.Counter[tuple[object, ...]] = collections.Counter()
    for item in items:
        server = _server_of(item)
        if server is None or item.get_closest_marker("every_version"):
            chosen.append(item)
        elif server in three:
            turn = three[cases[item.path, server] % len(three)]
            marked = item.get_closest_marker("three_versions") is not None
            cases[item.path, server] += not marked
            if marked or server == turn:
                chosen.append(item)
    return chosen


@pytest.hookimpl(tryfirst=True)  # type: ignore[misc]
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    default, by_age = servers()[0], sorted(servers(), key=major_version)
    if config.option.extent == "usual":
        items[:] = _usual(items, list(dict.fromkeys([default, by_age[-1], by_age[0]])))
    elif config.option.extent == "quick":
        items[:] = [item for item in items if _server_of(item) in (None, default)]
        cases: dict[int, pytest.Item] = {}
        for item in items:
            if mark := item.get_closest_marker("promise"):
                cases.setdefault(mark.args[0], item)
        if missing := _PROMISES - cases.keys():
            raise pytest.UsageError(f"no test is marked for the promises {sorted(missing)}")
        items[:] = [item for item in items if isinstance(item, UnitTest) or item in cases.values()]
