"""A base copy is of use even if no spool can hold the WAL that is written while it crosses."""

import pytest
from small_labs import FOR_COPIES
from steps import brief, missed, noise, shows, within
from story import commit, write
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


@pytest.mark.long
def test_a_first_copy_outlasts_its_wal_in_the_spools(new_lab):
    lab = new_lab(FOR_COPIES, spool_mb=32, config={"sender": {"copy.max_mb_per_s": 3}})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    write(h, 32)
    lab.start()
    mirror.wait_until(lambda status: status.get("building", {}).get("bytes"), "take the copy", PATIENCE)
    spools = [node.data_dir / "spool" for node in (h.sender, *h.receivers)]
    run = h.sender.log().split(" in run ")[-1].split()[0]
    noise(h, 1)
    first = max(spools[0].glob(f"{run}-*.seg")).name

    def is_gone():
        noise(h, 1)
        return not any(file.name <= first for spool in spools for file in spool.glob(f"{run}-*.seg"))

    wait_for(is_gone, "the copy's first WAL to be evicted", PATIENCE, 0.2)
    if "has been sent in full" in h.sender.log():
        missed("the copy has ended")
    row = commit(h)
    within(PATIENCE, lambda: shows(mirror, row) or "no longer be completed" in mirror.log())
    promise(shows(mirror, row), brief(mirror))
