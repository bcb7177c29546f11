"""A page in doubt is released by a change only if the WAL gives it whole."""

import contextlib

import psycopg
import pytest
from files_tools import builds, file_of, settle
from forged_pages import forge_first_page
from kits.damage import IN_DOUBT, SCRUB_OFTEN, set_full_page_writes, warned
from small_labs import FOR_COPIES, bring_up
from steps import brief, within
from story import commit, send_a_copy, wait_for_copy
from verdict import promise

from lab import wait_for

pytestmark = pytest.mark.long


def rows(mirror):
    with contextlib.suppress(psycopg.Error):
        return mirror.value("SELECT count(*) FROM t")
    return None


def put_a_page_in_doubt(new_lab):
    settings = {"autovacuum": "off", "checkpoint_timeout": "1h"}
    lab = new_lab(FOR_COPIES, mirrors=2, checksums=False, primary_settings=settings, config=SCRUB_OFTEN)
    h = lab.historian
    h.primary.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) n")
    bring_up(lab)
    wait_for_copy(h)
    commit(h)
    settle(h)
    harmed, sound = h.mirrors
    harmed.stop()
    path = file_of(h, harmed, "t")
    page, pointer = path.read_bytes(), 24 + 4 * 99
    forge_first_page(path, page[:pointer] + bytes(4) + page[pointer + 4 :])
    harmed.start()
    warned(harmed, IN_DOUBT)
    commit(h)
    settle(h)
    wait_for(lambda: rows(harmed) is None, "the page to be withheld", 120)
    return h, harmed, sound


@pytest.mark.parametrize("images", ["off", "on"])
def test_a_page_in_doubt_that_changes_gives_no_wrong_rows(new_lab, images):
    h, harmed, sound = put_a_page_in_doubt(new_lab)
    sound.stop()
    h.mirrors.remove(sound)
    h.sender.stop()  # It would refuse the setting.
    set_full_page_writes(h, images)
    h.primary.sql("DELETE FROM t WHERE n = 1")
    set_full_page_writes(h, "on")
    h.sender.start()
    settle(h)
    h.mirrors.append(sound)
    if images == "on":
        assert wait_for(lambda: rows(harmed), "the image to end the doubt", 120) == 999
        return
    early = within(10, lambda: rows(harmed))
    promise(early is None, f"{early} rows for 999: {brief(harmed)}")

    sound.start()
    commit(h)
    settle(h)
    send_a_copy(h)
    commit(h)
    settle(h, harmed)

    def all_answer():
        answers = {rows(mirror) for mirror in h.mirrors}
        assert answers <= {None, 999}
        return None not in answers

    wait_for(all_answer, "every mirror to answer", 180)
    assert (builds(harmed), builds(sound)) == (2, 1)
