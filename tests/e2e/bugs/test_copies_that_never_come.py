"""A first copy that was lost comes only with its repeat, though a sender could repair it."""

from kits.copies import lose_the_first_copy_and_change_senders
from steps import brief, serving, within
from verdict import open_bug, promise


@open_bug("the copy is only in the spool of the sender that is now silent")
def test_a_first_copy_that_was_lost_comes_after_the_spare_has_taken_over(new_lab):
    mirror = lose_the_first_copy_and_change_senders(new_lab)
    promise(within(20, lambda: serving(mirror)), f"20 s after the fibre was mended: {brief(mirror)}")
