"""Each node's status lists the work that it still owes, and a lab settles once all of it is done."""

import pytest
from kits.vaults import periods
from restore_tools import KEEPS_PAST
from small_labs import FOR_READERS
from story import commit

from lab import LabError


def test_a_lab_settles_only_once_the_copy_has_crossed_and_the_vault_has_it(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    commit(h)
    lab.start()
    lab.settle()
    for node in h.sender, *h.receivers, mirror:
        assert node.status()["owed"] in ([], ["holes"])  # The next burst may open a hole at any time.
    assert periods(mirror)[-1]["signed_copies"] == 1

    h.primary.stop()
    h.sender.run("resend", "--copy")
    with pytest.raises(LabError, match="still owed.*h1-sender.*base_copy"):
        lab.settle(timeout=1)
    h.primary.bring_up()
    lab.settle()
    assert h.sender.status()["owed"] == []
    assert periods(mirror)[-1]["signed_copies"] == 2
