"""A sender that loses its disk as the plant fails over."""

from small_labs import FOR_LINK, bring_up
from steps import add_standby, brief, filler, shows, state, within
from story import commit, wait_for_copy
from verdict import promise

from lab import plant


def test_a_sender_with_an_empty_disk_ships_the_200_mb_since_a_failover(new_lab):
    """The new primary still has all that WAL, which unpacked is 40 s of the link."""
    lab = new_lab(FOR_LINK, link_mbit=40, primary_settings={"wal_keep_size": "512MB"})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    standby = add_standby(lab)
    bring_up(lab)
    wait_for_copy(h)
    h.sender.kill()
    h.sender.wipe()
    plant.fail_over(h, standby, crash=False)
    filler(h, 200)
    h.primary.sql("CHECKPOINT")
    row = commit(h)
    h.sender.start()
    within(30, lambda: shows(mirror, row) or state(mirror) == "halted/gap", 0.5)
    promise(shows(mirror, row), str(brief(mirror)))
