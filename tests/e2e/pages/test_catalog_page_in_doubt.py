"""A base copy decides a page in doubt, even if no reader can be answered without that page."""

import pytest
from files_tools import DAMAGE, PAGE, file_of, settle
from forged_pages import forge_first_page
from kits.damage import IN_DOUBT, SCRUB_OFTEN, warned
from steps import ask, brief, within
from story import send_a_copy, wait_for_copy
from verdict import promise

from lab import wait_for


@pytest.mark.long
@pytest.mark.parametrize("table", ["pg_type", "shapes"])
def test_a_base_copy_ends_the_doubt_in_a_page(start_lab, table):
    h = start_lab(
        lambda h: h.primary.sql("CREATE TABLE shapes AS SELECT 'lseg'::text AS name"),
        receivers=1,
        mirrors=2,
        buffers_mb=16,
        config=SCRUB_OFTEN,
        primary_settings={"autovacuum": "off"},
    ).historian
    wait_for_copy(h)
    settle(h)
    harmed = h.mirrors[0]
    harmed.stop()
    path = file_of(h, harmed, table)
    page = path.read_bytes()[:PAGE]
    assert b"lseg" in page
    forge_first_page(path, page.replace(b"lseg", b"lsex"))
    harmed.start()

    def answers(mirror):
        return ask(mirror, "SELECT name FROM shapes")[0] == "lseg"

    for mirror in h.mirrors:
        warned(mirror, IN_DOUBT)
        wait_for(lambda m=mirror: not answers(m), "the page to be withheld", 120)
    for mirror in h.mirrors if table == "pg_type" else []:
        wait_for(lambda m=mirror: not answers(m) and m.status()["state"] == "halted", "a halt", 120)
    send_a_copy(h)  # As the warning advises.

    def all_answer():
        h.primary.sql("CHECKPOINT")  # A mirror's restartpoints, which come every 30 s, need one.
        return all(answers(mirror) for mirror in h.mirrors)

    promise(
        within(120, all_answer, interval=2),
        f"it has yielded: {DAMAGE in harmed.log()}; {[brief(mirror) for mirror in h.mirrors]}",
    )
