"""An empty mirror must refuse both the receiver's base copy and the WAL of its sibling."""

import contextlib

import pytest
from kits.keys import Keeper
from small_labs import FOR_COPIES, bring_up
from steps import within
from story import wait_for_copy
from verdict import promise

from lab import wait_for


@pytest.mark.long
def test_a_sibling_is_not_copied_over_and_over(new_lab):
    lab = new_lab(FOR_COPIES, mirrors=2)
    h = lab.historian
    heir = h.mirrors[1]
    bring_up(lab)
    wait_for_copy(h)
    keeper = Keeper(h)
    (old,), new = keeper.ids("plant"), keeper.rotate()
    keeper.enrol()
    keeper.wait_for(new, "accepted")
    keeper.activate(new)
    keeper.revoke(old)
    keeper.run("keys", "revoke", h.key_file("receiver"), old, "--everything")
    heir.stop()
    heir.wipe()

    plans = set()

    def copies():  # Each saves its plan, whether it goes on from the last or begins afresh.
        with contextlib.suppress(FileNotFoundError):
            plans.add((heir.data_dir / "building-from-sibling/pass").stat().st_mtime_ns)
        return max(len(plans), 1 + heir.log().count("going on with sibling"))

    heir.start()
    wait_for(lambda: "is not the plant's" in heir.log(), "the sibling's WAL to be refused", 120)
    promise(not within(30, lambda: copies() > 2), f"the sibling was copied {copies()} times")
    assert plans
