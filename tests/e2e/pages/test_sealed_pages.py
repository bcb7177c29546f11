"""The scrub finds damage that passes the checksum of a page about which no other machine is asked."""

import struct

from files_tools import PAGE, file_of, settle
from forged_pages import forge_first_page
from small_labs import FOR_READERS, bring_up
from steps import ask, brief
from test_proof import SCRUB_OFTEN
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


def test_a_wrong_page_of_a_sequence_is_found(new_lab):
    lab = new_lab(FOR_READERS, config=SCRUB_OFTEN)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql("CREATE SEQUENCE batch START 70001; GRANT SELECT ON batch TO PUBLIC")
    bring_up(lab)
    settle(h)
    ends = set()
    mirror.wait_until(lambda s: ends.add(s["files"]["scrubbed_at"]) or len(ends) > 2, "make a whole scrub")
    mirror.stop()
    path = file_of(h, mirror, "batch")
    forge_first_page(path, path.read_bytes()[:PAGE].replace(struct.pack("=q", 70001), struct.pack("=q", 17)))
    mirror.start()
    value = wait_for(lambda: ask(mirror, "SELECT last_value FROM batch")[0], "an answer", PATIENCE)
    promise(value == 70001, f"{value} for 70001: {brief(mirror)}")
