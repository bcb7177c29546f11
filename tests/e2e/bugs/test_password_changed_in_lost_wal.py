"""An old password goes on working on a mirror that has halted at a gap."""

from kits.rights import ALICE_AT_A_GAP, halt_at_a_gap
from steps import ask
from verdict import open_bug, promise

from lab import wait_for


@open_bug("the sender cannot see passwords, so only the lost WAL tells of the change")
def test_a_password_that_was_changed_in_lost_wal_stops_working(new_lab):
    mirror = halt_at_a_gap(new_lab, "ALTER ROLE alice PASSWORD 'new'").mirrors[0]
    wait_for(lambda: "a password that was changed in it" in str(mirror.status()["warnings"]), "a warning", 60)
    promise(not ask(mirror, **ALICE_AT_A_GAP)[0], "whether the old password still works")
