"""Every test here can run on each PostgreSQL in PGDIODE_PG_BINS.

That is a list of bin directories, separated by colons. The default is all of /usr/lib/postgresql/*/bin.
Without --full, scripts/test picks one of them, unless the test is marked three_versions or every_version.
"""

import functools
import os
import re
import subprocess
import tempfile
from pathlib import Path

import pytest

pytest.register_assert_rewrite("plant_tools")

from kits.standbys import start_with  # noqa: E402, F401


def _bin_dirs():
    if listed := os.environ.get("PGDIODE_PG_BINS"):
        return listed.split(":")
    return sorted(str(initdb.parent) for initdb in Path("/usr/lib/postgresql").glob("*/bin/initdb"))


@functools.cache
def _name(bin_dir):
    version = subprocess.check_output([Path(bin_dir, "postgres"), "--version"], text=True)
    return "pg" + re.search(r"\d+", version)[0]


@pytest.fixture(params=_bin_dirs(), ids=_name)
def pg_bin(request):
    return request.param


@pytest.fixture
def create_lab(create_lab, pg_bin):
    """As for the other end-to-end tests, but with one receiver, and the table that `Writer` fills."""

    def create(**options):
        lab = create_lab(**{"pg_bin": pg_bin, "receivers": 1, **options})
        lab.historian.primary.sql("CREATE TABLE ticks (id bigserial PRIMARY KEY, era text, noise text)")
        return lab

    return create


@pytest.fixture
def add_tablespace():
    """They are outside the lab, because PostgreSQL cannot back up one whose path is over 99 bytes."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as places:

        def add(historian, name):
            place = Path(places, f"space of {name}")
            place.mkdir()
            historian.primary.site.hand_over(Path(places))
            historian.primary.sql(f"CREATE TABLESPACE {name} LOCATION '{place}'")
            historian.primary.sql(
                f"CREATE TABLE {name} TABLESPACE {name} AS SELECT generate_series(1, 10000)"
            )

        yield add
