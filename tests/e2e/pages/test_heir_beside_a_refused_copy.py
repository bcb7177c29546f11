"""A sound database from a sibling opens, though a receiver lists a base copy that the mirror must refuse."""

import pytest
from files_tools import settle
from kits.keys import Keeper
from small_labs import FOR_COPIES, bring_up
from steps import brief, serving, within
from story import commit, wait_for_copy
from verdict import promise

from lab import wait_for


def wipe_after_a_rotation(new_lab, refused):
    lab = new_lab(FOR_COPIES, mirrors=2)
    h = lab.historian
    heir, (receiver,) = h.mirrors[1], h.receivers
    bring_up(lab)
    wait_for_copy(h)
    keeper = Keeper(h)
    (old,), new = keeper.ids("plant"), keeper.rotate()
    keeper.enrol()
    keeper.wait_for(new, "accepted")
    keeper.activate(new)
    keeper.revoke(old)
    for _ in range(2):  # So the sibling needs no WAL that the old key signed.
        h.primary.sql("SELECT pg_switch_wal()")
        commit(h)
        settle(h)
    if refused:
        keeper.run("keys", "revoke", h.key_file("receiver"), old, "--everything")
    heir.stop()
    heir.wipe()
    return heir, receiver


@pytest.mark.long
@pytest.mark.parametrize("refused", [True, False])
def test_a_copy_under_a_revoked_key_keeps_no_heir_closed(new_lab, refused):
    heir, receiver = wipe_after_a_rotation(new_lab, refused)
    receiver.stop()  # So the sibling is all that it can build from.
    heir.start()
    wait_for(lambda: "built a database from sibling" in heir.log(), "the mirror to be built again", 120)
    receiver.start()
    wait_for(lambda: serving(heir) or "is not signed" in heir.log(), "the copy to be read", 120)
    promise(within(20, lambda: serving(heir)), str(brief(heir)))


@pytest.mark.long
def test_a_first_build_turns_from_a_refused_copy_to_a_sibling(new_lab):
    heir, _ = wipe_after_a_rotation(new_lab, refused=True)
    heir.start()
    wait_for(lambda: "built a database from sibling" in heir.log(), "the mirror to be built again", 120)
    promise(within(60, lambda: serving(heir)), str(brief(heir)))
