"""Each reading of rights sorts all large objects, and the sender rests 20 times as long as it read."""

import pytest
from steps import time_until
from test_rights_lost_behind_an_audit import held, reads, run
from verdict import open_bug, promise

from lab.plant import PATIENCE

__all__ = ["held"]

A_FEW_SECONDS = 5
SORTED = open_bug("every reading sorts all large objects by age", race=True)


@pytest.mark.long
@pytest.mark.parametrize("objects", [pytest.param(1_000_000, marks=SORTED), 2000])
def test_a_revoked_table_counts_within_a_few_seconds(held, objects):
    fill = f"SELECT count(lo_create(0)) FROM generate_series(1, {objects}); ANALYZE"
    setups = {"ann": fill, "bob": "", "cat": "", "dan": ""}
    h, mirror, _ = held(setups, spool_mb=1024)
    waits = []
    for name in setups:
        run(h, name, "REVOKE ALL ON memos FROM @")
        waits.append(time_until(PATIENCE, lambda: not reads(mirror, name)) or PATIENCE)
    promise(max(waits) < A_FEW_SECONDS, f"revocations took {waits} s")
