"""A sender whose quota holds 2 s of WAL keeps up, on a link with ten times the room."""

import time

import pytest
from small_labs import FOR_LINK, bring_up
from steps import noise
from verdict import promise

MB_PER_S = 8


@pytest.mark.long
def test_a_small_spool_keeps_up_with_what_the_link_can_carry(new_lab):
    lab = new_lab(FOR_LINK, config={"sender": {"spool.quota_mb": 16}})
    h = lab.historian
    bring_up(lab)
    began = time.monotonic()
    for n in range(30 * MB_PER_S):
        time.sleep(max(0, began + n / MB_PER_S - time.monotonic()))
        noise(h, 1)
    ended = time.monotonic()
    h.sync(120)
    lag = time.monotonic() - ended
    promise(lag < 3, f"the last commit took {lag:.1f} s")
