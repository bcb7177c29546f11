"""The search for large objects' new owners, and the rest after it, delay no other revocation."""

import pytest
from kits.rights import reads, run
from steps import time_until
from verdict import promise

from lab.plant import PATIENCE


A_FEW_SECONDS = 5


@pytest.mark.long
@pytest.mark.parametrize("objects", [1_000_000, 2000])
def test_a_revoked_table_counts_within_a_few_seconds(held, objects):
    fill = f"SELECT count(lo_create(0)) FROM generate_series(1, {objects}); ANALYZE"
    setups = {"ann": fill, "bob": "", "cat": "", "dan": ""}
    h, mirror, _ = held(setups, spool_mb=1024)
    waits = []
    for name in setups:
        run(h, name, "REVOKE ALL ON memos FROM @")
        waits.append(time_until(PATIENCE, lambda: not reads(mirror, name)) or PATIENCE)
    promise(max(waits) < A_FEW_SECONDS, f"revocations took {waits} s")
