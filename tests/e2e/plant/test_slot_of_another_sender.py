"""A sender moves only a slot that is its own, or nobody's."""

from steps import brief, within
from story import commit, free_slot_as_hinted, wait_for_row
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE

IN_USE = "SELECT active FROM pg_replication_slots WHERE slot_name = 'pgdiode'"
POSITION = "SELECT restart_lsn::text FROM pg_replication_slots WHERE slot_name = 'pgdiode'"


def stop_sender(h):
    h.sender.stop()
    wait_for(lambda: not h.primary.value(IN_USE), "the slot to be idle")


def test_a_sender_with_a_file_of_its_own_leaves_a_stopped_senders_slot_alone(start_lab, create_lab):
    north = start_lab().historian
    stop_sender(north)
    position = north.primary.value(POSITION)
    other = create_lab(mirrors=0)
    sender = other.historian.sender
    sender.configure({"primary.conninfo": north.primary.sender_dsn})
    other.start()
    within(PATIENCE, lambda: north.primary.value(IN_USE) or "another key" in str(brief(sender)))
    promise(not north.primary.value(IN_USE), "another historian's sender has the slot")
    assert north.primary.value(POSITION) == position

    north.sender.wipe()
    north.sender.start()
    wait_for_row(north.mirrors[0], commit(north))

    # The hint hands the slot over, as to a machine that replaces north's with a new key.
    stop_sender(north)
    sender.stop()
    sender.start()
    free_slot_as_hinted(north.primary, sender)
    wait_for(lambda: north.primary.value(IN_USE), "the new sender to take the slot", PATIENCE)
