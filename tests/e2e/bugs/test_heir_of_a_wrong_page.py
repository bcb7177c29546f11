"""A mirror that is built from a sibling inherits a page with the right LSN that lacks a row."""

from steps import ask, within
from test_unproven_pages import ROWS, lose_a_row, start
from verdict import open_bug, promise

from lab import wait_for


@open_bug("a database from a sibling is served before it is compared with the plant's copy", race=True)
def test_a_database_from_a_sibling_gives_no_wrong_answer(new_lab):
    """The receiver holds the plant's copy, and is back before the first query."""
    h = start(new_lab, mirrors=2)
    (source, heir), (receiver,) = h.mirrors, h.receivers
    heir.stop()
    heir.wipe()
    lose_a_row(h, source)
    receiver.stop()  # So the sibling is all that it can build from.
    heir.start()
    wait_for(lambda: "built a database from sibling" in heir.log(), "the mirror to be built again", 120)
    receiver.start()
    receiver.wait_until(bool, "answer", 120)
    rows = within(20, lambda: ask(heir, ROWS)[0])
    promise(rows in (None, 1000), f"it counted {rows} of the plant's 1000 rows")
