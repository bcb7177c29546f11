"""An empty mirror must refuse both the receiver's base copy and the WAL of its sibling."""

import pytest
from small_labs import FOR_COPIES, bring_up
from steps import within
from story import wait_for_copy
from test_keys import Keeper
from verdict import promise

from lab import wait_for


@pytest.mark.long
def test_a_sibling_is_not_copied_over_and_over(new_lab):
    lab = new_lab(FOR_COPIES, mirrors=2)
    h = lab.historian
    sibling, heir = h.mirrors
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
    before = len(sibling.log())

    def copies():  # PostgreSQL warns of that file twice in each.
        return sibling.log()[before:].count('skipping special file "./promote"') // 2

    heir.start()
    wait_for(lambda: "is not the plant's" in heir.log(), "the sibling's WAL to be refused", 120)
    promise(not within(30, lambda: copies() > 2), f"the sibling was copied {copies()} times")
