"""Two listed servers take writes for long, and the sender was down as that began."""

import pytest
from kits.failovers import doubts, seen, start_for_a_drill
from steps import filler, follows, within
from verdict import open_bug, promise


@pytest.mark.long
@open_bug("if both servers have all that was shipped, nothing is read, and the plant's slot overflows")
def test_mirrors_recover_from_a_long_drill_that_began_while_the_sender_was_down(new_lab):
    h, primary, drill = start_for_a_drill(new_lab, max_slot_wal_keep_size="128MB")
    h.sender.stop()
    drill.catch_up()
    drill.promote()
    h.primary = primary
    primary.sql("INSERT INTO marks VALUES (8, 1)")
    h.sender.start()
    doubts(h)
    unread = "SELECT pg_current_wal_lsn() - restart_lsn < 20e6 FROM pg_replication_slots"
    for _ in range(12):
        filler(h, 16)
        within(2, lambda: primary.value(unread))
        primary.sql("CHECKPOINT")
    drill.stop()
    promise(follows(h, 45), seen(h))
