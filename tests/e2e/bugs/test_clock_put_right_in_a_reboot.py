"""A step of the primary's clock leaves mirrors stale if the sender was rebooting."""

import time

from isolation import SeparateMachine
from small_labs import FOR_PLANT, bring_up
from steps import brief, follows
from verdict import open_bug, promise

from lab import plant
from lab.clock import WrongClock


@open_bug("the step of the primary's clock is taken for a delay on the link")
def test_a_primarys_clock_that_is_put_right_while_the_sender_reboots_is_no_delay(new_lab, after_labs):
    """It was 5 s ahead. The sender has a machine of its own, whose clock is right throughout."""
    lab = new_lab(FOR_PLANT)
    h = lab.historian
    h.primary.stop()
    clock = WrongClock(h.primary)
    after_labs.callback(clock.remove_leftovers)
    clock.set(5)
    plant.start(h.primary)
    bring_up(lab)
    time.sleep(3)
    h.sender.stop()
    clock.set(0)
    time.sleep(8)
    SeparateMachine(h.sender, uptime=30)
    h.sender.start()
    took = follows(h, 30)
    promise(took, f"{took or 30} s after the sender's start the mirror is {brief(h.mirrors[0])}")
