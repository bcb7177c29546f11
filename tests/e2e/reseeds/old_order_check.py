"""A reseed that `at_a_gap` began under 0.5.0 passes no restore that comes after the upgrade.

It needs that release's program, so it is not part of the suite:

    PGDIODE_OLD=/path/to/pgdiode pytest tests/e2e/reseeds/old_order_check.py
"""

import os
import shutil

import pytest
from kits.reseeds import outlast_the_spool, replaced, restore, start_for_a_fork, wait_for_break
from steps import within
from story import commit, newest_row
from verdict import promise

from lab import plant, wait_for
from lab.plant import PATIENCE
from lab.site import Site

# The lab's templates are made by the new program.
pytestmark = pytest.mark.cold


@pytest.mark.parametrize("old", [False, True], ids=["new", "upgraded"])
def test_an_upgraded_mirror_keeps_rows_that_the_plant_then_loses(new_lab, monkeypatch, old):
    program = Site.program

    def old_program(site, name):
        new, copy = program(site, name), site.home / "bin/pgdiode-old"
        if not copy.exists():
            shutil.copy(os.environ["PGDIODE_OLD"], copy)
        return copy if old and name == "pgdiode" else new

    monkeypatch.setattr(Site, "program", old_program)
    h, mirror, _, row = start_for_a_fork(new_lab, sender={"spool.quota_mb": 32})
    h.proxy.cut()
    commit(h)
    outlast_the_spool(h)
    h.proxy.mend()
    mirror.wait_until(lambda status: "building" in status, "want a new database", PATIENCE)

    monkeypatch.setattr(Site, "program", program)
    for node in (*h.receivers, mirror):
        node.stop()
        node.start()
    wait_for(lambda: newest_row(mirror) == row, "the mirror to answer", PATIENCE)
    h.sender.stop()
    restore(h.primary)
    plant.recycle_wal(h.primary)
    h.sender.start()
    wait_for_break(h, "gap")

    assert within(PATIENCE, lambda: replaced(mirror) or "reseed is withdrawn" in mirror.log())
    shown = wait_for(lambda: newest_row(mirror), "the mirror to answer", PATIENCE)
    promise(shown == row, f"the mirror had row {row}, and its newest is now {shown}")
