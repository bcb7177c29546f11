"""A running mirror's disk loses a write, and replay changes that page again. No third mirror can tell."""

import contextlib

import pytest
from files_tools import ask, file_of, settle, wait_for_right_answer
from kits.damage import fill_loosely, harm, lose_a_write
from steps import brief, within
from story import wait_for_copy
from verdict import promise

from lab import LabError, wait_for


@pytest.mark.parametrize("mirrors", [1, 2])
def test_a_page_that_has_lost_a_write_is_neither_served_nor_replayed_upon(start_lab, mirrors):
    h = start_lab(fill_loosely, receivers=1, buffers_mb=16, mirrors=mirrors).historian
    wait_for_copy(h)
    settle(h)
    lose_a_write(h, file_of(h, h.mirrors[0], "samples"))
    right = ask(h.primary)
    assert right[0] == 99_899
    for mirror in h.mirrors:
        wait_for_right_answer(mirror, right)


def test_a_patch_that_holds_the_page_shows_a_lone_mirror_that_it_is_wrong(start_lab):
    """The page has the right checksum and LSN, as one that an earlier release has replayed upon."""
    h = start_lab(fill_loosely, receivers=1, buffers_mb=16).historian
    mirror, before = h.mirrors[0], wait_for_copy(h)
    settle(h)
    since = h.primary.lsn()
    harm(h, mirror)
    settle(h)
    h.sender.run("resend", "--since", since)
    wait_for(lambda: wait_for_copy(h) != before, "the patch")
    with contextlib.suppress(LabError):  # It may have found the page already, and be changing databases.
        settle(h)
    found = within(12, lambda: "other bytes in page 0" in mirror.log(), 0.5)
    promise(found, f"{ask(mirror)} for {ask(h.primary)}: {brief(mirror)}")
    wait_for_right_answer(mirror, ask(h.primary))
