"""A sender cannot tell its own slot from another historian's of the same name."""

from steps import within
from verdict import open_bug, promise

from lab import wait_for

IN_USE = "SELECT active FROM pg_replication_slots WHERE slot_name = 'pgdiode'"


@open_bug("a slot does not say whose it is")
def test_a_sender_with_a_file_of_its_own_leaves_a_stopped_senders_slot_alone(start_lab, create_lab):
    north = start_lab().historian
    north.sender.stop()
    wait_for(lambda: not north.primary.value(IN_USE), "the slot to be idle")
    other = create_lab(mirrors=0)
    other.historian.sender.configure({"primary.conninfo": north.primary.sender_dsn})
    other.start()
    promise(not within(60, lambda: north.primary.value(IN_USE)), "another historian's sender has the slot")
