"""WAL that only the spare holds is repaired."""

from kits.copies import bring_back, hand_over_to_an_empty_spare, send_a_copy_from
from small_labs import FOR_LINK, bring_up
from steps import brief, serving, shows, within
from story import commit
from verdict import promise

from lab.plant import PATIENCE


def test_a_cut_heals_though_the_sender_that_works_began_during_it(new_lab):
    lab = new_lab(FOR_LINK, senders=2)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    bring_up(lab)
    old, new = h.wait_for_spare()
    h.sync()
    h.proxy.cut()
    row = commit(h)
    hand_over_to_an_empty_spare(h, old, new)
    bring_back(old)
    h.proxy.mend()
    promise(within(90, lambda: shows(mirror, row)), brief(mirror))
    assert h.wait_for_spare(PATIENCE)[0] is old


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
    promise(within(90, lambda: shows(mirror, row)), brief(mirror))
    assert "gives way: the other sender can repair" not in new.log()


def test_a_new_sender_repairs_its_copy_before_it_gives_way(new_lab):
    lab = new_lab(FOR_LINK, senders=2)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    bring_up(lab)
    old, new = h.wait_for_spare()
    hand_over_to_an_empty_spare(h, old, new)
    h.proxy.cut()
    for node in mirror, *h.receivers:
        node.stop()
        node.wipe()
    send_a_copy_from(new)
    bring_back(old)
    h.wait_for_spare(PATIENCE)
    within(5, lambda: "gives way: the other sender can repair" in new.log())
    for node in *h.receivers, mirror:
        node.start()
    h.proxy.mend()
    promise(within(90, lambda: serving(mirror)), brief(mirror))
