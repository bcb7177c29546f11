"""A page has the right checksum and LSN, and lacks a row. Whatever can contradict it is heard."""

import re

import psycopg
import pytest
from files_tools import DAMAGE, builds, settle
from kits.damage import SCRUB_OFTEN
from kits.unproven_pages import ROWS, assert_withheld, lose_a_row, send_a_patch, settle_until, start
from steps import ask, repeating, serving
from story import send_a_copy, wait_for_cause

from lab import wait_for


@pytest.mark.parametrize("checksums", [False, True])
def test_a_patch_that_leaves_the_page_out_shows_a_lone_mirror_that_it_is_wrong(new_lab, checksums):
    h = start(new_lab, checksums=checksums)
    (mirror,) = h.mirrors
    lose_a_row(h, mirror)
    assert mirror.value(ROWS) == 999
    send_a_patch(h, h.primary.lsn())
    settle_until(
        h, lambda: "other bytes in pages 0-" in mirror.log(), "the patch's digest to be compared", mirror
    )
    wait_for(lambda: ask(mirror, ROWS)[0] == 1000, "the plant's answer", 120)
    # The new database comes from the same copy as the old, and takes over none of its doubts.
    wait_for(lambda: "pages are the same as in" in mirror.log() or settle(h), "the new one to be proven", 120)
    assert mirror.value(ROWS) == 1000
    assert builds(mirror) == 2


@pytest.mark.parametrize("checksums", [False, True])
def test_patches_prove_a_sound_mirror_while_the_plant_is_busy(new_lab, checksums):
    h = start(new_lab, checksums=checksums, config={"sender": {"copy.max_mb_per_s": 24}})
    (mirror,) = h.mirrors
    h.primary.sql(
        "CREATE TABLE busy (k int PRIMARY KEY, v int, pad char(200) DEFAULT '');"
        "INSERT INTO busy SELECT n, n FROM generate_series(1, 60000) n; CREATE INDEX ON busy (v)"
    )
    commands = [
        "UPDATE busy SET v = v + 1 WHERE k = (SELECT (random() * 60000)::int)",
        "DELETE FROM busy WHERE k > 59000",
        "VACUUM busy",
        "INSERT INTO busy SELECT n, n FROM generate_series(58990, 60000) n ON CONFLICT DO NOTHING",
        "SELECT FROM busy WHERE k = (SELECT (random() * 60000)::int) FOR SHARE",
        "BEGIN; UPDATE busy SET v = 0 WHERE k = (SELECT (random() * 60000)::int); ROLLBACK",
        "DROP TABLE IF EXISTS brief; CREATE TABLE brief AS SELECT generate_series(1, 1000)",
        "VACUUM (FREEZE) busy",
    ]
    with repeating(lambda: [h.primary.sql(command) for command in commands], 0.02):
        for ahead in (0, 1 << 30):  # Then it leaves out even what changes while it is read.
            since = h.primary.value("SELECT (pg_current_wal_lsn() + %s::numeric)::text", ahead)
            proven = re.compile(rf"(\d+) pages are the same as in base copy {send_a_patch(h, since)}")
            settle_until(
                h, lambda p=proven: p.search(log := mirror.log()) or "other bytes" in log, "the proof"
            )
            assert "other bytes" not in mirror.log()
            assert int(proven.search(mirror.log())[1]) > 1000
    assert builds(mirror) == 1


def test_a_siblings_copy_is_held_against_the_plants(new_lab):
    h = start(new_lab, mirrors=2)
    (source, heir), (receiver,) = h.mirrors, h.receivers
    heir.stop()
    heir.wipe()
    lose_a_row(h, source)
    receiver.stop()  # So the sibling is all that it can build from.
    heir.start()
    wait_for(lambda: "built a database from sibling" in heir.log(), "the mirror to be built again")
    receiver.start()
    wait_for(lambda: all(map(serving, h.mirrors)), "the mirrors to be live", 120)
    settle_until(h, lambda: "other bytes in page 0" in heir.log(), "the plant's copy to be compared")
    assert_withheld(heir)


def test_mirrors_that_are_halted_at_a_gap_compare_their_pages(new_lab):
    h = start(new_lab, mirrors=3, config=SCRUB_OFTEN, primary_settings={"min_wal_size": "32MB"})
    harmed, *sound = h.mirrors
    h.sender.stop()
    drop = "SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_replication_slots"
    wait_for(lambda: ask(h.primary, drop)[0], "the slot to be dropped")
    for _ in range(3):
        h.primary.sql("SELECT pg_logical_emit_message(true, 'lost', ''); SELECT pg_switch_wal(); CHECKPOINT")
    h.sender.start()
    for mirror in h.mirrors:
        wait_for_cause(mirror, "halted", "gap")

    lose_a_row(h, harmed)
    assert_withheld(harmed)
    for mirror in sound:
        last = mirror.status()["files"]["proved_at"]
        mirror.wait_until(lambda status, at=last: status["files"]["proved_at"] != at, "prove its pages", 120)
        wait_for(lambda m=mirror: ask(m, ROWS)[0] == 1000, "the right answer")
    # Only an operator may take it past the gap.
    assert DAMAGE not in harmed.log() and builds(harmed) == 1
    send_a_copy(h)
    harmed.run("reseed")
    wait_for(lambda: ask(harmed, ROWS)[0] == 1000, "the plant's answer", 120)


def test_a_copy_to_the_client_fails_if_its_page_is_withheld_meanwhile(new_lab):
    h = start(new_lab, mirrors=2, config=SCRUB_OFTEN)
    harmed, sound = h.mirrors

    def copy_rows(meanwhile=lambda: None):
        with harmed.connect() as session, session.cursor().copy("COPY t TO STDOUT") as copy:
            assert copy.read()
            meanwhile()  # The server waits for this client.
            return 1 + sum(1 for _ in copy)

    sound.stop()
    lose_a_row(h, harmed)
    assert copy_rows() == 999
    with pytest.raises(psycopg.errors.IoError):
        copy_rows(lambda: (sound.start(), assert_withheld(harmed)))
