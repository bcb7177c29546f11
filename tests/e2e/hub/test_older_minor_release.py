"""A hub's library loads in minor releases of PostgreSQL that are older than its headers."""

import subprocess

import pytest
from hub_tools import HUB_SERVERS

from lab import build
from lab.hub import major_of


@pytest.mark.parametrize("major", map(major_of, HUB_SERVERS))
def test_it_calls_no_macro_that_has_become_a_function(major):
    library = build.program(f"pgdiode-hub-pg{major}.so")
    needed = subprocess.check_output(["nm", "--dynamic", "--undefined-only", library], text=True)
    assert "palloc" in needed
    assert "DatumGetHeapTupleHeader" not in needed
