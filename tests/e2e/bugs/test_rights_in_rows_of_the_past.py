"""A server of the past cannot tell a list of permitted rows from any other table that a view joins."""

from restore_tools import KEEPS_PAST, answer, restore, wait_for_answer, wait_until_kept
from verdict import open_bug, promise

_THEN = """
CREATE TABLE readings AS SELECT 1 tag;
CREATE TABLE permitted AS SELECT 1 tag;
REVOKE ALL ON readings FROM pgdiode_readers;
CREATE VIEW for_readers AS SELECT * FROM readings JOIN permitted USING (tag)"""
_COUNT = "SELECT count(*) FROM for_readers"


@open_bug("a view that never asks who its reader is shows what the list of that time permitted")
def test_a_tag_that_is_no_longer_permitted_is_hidden_in_the_past_too(start_lab):
    h = start_lab(lambda h: h.primary.sql(_THEN), receivers=1, config=KEEPS_PAST).historian
    then = wait_until_kept(h)
    h.primary.sql("DELETE FROM permitted")
    wait_for_answer(0, h.mirrors[0], _COUNT)
    with restore(h, then) as past:
        shown = answer(past, _COUNT)
    promise(shown in (0, "denied"), f"the reader got {shown}")
