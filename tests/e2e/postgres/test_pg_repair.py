"""Damage to a table or an index costs its pages, which a sibling gives."""

import os

from files_tools import PAGE, as_superuser, ask, builds, file_of, fill, flip, kill, overwrite, repairs, settle
from plant_tools import assert_mirrored

from lab import compare, wait_for


def test_bad_stale_and_missing_pages_are_replaced_without_a_rebuild(start_lab):
    h = start_lab(fill, mirrors=2).historian
    sibling, mirror = h.mirrors
    compare.install_amcheck(h)
    settle(h)
    table, index = (file_of(h, mirror, name) for name in ("samples", "samples_pkey"))
    old_page = table.read_bytes()[:PAGE]
    h.primary.sql("DELETE FROM samples WHERE id = 1")
    settle(h)
    kill(mirror)
    overwrite(table, 0, old_page)
    for page in (1, 300):
        flip(table, (page + 1) * PAGE - 8)
    os.truncate(index, index.stat().st_size - 5 * PAGE)

    # The sibling's page 1 is from after all that this mirror has replayed.
    h.primary.sql("UPDATE samples SET value = 0 WHERE ctid = '(1,1)'")
    h.primary.sql("CHECKPOINT")
    sibling.wait_for_lsn(h.primary.lsn(), 60)
    as_superuser(h, sibling, "CHECKPOINT")
    mirror.start()
    mirror.wait_until(lambda status: status["open"], "open")
    first = wait_for(lambda: ask(mirror), "an answer")
    assert first == ask(h.primary)
    assert_mirrored(h)
    assert compare.corruption(mirror) == []
    assert builds(mirror) == 1
    assert sorted(repairs(mirror)) in ([2, 5], [3, 5])
