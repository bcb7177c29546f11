"""A damaged mirror does not stay closed beside a sibling that has the page, and takes no page in doubt."""

import os
import shutil

import pytest
from files_tools import (
    PAGE,
    ask,
    builds,
    file_of,
    flip,
    kill,
    make_visible,
    overwrite,
    pgdata,
    repairs,
    wait_for_right_answer,
)
from kits.damage import SCRUB_OFTEN, lose_wal
from kits.unproven_pages import (
    ROWS,
    assert_withheld,
    lose_a_row,
    rot,
    settle_one,
    start_for_repairs,
    start_with_no_copy,
)
from small_labs import FOR_COPIES
from steps import ask as value_or_error
from story import wait_for_cause

from lab import wait_for
from lab.disk import Snapshot

NOT_REPAIRED = "not repaired in place"


def wait_for_log(mirror, words):
    wait_for(lambda: words in mirror.log(), f"{mirror.name} to log '{words}'", 180)


def test_a_sibling_that_is_halted_at_the_same_gap_gives_the_page(new_lab):
    h = start_for_repairs(new_lab(FOR_COPIES, mirrors=2))
    mirror, right = h.mirrors[0], ask(h.primary)
    lose_wal(h)
    for each in h.mirrors:
        wait_for_cause(each, "halted", "gap")
    rot(h, mirror, "samples", 20)
    wait_for(lambda: repairs(mirror), "a repair", 120)
    wait_for_right_answer(mirror, right)
    assert wait_for_cause(mirror, "halted", "gap") and builds(mirror) == 1


def test_a_mirror_with_no_room_asks_until_its_sibling_is_back_and_for_any_number_of_files(disks, new_lab):
    disk = disks.in_memory(600)
    lab = new_lab(FOR_COPIES, mirrors=2, places={"h1-mirror-1": str(disk)})
    mirror, sibling = lab.historian.mirrors
    tables = [f"t{number}" for number in range(10)]
    rows = "SELECT repeat('x', 900), generate_series(1, 10000)"
    for table in tables:
        lab.historian.primary.sql(f"CREATE TABLE {table} WITH (autovacuum_enabled = off) AS {rows}")
    h = start_for_repairs(lab)
    with (disk / "ballast").open("wb") as ballast:
        os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk).free - (150 << 20))
    sibling.stop()
    mirror.stop()
    for table in tables:
        rot(h, mirror, table, 20)
    mirror.start()
    mirror.wait_until(lambda status: "beside the old one" in status["trouble"], "find no room", 120)
    sibling.start()
    wait_for_right_answer(mirror, ask(h.primary))
    assert builds(mirror) == 1 and len(repairs(mirror)) == len(tables)


@pytest.mark.parametrize("other", ["samples_pkey", "samples"])
def test_two_damaged_mirrors_repair_each_other_and_the_one_behind_is_first(new_lab, other):
    h = start_with_no_copy(new_lab)
    behind, ahead = h.mirrors
    kill(behind)
    h.primary.sql("UPDATE samples SET value = 0 WHERE ctid = '(20,1)'")
    settle_one(h, ahead)
    kill(ahead)
    rot(h, ahead, "samples", 20)
    rot(h, behind, other, 100)
    for mirror in h.mirrors:
        mirror.start()
    for mirror in (ahead, behind):
        wait_for_right_answer(mirror, ask(h.primary))
    assert builds(behind) == 1 and len(repairs(behind)) == 1
    # A new database from the repaired sibling may be quicker than the next attempt.
    assert len(repairs(ahead)) <= 1, "it took a page from before its redo point"


def test_a_mirror_with_a_damaged_commit_log_gives_no_page(new_lab):
    h = start_with_no_copy(new_lab)
    mirror, sibling = h.mirrors
    for each in h.mirrors:
        each.stop()
    flip(pgdata(sibling) / "pg_xact/0000", 10)
    rot(h, mirror, "samples", 20)
    sibling.start()
    wait_for_cause(sibling, "halted", "damage", 120)
    mirror.start()
    wait_for_log(mirror, "its own damage may reach to any page")
    assert not repairs(mirror) and ask(mirror) is None


def test_a_mirror_with_a_page_in_doubt_is_rebuilt_and_not_repaired(new_lab):
    h = start_with_no_copy(new_lab, checksums=False, config=SCRUB_OFTEN)
    harmed, sibling = h.mirrors
    sibling.stop()
    sound = Snapshot(sibling)
    sibling.start()
    lose_a_row(h, harmed)
    assert_withheld(harmed)
    for each in h.mirrors:
        each.stop()
    sound.restore()  # It has never heard of the doubt, and so would give its pages.
    sibling.start()
    wait_for_right_answer(sibling, ask(h.primary))
    rot(h, harmed, "samples", 20)
    harmed.start()
    wait_for(lambda: NOT_REPAIRED in harmed.log() or repairs(harmed), "an attempt at a repair", 120)
    assert not repairs(harmed), "the repair forgets the doubt, and readers get the wrong page"
    assert wait_for(lambda: value_or_error(harmed, ROWS)[0], "a new database", 180) == 1000


def test_pages_and_a_file_that_changed_while_it_was_down_take_one_repair_each(new_lab):
    """Without checksums on the plant, a vacuum logs no image that would mend a page."""
    lab = new_lab(FOR_COPIES, mirrors=2, checksums=False)
    lab.historian.primary.sql(
        "CREATE TABLE fresh WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 20000) n"
    )
    h = start_for_repairs(lab)
    mirror, sibling = h.mirrors
    mirror.stop()
    make_visible(h, "fresh")
    h.primary.sql("UPDATE locked SET n = n + 1")
    settle_one(h, sibling)
    overwrite(file_of(h, mirror, "fresh"), 16 * PAGE, bytes(16 * PAGE))
    file_of(h, mirror, "locked").unlink()
    mirror.start()
    wait_for_right_answer(mirror, ask(h.primary))
    assert mirror.value("SELECT sum(n) FROM fresh") == sum(range(20001))
    assert builds(mirror) == 1 and 1 <= len(repairs(mirror)) <= 2
