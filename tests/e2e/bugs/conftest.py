"""Fixtures for the tests of bugs, and the marks that follow from open_bugs.py."""

import contextlib
from pathlib import Path

import pytest
from isolation import Disks, unshared
from open_bugs import ALWAYS, RACES
from verdict import open_bug


def pytest_configure(config):
    config.addinivalue_line("markers", "long: takes minutes, so it runs only with --full")
    config.addinivalue_line("markers", "long_while_open: the same, for as long as open_bugs.py lists it")


def pytest_collection_modifyitems(config, items):
    for item in items:
        if item.path.parent != Path(__file__).parent:
            continue
        listed = {item.name, item.originalname} & (ALWAYS.keys() | RACES.keys())
        for name in listed:
            item.add_marker(open_bug(ALWAYS.get(name) or RACES[name], race=name in RACES))
        long = item.get_closest_marker("long") or (listed and item.get_closest_marker("long_while_open"))
        if long and not config.getoption("full", False):
            item.add_marker(pytest.mark.skip("takes minutes, so it needs --full"))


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
