"""Fixtures for the end-to-end tests. docs/internals/lab.md describes the lab's API."""

import contextlib
import dataclasses
import fcntl
import itertools
import os
import shutil

import psutil
import pytest
from isolation import Disks, unshared

from lab import Lab, Options
from lab.templates import Templates

pytest.register_assert_rewrite("kits")

from kits.outages import halted  # noqa: E402, F401
from kits.pgbouncer import bounced_site  # noqa: E402, F401
from kits.rights import held  # noqa: E402, F401

# Many labs run at once, so each is as small as a test can usually do with.
SMALL = Options(mirrors=1, spool_mb=1024, buffers_mb=64)
# With less memory free, a new lab goes on the disk, since those that are in memory may still grow.
_SPARE = 32 << 30


def pytest_addoption(parser):
    parser.addoption("--long", action="store_true", help="also run the tests that take minutes")
    parser.addoption("--full", action="store_true", help="as --long, with a real plant's sizes and durations")
    parser.addoption("--keep-labs", action="store_true", help="leave each lab's files in place")


def pytest_collection_modifyitems(config, items):
    if config.getoption("long", False) or config.getoption("full", False):
        return
    for item in items:
        if item.get_closest_marker("long"):
            item.add_marker(pytest.mark.skip("takes minutes, so it needs --long"))
        elif any(mark.kwargs.get("strict") is False for mark in item.iter_markers("xfail")):
            item.add_marker(pytest.mark.skip("shows a race and cannot fail, so it needs --long"))


@pytest.fixture
def size(request):
    """`size(quick, full)` is the second value under --full, and otherwise the first."""
    return lambda quick, full: full if request.config.getoption("full", False) else quick


@pytest.fixture(scope="session")
def templates(request, tmp_path_factory):
    """All workers of a run share them, and the last to finish removes them."""
    run = tmp_path_factory.getbasetemp()
    if hasattr(request.config, "workerinput"):
        run = run.parent
    users = os.open(run, os.O_RDONLY)
    fcntl.flock(users, fcntl.LOCK_SH)
    yield Templates(run / "templates")
    with contextlib.suppress(BlockingIOError):
        fcntl.flock(users, fcntl.LOCK_EX | fcntl.LOCK_NB)
        shutil.rmtree(run / "templates", ignore_errors=True)
    os.close(users)


@pytest.fixture(scope="session")
def memory(request):
    """A tmpfs for labs' files, which vanishes with this worker. None under --full, or if none can be mounted.

    /dev/shm would not do. A standby's sandbox allows all of it, so no test would meet the sandbox.
    """
    with contextlib.ExitStack() as stack:
        place = None
        if not request.config.getoption("full", False):
            with contextlib.suppress(pytest.skip.Exception):
                stack.enter_context(unshared("mnt"))
                place = Disks(stack).in_memory(psutil.virtual_memory().total >> 20)
        yield place


@pytest.fixture
def create_lab(request, tmp_path, templates, memory):
    """`create_lab(**options)` makes a lab in which only the primaries run so far.

    `options` are those of `Options`, over SMALL. The lab goes down with the test. The end of each log is
    printed, which pytest shows if the test fails.
    """
    numbers = itertools.count(1)

    def create(**options):
        number = next(numbers)
        # A test's second lab is another plant, so it needs a system identifier of its own.
        cold = number > 1 or request.node.get_closest_marker("cold")
        on_disk = request.node.get_closest_marker("real_disk") or psutil.virtual_memory().available < _SPARE
        lab = Lab.create(
            tmp_path / f"lab{number}",
            dataclasses.replace(SMALL, **options),
            None if cold else templates,
            None if on_disk else memory,
        )

        def finish():
            for daemon in lab.daemons:
                print(daemon.log_tail(30))
            lab.stop()
            try:
                lab.require_no_sanitizer_report()
            finally:
                if request.config.getoption("keep_labs", False):
                    lab.down()
                else:
                    lab.remove()

        request.addfinalizer(finish)
        return lab

    return create


@pytest.fixture
def start_lab(create_lab):
    """As `create_lab`, but returns once every mirror answers and, with `settle`, no node owes any work.

    `prepare(historian)` runs before the sender.
    """

    def start(prepare=lambda historian: None, settle=True, **options):
        lab = create_lab(**options)
        for historian in lab.historians:
            prepare(historian)
        lab.start()
        lab.wait_until_ready()
        if settle:
            lab.settle()
        return lab

    return start


@pytest.fixture(autouse=True)
def after_labs():
    """An ExitStack that is closed once the test's labs are down."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def cleanup(create_lab):
    """An ExitStack that is closed before they go down."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def new_lab(create_lab):
    """`new_lab(kind, **options)` is `create_lab` for one of the kinds in small_labs.py."""

    def create(kind, **options):
        lab = create_lab(**kind.options(**options))
        if kind.schema:
            lab.historian.primary.sql(kind.schema)
        return lab

    return create


@pytest.fixture
def disks(after_labs):
    """File systems that only this test and what it starts can see."""
    after_labs.enter_context(unshared("mnt"))
    return Disks(after_labs)


@pytest.fixture
def own_network(after_labs):
    """The test, and what it starts, have a network with nothing but a loopback device."""
    after_labs.enter_context(unshared("net"))
