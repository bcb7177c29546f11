"""A spare that has taken over sends a patch, though it has never read the whole database."""

import re

from small_labs import FOR_PLANT, bring_up
from steps import follows
from story import wait_for_cause
from verdict import promise

from lab import copies, plant, wait_for


def test_lost_wal_is_followed_by_a_patch(new_lab):
    lab = new_lab(FOR_PLANT, senders=2, config={"sender": {"copy.patch_from_mb": 10}})
    h = lab.historian
    copies.add_history(h, 30)
    bring_up(lab)
    copies.wait_until_sent(h)
    working, spare = h.wait_for_spare()
    spare.wait_until(lambda status: copies.copy_of(status).get("owed") is False, "owe no copy")
    working.stop()
    h.primary.sql("CHECKPOINT")
    assert follows(h)
    h.sender = spare
    try:
        copies.stop_shipping(h)
    finally:
        h.sender = working
    plant.recycle_wal(h.primary)
    before = len(spare.log())
    spare.start()
    wait_for_cause(h.mirrors[0], "halted", "gap")
    size = wait_for(lambda: re.search(r"sent in full: (\d+) MB", spare.log()[before:]), "a copy")[1]
    promise("is a patch" in spare.log()[before:], f"it sent {size} MB")
