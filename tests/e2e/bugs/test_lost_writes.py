"""A running mirror's disk loses a write, and replay changes that page again. No third mirror can tell."""

import pytest
from files_tools import ask, file_of, settle, wait_for_right_answer
from story import wait_for_copy
from test_proof import fill_loosely, lose_a_write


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
