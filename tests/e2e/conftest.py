"""Fixtures for the end-to-end tests. docs/internals/lab.md describes the lab's API."""

import contextlib
import dataclasses
import itertools
import shutil

import pytest
from isolation import Disks, unshared

from lab import Lab, Options

# Many labs run at once, so each is as small as a test can usually do with.
SMALL = Options(mirrors=1, spool_mb=1024, buffers_mb=64)


def pytest_addoption(parser):
    parser.addoption("--full", action="store_true", help="use a real plant's sizes and durations")
    parser.addoption("--keep-labs", action="store_true", help="leave each lab's files in place")


def pytest_collection_modifyitems(config, items):
    for item in items:
        if item.get_closest_marker("long") and not config.getoption("full", False):
            item.add_marker(pytest.mark.skip("takes minutes, so it needs --full"))


@pytest.fixture
def size(request):
    """`size(quick, full)` is the second value under --full, and otherwise the first."""
    return lambda quick, full: full if request.config.getoption("full", False) else quick


@pytest.fixture
def create_lab(request, tmp_path):
    """`create_lab(**options)` makes a lab in which only the primaries run so far.

    `options` are those of `Options`, over SMALL. The lab goes down with the test. The end of each log is
    printed, which pytest shows if the test fails.
    """
    numbers = itertools.count(1)

    def create(**options):
        lab = Lab.create(tmp_path / f"lab{next(numbers)}", dataclasses.replace(SMALL, **options))

        def finish():
            for daemon in lab.daemons:
                print(daemon.log_tail(30))
            lab.down()
            try:
                lab.require_no_sanitizer_report()
            finally:
                if not request.config.getoption("keep_labs", False):
                    shutil.rmtree(lab.directory)

        request.addfinalizer(finish)
        return lab

    return create


@pytest.fixture
def start_lab(create_lab):
    """As `create_lab`, but returns once every mirror answers. `prepare(historian)` runs before the sender."""

    def start(prepare=lambda historian: None, **options):
        lab = create_lab(**options)
        for historian in lab.historians:
            prepare(historian)
        lab.start()
        lab.wait_until_ready()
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
