"""A page that is wrong under the right checksum and LSN gives no wrong answer once siblings have compared."""

import struct

import pytest
from steps import ask, within
from test_wrong_index_pages import BY_INDEX, forge
from verdict import open_bug, promise


@pytest.mark.long
@open_bug("the pages of hash, GIN and GiST indexes are not compared")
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
