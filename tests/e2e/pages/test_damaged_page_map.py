"""A running mirror's page map is damaged together with a page that it describes."""

import os

import pytest
from files_tools import PAGE, ask, builds, file_of, fill, overwrite, pgdata, settle, wait_for_right_answer

ROOTS = 2 * 4096
HARMS = {
    # Zeros are the tag of a page of zeros, so only the block's checksum tells.
    "zeroed": lambda path: overwrite(path, ROOTS, bytes(path.stat().st_size - ROOTS)),
    "cut_short": lambda path: os.truncate(path, ROOTS),
}


@pytest.mark.parametrize("harm", HARMS)
def test_a_damaged_page_map_lets_no_wrong_page_through(start_lab, harm):
    h = start_lab(fill, receivers=1).historian
    (mirror,) = h.mirrors
    right, table, built = ask(h.primary), file_of(h, mirror, "samples"), builds(mirror)
    settle(h)
    mirror.stop()
    mirror.start()
    mirror.wait_for_state("live")

    HARMS[harm](pgdata(mirror) / "pgdiode.pagemap")
    overwrite(table, 7 * PAGE, bytes(PAGE))
    wait_for_right_answer(mirror, right)
    assert "pgdiode.pagemap fails its checksum" in mirror.log()
    assert builds(mirror) == built + 1
