"""PostgreSQL takes a table to end before the first of its 1 GB files that it cannot open."""

import pytest
from files_tools import file_of
from small_labs import FOR_READERS, bring_up
from steps import ask
from verdict import promise

# One row a page, so that the table passes 1 GB with little to ship.
SCHEMA = """CREATE TABLE readings (pad text) WITH (fillfactor = 10, autovacuum_enabled = off);
    INSERT INTO readings SELECT repeat('x', 500) FROM generate_series(1, 135000)"""


@pytest.mark.real_disk
def test_no_query_leaves_out_its_rows(new_lab):
    lab = new_lab(FOR_READERS, checksums=False)
    h = lab.historian
    h.primary.sql(SCHEMA)
    bring_up(lab)
    (mirror,) = h.mirrors
    assert ask(mirror) == (135000, None)
    second = file_of(h, mirror, "readings").with_suffix(".1")
    for harm in (lambda: second.chmod(0), second.unlink):
        harm()
        count, error = ask(mirror)
        promise(error, f"{count} rows, {error}")
