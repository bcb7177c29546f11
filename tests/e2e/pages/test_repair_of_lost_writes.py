"""Lost writes to one file are repaired from a sibling, though the plant has since changed those pages."""

import pytest
from files_tools import ask, builds, file_of, make_visible, overwrite, repairs, settle, wait_for_right_answer
from kits.unproven_pages import settle_one, start_for_repairs
from small_labs import FOR_COPIES
from verdict import promise


@pytest.mark.parametrize("since", ["nothing", "update", "vacuum"])
def test_a_sibling_mends_a_file_of_stale_pages(new_lab, since):
    h = start_for_repairs(new_lab(FOR_COPIES, mirrors=2, checksums=False))
    mirror, sibling = h.mirrors
    rows = "SELECT generate_series(1, 4000) id, 1 n"
    h.primary.sql(f"CREATE TABLE t WITH (fillfactor = 40, autovacuum_enabled = off) AS {rows}")
    settle(h)
    file = file_of(h, mirror, "t")
    old = file.read_bytes()
    h.primary.sql("UPDATE t SET n = 2")
    h.primary.sql("SELECT count(*) FROM t")  # This prunes, so the vacuum has only to mark the pages.
    settle(h)
    mirror.stop()
    if since == "vacuum":
        make_visible(h, "t")
    elif since == "update":
        h.primary.sql("UPDATE t SET n = 2")
    settle_one(h, sibling)
    overwrite(file, 0, old)
    mirror.start()
    wait_for_right_answer(mirror, ask(h.primary))
    assert mirror.value("SELECT sum(n) FROM t") == 8000
    promise(builds(mirror) == 1, f"{builds(mirror)} builds, repairs {repairs(mirror)}")
