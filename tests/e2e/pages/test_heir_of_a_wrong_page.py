"""A mirror that is built from a sibling inherits a page with the right LSN that lacks a row."""

import pytest
from files_tools import builds, settle
from small_labs import FOR_COPIES
from steps import ask, repeating, serving
from story import send_a_copy
from test_unproven_pages import OPTIONS, ROWS, lose_a_row, send_a_patch, settle_until, start
from verdict import promise

from lab import copies, wait_for


def inherit(h, heir):
    """The receiver holds the plant's copy, and is back before the first query."""
    (receiver,) = h.receivers
    heir.stop()
    heir.wipe()
    receiver.stop()  # So the sibling is all that it can build from.
    heir.start()
    wait_for(lambda: "built a database from sibling" in heir.log(), "the mirror to be built again", 120)
    receiver.start()
    receiver.wait_until(bool, "answer", 120)


def assert_no_wrong_answer(h):
    source, heir = h.mirrors
    lose_a_row(h, source)
    inherit(h, heir)

    def withholds():
        rows, error = ask(heir, ROWS)
        promise(rows is None, f"it counted {rows} rows, which is one too few")
        return "in doubt" in error or "Input/output" in error

    wait_for(withholds, "the page to be withheld", 120, interval=0.01)
    wait_for(lambda: ask(heir, "SELECT 1")[0], "it to answer other queries")


@pytest.mark.parametrize("checksums", [False, True])
def test_a_database_from_a_sibling_gives_no_wrong_answer(new_lab, checksums):
    assert_no_wrong_answer(start(new_lab, mirrors=2, checksums=checksums))


@pytest.mark.long
def test_nor_does_it_if_the_plants_copy_was_resumed(new_lab):
    """The last pass has only a digest of the page."""
    lab = new_lab(FOR_COPIES, mirrors=2, config={"sender": {"copy.max_mb_per_s": 8}}, **OPTIONS)
    h = lab.historian
    h.primary.sql(
        "CREATE TABLE t WITH (autovacuum_enabled = off) AS "
        "SELECT n, repeat('x', 500) FROM generate_series(1, 80000) n"
    )
    h.primary.sql("CHECKPOINT")
    lab.start()
    copies.interrupt(h, "sender", 0.7)
    wait_for(lambda: "goes on in another pass" in h.sender.log(), "the copy to be resumed")
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    settle(h)
    assert_no_wrong_answer(h)


@pytest.mark.parametrize("checksums", [False, True])
def test_a_sound_heir_of_a_busy_plant_opens_with_no_doubt(new_lab, checksums):
    h = start(new_lab, mirrors=2, checksums=checksums)
    heir = h.mirrors[1]
    h.primary.sql(
        "CREATE TABLE busy (k int PRIMARY KEY, v int, pad char(200) DEFAULT '');"
        "INSERT INTO busy SELECT n, n FROM generate_series(1, 60000) n; CREATE INDEX ON busy (v)"
    )
    commands = [
        "UPDATE busy SET v = v + 1 WHERE k % 500 = (SELECT (random() * 500)::int)",
        "DELETE FROM busy WHERE k > 59000",
        "VACUUM (FREEZE) busy",
        "INSERT INTO busy SELECT n, n FROM generate_series(58990, 60000) n ON CONFLICT DO NOTHING",
        "DROP TABLE IF EXISTS brief; CREATE TABLE brief AS SELECT generate_series(1, 1000)",
    ]
    with repeating(lambda: [h.primary.sql(command) for command in commands], 0.1):
        send_a_copy(h)
        proven = f"same as in base copy {send_a_patch(h, h.primary.lsn())}"
        inherit(h, heir)
        before = len(heir.log())
        wait_for(lambda: serving(heir), "it to open", 120)
        settle_until(h, lambda: proven in (log := heir.log()[before:]) or "other bytes" in log, "the proof")
    wait_for(lambda: ask(heir, ROWS)[0] == 1000, "the right answer")
    assert "other bytes" not in heir.log() and builds(heir) == 2
