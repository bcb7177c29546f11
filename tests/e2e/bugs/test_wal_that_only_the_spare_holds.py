"""WAL that only the spare holds waits for repair."""

from kits.copies import bring_back, hand_over_to_an_empty_spare, send_a_copy_from
from small_labs import FOR_LINK, bring_up
from steps import brief, shows, within
from story import commit
from verdict import open_bug, promise


@open_bug("only one sender repairs, and this one has a copy to repair")
def test_a_cut_heals_though_the_new_sender_has_just_sent_a_copy(new_lab):
    lab = new_lab(FOR_LINK, senders=2)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    bring_up(lab)
    old, new = h.wait_for_spare()
    h.sync()
    h.proxy.cut()
    row = commit(h)
    hand_over_to_an_empty_spare(h, old, new)
    send_a_copy_from(new)
    bring_back(old)
    h.proxy.mend()
    promise(within(10, lambda: shows(mirror, row)), brief(mirror))
