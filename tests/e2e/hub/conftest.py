"""The tests of each file share their plants and hubs."""

import contextlib
import dataclasses

import pytest
from hub_tools import SMALLEST

from lab import Lab


@pytest.fixture(scope="module")
def create_plant(tmp_path_factory, templates, memory):
    """`create_plant(**options)` makes a lab of one historian, in which only the primary runs so far."""
    with contextlib.ExitStack() as stack:

        def create(**options):
            options = dataclasses.replace(SMALLEST, **options)
            lab = Lab.create(tmp_path_factory.mktemp("plant"), options, templates, memory)
            stack.callback(lab.remove)
            stack.callback(lab.require_no_sanitizer_report)
            stack.callback(lab.stop)
            return lab

        yield create


@pytest.fixture
def hub(shared_hub):
    """The file's `shared_hub`, whose configuration is put back after the test."""
    before = shared_hub.config_file.read_text()
    yield shared_hub
    shared_hub.config_file.write_text(before)
    for file in shared_hub.sql_dir.iterdir():
        file.unlink()
    shared_hub.reload()
