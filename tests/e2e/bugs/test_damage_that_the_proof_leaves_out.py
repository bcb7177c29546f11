"""A page that is wrong under the right checksum and LSN gives no wrong answer once siblings have compared."""

import struct

import pytest
from files_tools import PAGE, file_of, pgdata, settle
from forged_pages import forge_first_page
from steps import ask, serving, within
from story import wait_for_copy
from test_proof import SCRUB_OFTEN
from verdict import open_bug, promise

from lab import wait_for


@pytest.mark.long
@open_bug("a sequence's page is not compared, and is sealed as it is first found")
def test_a_sequence_that_was_damaged_before_its_first_check_is_found(start_lab):
    schema = "CREATE SEQUENCE batch START 70001; GRANT SELECT ON batch TO PUBLIC"
    h = start_lab(lambda h: h.primary.sql(schema), receivers=1, mirrors=2, config=SCRUB_OFTEN).historian
    wait_for_copy(h)
    settle(h)
    harmed = h.mirrors[0]
    harmed.stop()
    path = file_of(h, harmed, "batch")
    forge_first_page(path, path.read_bytes()[:PAGE].replace(struct.pack("=q", 70001), struct.pack("=q", 17)))
    for name in ("pgdiode.pagemap", "pgdiode.stamps", "../pgdata.kept"):  # As 0.1.0 would have left it.
        (pgdata(harmed) / name).unlink()
    harmed.start()
    wait_for(lambda: serving(harmed), "the mirror to open")
    found = within(30, lambda: ask(harmed, "SELECT last_value FROM batch")[0] == 70001)
    promise(found, "17 for 70001, after several passes")
