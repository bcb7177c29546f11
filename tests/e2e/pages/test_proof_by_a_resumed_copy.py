"""Any base copy proves a mirror's pages."""

import pytest
from files_tools import builds, settle
from kits.damage import count, fill_loosely, harm
from small_labs import FOR_COPIES, bring_up
from steps import brief, within
from story import wait_for_copy
from verdict import promise

from lab import copies, wait_for


@pytest.mark.long
def test_a_copy_that_was_resumed_proves_a_lone_mirrors_pages(new_lab):
    lab = new_lab(FOR_COPIES, checksums=True, buffers_mb=16, config={"sender": {"copy.max_mb_per_s": 8}})
    h = lab.historian
    (mirror,) = h.mirrors
    fill_loosely(h)
    copies.add_history(h, 40)
    bring_up(lab)
    first = wait_for_copy(h)
    settle(h)
    harm(h, mirror)
    settle(h)
    h.sender.run("resend", "--copy")
    h.sender.wait_until(lambda status: 0 < copies.copy_of(status).get("bytes", 0) < 30e6, "begin a copy")
    copies.interrupt(h, "sender", 0.6)
    wait_for(lambda: "goes on in another pass" in h.sender.log(), "the copy to be resumed")
    copies.wait_until_sent(h)
    assert wait_for_copy(h) != first
    settle(h)
    right = count(h.primary)
    mended = within(30, lambda: builds(mirror) == 2 and count(mirror) == right)
    promise(mended, f"{right} rows on the plant; after {builds(mirror)} builds it is {brief(mirror)}")
