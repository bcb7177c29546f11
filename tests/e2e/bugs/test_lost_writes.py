"""A running mirror's disk loses a write, and replay changes that page again. No third mirror can tell."""

from files_tools import file_of, settle
from steps import ask, brief, missed, within
from story import wait_for_copy
from test_proof import SCRUB_OFTEN, fill_loosely, lose_a_write
from verdict import open_bug, promise

RIGHT = 99_899


def start_plant(start_lab, **options):
    h = start_lab(fill_loosely, receivers=1, buffers_mb=16, **options).historian
    wait_for_copy(h)
    settle(h)
    return h


def harm_first_mirror(h):
    try:
        lose_a_write(h, file_of(h, h.mirrors[0], "samples"))
    except AssertionError:
        missed("the page stayed in the mirror's buffers")
    settle(h)


def rows(mirror):
    return ask(mirror, "SELECT count(*) FROM samples")[0]


@open_bug("pages are not checked as they are read, and neither of two mirrors yields", race=True)
def test_one_of_two_mirrors_does_not_serve_a_page_that_has_lost_a_write(start_lab):
    h = start_plant(start_lab, mirrors=2, config=SCRUB_OFTEN)
    mirror = h.mirrors[0]
    harm_first_mirror(h)
    within(12, lambda: rows(mirror) in (RIGHT, None), 0.5)
    seen = rows(mirror)
    promise(seen in (RIGHT, None), f"{seen} rows for {RIGHT}: {brief(mirror)}")


@open_bug("the proof by the plant takes only whole copies", race=True)
def test_a_patch_that_holds_the_page_shows_a_lone_mirror_its_lost_write(start_lab):
    h = start_plant(start_lab)
    mirror, since, before = h.mirrors[0], h.primary.lsn(), wait_for_copy(h)
    harm_first_mirror(h)
    h.sender.run("resend", "--since", since)
    if not within(30, lambda: wait_for_copy(h) != before):
        missed("no patch was sent")
    within(12, lambda: rows(mirror) in (RIGHT, None), 0.5)
    seen = rows(mirror)
    promise(seen in (RIGHT, None), f"{seen} rows for {RIGHT}: {brief(mirror)}")
