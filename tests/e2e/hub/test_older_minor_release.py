"""A hub's library, and a mirror's, load in minor releases of PostgreSQL that are older than their headers."""

import subprocess

import pytest
from hub_tools import HUB_SERVERS

from lab import build
from lab.hub import major_of

# Minor releases added these, and made macros or inline functions of their headers call them.
ADDED = ("DatumGetHeapTupleHeader", "heap_datum_", "heap_tuple_set_datum", "heap_compute_data_size_ext")


@pytest.mark.parametrize("name", ["pgdiode-hub", "pgdiode"])
@pytest.mark.parametrize("major", map(major_of, HUB_SERVERS))
def test_it_calls_no_macro_that_has_become_a_function(major, name):
    library = build.program(f"{name}-pg{major}.so")
    needed = subprocess.check_output(["nm", "--dynamic", "--undefined-only", library], text=True).split()
    assert "palloc" in needed
    assert [symbol for symbol in needed if symbol.startswith(ADDED)] == []
