"""A rebuild from a sibling neither costs the mirrors a witness nor spreads a page that is in doubt."""

import pytest
from files_tools import DAMAGE, builds, file_of, flip, settle
from forged_pages import forge_first_page
from kits.damage import IN_DOUBT, SCRUB_OFTEN, assert_harmed, count, fill_loosely, harm, warned
from small_labs import FOR_COPIES, bring_up
from steps import ask, brief, serving, within
from story import send_a_copy, wait_for_cause
from verdict import promise

from lab import copies, wait_for


@pytest.mark.parametrize("vacuumed", [False, True])
def test_a_lost_write_is_mended_though_one_sibling_was_built_from_another(new_lab, vacuumed):
    """The table is made only after that build."""
    lab = new_lab(FOR_COPIES, mirrors=3, checksums=False, buffers_mb=16, config=SCRUB_OFTEN)
    h = lab.historian
    harmed, _, younger = h.mirrors
    bring_up(lab)
    copies.wait_until_sent(h)
    h.receivers[0].stop()  # So there is no base copy, as when the log has pushed it out.
    younger.stop()
    younger.wipe()
    younger.start()
    wait_for(lambda: "built a database from sibling" in younger.log(), "the mirror to be built again")
    h.receivers[0].start()
    wait_for(lambda: all(map(serving, h.mirrors)), "the mirrors to be live")

    def rows(server):
        return server.value("SELECT count(*) FROM t")

    def change_and_evict(*commands):
        for command in (*commands, "INSERT INTO filler SELECT generate_series(1, 15000)"):
            h.primary.wait_for_snapshots()
            h.primary.sql(command)
        h.sync()
        return file_of(h, harmed, "t").read_bytes()

    before = change_and_evict(
        "CHECKPOINT",
        "CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 200) n",
        "CREATE TABLE filler (n int, wide char(400) DEFAULT '')"
        " WITH (autovacuum_enabled = off, fillfactor = 10)",
    )
    assert any(before) and change_and_evict("DELETE FROM t WHERE n <= 100", "VACUUM t") != before
    page = change_and_evict("DELETE FROM t WHERE n = 101", *["VACUUM t"] * vacuumed)
    last_row = 24 + 4 * 199  # Its pointer.
    forge_first_page(file_of(h, harmed, "t"), page[:last_row] + bytes(4) + page[last_row + 4 :])
    h.primary.sql("DROP TABLE filler")
    h.sync()
    assert rows(h.primary) == 99
    assert_harmed(h, harmed, "t", 98)
    settle(h, harmed)

    wait_for(lambda: "page 0 of base/" in harmed.log(), "the page to be compared")
    mended = within(15, lambda: DAMAGE in harmed.log()) and within(30, lambda: rows(harmed) == 99)
    seen = [(within(5, lambda: rows(mirror)), brief(mirror)) for mirror in h.mirrors]
    promise(mended, f"the plant has 99 rows, and the mirrors {seen}")
    assert [DAMAGE in mirror.log() for mirror in h.mirrors] == [True, False, False]


@pytest.mark.parametrize("loss", ["disk", "page"])
def test_a_page_in_doubt_does_not_spread_when_the_sound_mirror_is_rebuilt(new_lab, loss):
    """Two mirrors differ on one page. The sound one then loses its disk, or a page of another table."""
    lab = new_lab(FOR_COPIES, mirrors=2, buffers_mb=16, config=SCRUB_OFTEN)
    h = lab.historian
    (harmed, sound), (receiver,) = h.mirrors, h.receivers
    fill_loosely(h)
    bring_up(lab)
    settle(h)
    harm(h, harmed)
    settle(h)
    for mirror in h.mirrors:
        warned(mirror, IN_DOUBT)

    receiver.stop()  # So there is no base copy, as when the log has pushed it out.
    wait_for_cause(sound, "stale", "receivers_down")
    if loss == "page":
        flip(file_of(h, sound, "twin"), 8000)
        wait_for(lambda: DAMAGE in sound.log(), "the damage to be found")
    else:
        sound.stop()
        sound.wipe()
        sound.start()
    within(15, lambda: builds(sound) == 2)
    receiver.start()
    wait_for(lambda: builds(sound) == 2 and all(map(serving, h.mirrors)), "the mirror to be built again")
    settle(h)

    right = count(h.primary)
    seen = [(ask(mirror, "SELECT count(*) FROM samples"), brief(mirror)) for mirror in h.mirrors]
    inherited = "built a database from sibling" in sound.log()
    promise(
        not inherited and all(rows in (right, None) for (rows, _), _ in seen),
        f"the plant has {right} rows, and the mirrors {seen}",
    )
    send_a_copy(h)  # As the warning advises.
    settle(h, harmed)
    assert within(60, lambda: [count(mirror) for mirror in h.mirrors] == [right, right])
