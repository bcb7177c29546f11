"""Marks the tests that open_bugs.py lists as expected to fail."""

from pathlib import Path

from open_bugs import ALWAYS, RACES
from verdict import open_bug


def pytest_collection_modifyitems(items):
    for item in items:
        if item.path.parent == Path(__file__).parent:
            for name in {item.name, item.originalname}:
                if reason := ALWAYS.get(name) or RACES.get(name):
                    item.add_marker(open_bug(reason, race=name in RACES))
