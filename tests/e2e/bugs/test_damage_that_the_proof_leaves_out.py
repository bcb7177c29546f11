"""A page that is wrong under the right checksum and LSN gives no wrong answer once siblings have compared."""

import struct

import pytest
from files_tools import PAGE, file_of, pgdata, settle
from forged_pages import forge_first_page
from kits.damage import BY_INDEX, SCRUB_OFTEN, forge
from steps import ask, serving, within
from story import wait_for_copy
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


@pytest.mark.long
@open_bug("a GiST page that is unchanged since its build is not compared")
def test_a_gist_index_misses_no_row(start_lab):
    harmed, sound = forge(
        start_lab,
        "CREATE TABLE t AS SELECT point(7, 7) p; CREATE INDEX spots ON t USING gist (p)",
        [("spots", 0, struct.pack("=d", 7), struct.pack("=d", 17))],
    )

    def is_wrong():
        return ask(harmed, "SELECT count(*) FROM t WHERE p <@ box '0,0,10,10'", options=BY_INDEX)[0] == 0

    assert is_wrong()
    sound.start()
    promise(within(30, lambda: not is_wrong()), "no row for 1, after several passes")
