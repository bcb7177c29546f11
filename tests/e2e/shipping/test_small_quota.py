"""A receiver keeps to a small quota while it repairs."""

import pytest
from small_labs import FOR_LINK, bring_up
from steps import noise, repeating
from story import during
from verdict import promise

from lab.disk import used_bytes


@pytest.mark.long
def test_a_receiver_keeps_to_a_small_quota(new_lab):
    """It is a quarter of the sender's."""
    quota = 64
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
            h.proxy.cut()
            for _ in during(seconds):
                pass
            h.proxy.mend()
    # The allowance is for its small files.
    promise(most < (quota + 1) << 20, f"{most / 2**20:.1f} MB under a quota of {quota}")
