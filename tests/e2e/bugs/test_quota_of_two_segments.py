"""A receiver keeps to a small quota while it repairs."""

import pytest
from small_labs import FOR_LINK, bring_up
from steps import noise, repeating
from story import during
from verdict import open_bug, promise

from lab.disk import used_bytes

OVER = open_bug("repair may take half of the quota, beside a segment that is never evicted", race=True)


@pytest.mark.long
@pytest.mark.parametrize(
    "quota, cuts", [pytest.param(16, True, marks=OVER), pytest.param(16, False, marks=OVER), (64, True)]
)
def test_a_receiver_keeps_to_a_small_quota(new_lab, quota, cuts):
    """With no cut, the link still has its bursts."""
    lab = new_lab(FOR_LINK, link_mbit=400)
    h = lab.historian
    (receiver,) = h.receivers
    bring_up(lab)
    receiver.stop()
    receiver.configure({"spool.quota_mb": quota})
    receiver.start()
    receiver.wait_until(lambda _: used_bytes(receiver.data_dir) < quota << 20, "be within its quota")
    most = 0

    def measure():
        nonlocal most
        if used_bytes(receiver.data_dir) > most:
            with receiver.frozen():
                most = max(most, used_bytes(receiver.data_dir))

    with repeating(measure, 0.02), repeating(lambda: noise(h, 1), 0.3):
        for seconds in (2, 6, 10, 0):
            for _ in during(8):
                pass
            if cuts:
                h.proxy.cut()
            for _ in during(seconds):
                pass
            h.proxy.mend()
    # The allowance is for its small files.
    promise(most < (quota + 1) << 20, f"{most / 2**20:.1f} MB under a quota of {quota}")
