"""An outage needs no operator if the sender's spool holds three times its log."""

import time

import pytest
from small_labs import FOR_LINK, bring_up
from steps import brief, noise, repeating, serving, state, within
from verdict import open_bug, promise


@pytest.mark.long
@open_bug("repair of several segments shares the little room, so the first is never kept", race=True)
def test_a_cut_heals_at_a_receiver_that_is_smaller_than_the_sender(new_lab):
    """The cut takes 30 MB. The sender may hold 256 MB, and the receiver 48."""
    lab = new_lab(FOR_LINK, config={"receiver": {"spool.quota_mb": 48}})
    h = lab.historian
    bring_up(lab)
    (mirror,), (receiver,) = h.mirrors, h.receivers
    noise(h, 20)
    h.sync()
    with repeating(lambda: noise(h, 1), 0.3):
        h.proxy.cut()
        time.sleep(10)
        stood_at = mirror.status()["received_lsn"]
        h.proxy.mend()
        within(120, lambda: serving(mirror) or state(mirror) == "halted/gap")
        healed = within(3, lambda: serving(mirror))
    promise(healed, f"from {stood_at}: {brief(mirror)}; the receiver: {brief(receiver)}")
