"""The slot that a sender makes on a promoted standby keeps WAL up to max_slot_wal_keep_size.

A checkpoint of PostgreSQL 14 or 15 notes the slots' positions as it begins, and at its end destroys any that
has moved behind what it keeps. A promotion begins one, which is spread over minutes.
"""

from small_labs import FOR_PLANT, bring_up
from steps import add_standby, back_up, brief, filler, follows, missed
from verdict import promise

from lab import copies, plant


def failed_over(new_lab, **settings):
    """Returns once the mirror follows the new primary, whose first checkpoint has yet to end."""
    lab = new_lab(FOR_PLANT, primary_settings=settings)
    h = lab.historian
    standby = add_standby(lab)
    bring_up(lab)
    copies.wait_until_sent(h)
    filler(h, 20)
    h.primary.sql("INSERT INTO marks SELECT 1, generate_series(1, 50000)")  # Pages for that checkpoint.
    h.sync()
    plant.fail_over(h, standby, crash=True)
    assert follows(h), "the failover was not followed"
    if h.primary.value("SELECT timeline_id FROM pg_control_checkpoint()") != 1:
        missed("the promotion's checkpoint has ended")
    return h


def promise_no_gap(h):
    took = follows(h, 15)
    complaints = [line for line in h.primary.log().splitlines() if "invalidating" in line]
    promise(took, f"followed after {took} s: {brief(h.mirrors[0])}; the primary said {complaints}")


def test_a_backup_of_the_new_primary_halts_no_mirror(new_lab):
    """That is how the old primary is made a standby. Nothing fails after the failover."""
    h = failed_over(new_lab)
    back_up(h.primary, "backup")
    promise_no_gap(h)


def test_a_sender_that_is_down_soon_after_a_failover_resumes(new_lab):
    """The plant writes more than wal_keep_size meanwhile, but its slots may hold 1 GB."""
    h = failed_over(new_lab, wal_keep_size="64MB", max_wal_size="512MB")
    h.sender.stop()
    filler(h, 100)
    h.primary.sql("CHECKPOINT")
    h.sender.start()
    promise_no_gap(h)
