"""A database from a sibling is held against the plant's word, whatever the plant has sent last."""

from kits.unproven_pages import ROWS, lose_a_row, send_a_patch, settle_until, start
from steps import ask, brief, serving
from verdict import promise

from lab import wait_for


def test_a_siblings_wrong_page_is_not_called_proven(new_lab):
    h = start(new_lab, mirrors=2)
    (source, heir), (receiver,) = h.mirrors, h.receivers
    patch = send_a_patch(h, h.primary.lsn())
    settle_until(h, lambda: f"same as in base copy {patch}" in source.log(), "the proof")
    heir.stop()
    heir.wipe()
    lose_a_row(h, source)
    receiver.stop()  # So the sibling is all that it can build from.
    before = len(heir.log())
    heir.start()
    wait_for(lambda: "built a database from sibling" in heir.log(), "the mirror to be built again", 120)
    receiver.start()
    wait_for(lambda: all(map(serving, h.mirrors)), "the mirrors to be live", 120)

    def verdicts():
        lines = heir.log()[before:].splitlines()
        return [line for line in lines if "other bytes" in line or "same as in base copy" in line]

    settle_until(h, verdicts, "the comparison with the plant")
    saw = f"{ask(heir, ROWS)} rows for 1000: {verdicts()}; {brief(heir)}; {heir.status()['files']}"
    promise("other bytes" in verdicts()[0], saw)
