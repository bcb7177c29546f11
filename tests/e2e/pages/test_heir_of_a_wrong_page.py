"""A mirror that is built from a sibling inherits a page with the right LSN that lacks a row."""

import re

import pytest
from files_tools import builds, make_visible, settle
from kits.unproven_pages import OPTIONS, ROWS, lose_a_row, send_a_patch, settle_until, start
from small_labs import FOR_COPIES
from steps import ask, repeating, serving
from story import send_a_copy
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
    assert_page_is_withheld(heir)


def assert_page_is_withheld(heir):
    def withholds():
        rows, error = ask(heir, ROWS)
        promise(rows is None, f"it counted {rows} rows, which is one too few")
        return "in doubt" in error or "Input/output" in error

    wait_for(withholds, "the page to be withheld", 120, interval=0.01)
    wait_for(lambda: ask(heir, "SELECT 1")[0], "it to answer other queries")


@pytest.mark.parametrize("checksums", [False, True])
def test_a_database_from_a_sibling_gives_no_wrong_answer(new_lab, checksums):
    assert_no_wrong_answer(start(new_lab, mirrors=2, checksums=checksums))


def test_the_comparison_reads_again_only_what_differs_or_has_changed(new_lab):
    h = start(new_lab, mirrors=2)
    source, heir = h.mirrors
    for mirror in h.mirrors:  # The next pass is a day away.
        mirror.wait_until(lambda status: status["files"]["proved_at"], "end its first pass")
    heir.stop()
    heir.wipe()
    lose_a_row(h, source)
    # After 1 GiB of WAL, a mirror builds from its sibling though the receiver has a whole copy.
    for _ in range(13):
        h.primary.sql(
            "SELECT pg_logical_emit_message(false, 'test', ''), pg_switch_wal() FROM generate_series(1, 5)"
        )
        source.wait_for_lsn(h.primary.lsn())
    heir.start()
    assert_page_is_withheld(heir)
    compared, read_again = map(int, re.search(r"compared (\d+) pieces .* read (\d+) of", heir.log()).groups())
    assert 0 < read_again < compared / 10


def test_nor_does_it_if_a_vacuum_has_moved_the_pages_lsn_on_the_mirrors_alone(new_lab):
    h = start(new_lab, mirrors=2)
    make_visible(h, "t")
    settle(h)
    proven = f"same as in base copy {send_a_copy(h)}"
    settle_until(h, lambda: proven in h.mirrors[0].log(), "the source to be done with that copy")
    settle(h)
    assert_no_wrong_answer(h)


@pytest.mark.parametrize("harmed", [False, True])
def test_a_reseed_from_a_sibling_is_compared_before_it_serves(new_lab, harmed):
    h = start(new_lab, mirrors=2)
    source, heir = h.mirrors
    (receiver,) = h.receivers
    for mirror in h.mirrors:  # The next pass is a day away.
        mirror.wait_until(lambda status: status["files"]["proved_at"], "end its first pass")
    if harmed:
        lose_a_row(h, source)
    source.configure({"channel.siblings": None})  # Or it would find the page as it seeds.
    source.stop()
    source.start()
    wait_for(lambda: serving(source), "the source to open")
    receiver.stop()  # So the sibling is all that it can build from.
    heir.run("reseed")
    wait_for(lambda: "built a database from sibling" in heir.log(), "the new database", 120)
    receiver.start()

    def is_served():
        replaced = not (heir.data_dir / "db-1").exists()
        rows, error = ask(heir, ROWS)
        promise(rows in (None, 1000), f"it counted {rows} rows, which is one too few")
        return replaced and ("in doubt" in error or "Input/output" in error if harmed and error else rows)

    wait_for(is_served, "the new database to serve", 120, interval=0.01)
    # Only a difference costs readers a comparison after the switch.
    assert ("will be compared again before it opens" in heir.log()) == harmed
    assert (ask(heir, ROWS)[0] is None) == harmed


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
