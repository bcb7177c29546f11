"""A page has lost a write, though its checksum and LSN are right.

Only its siblings and the plant's copies can show that a mirror's page is wrong, or that the plant's is.
"""

import concurrent.futures

import pytest
from files_tools import DAMAGE, PAGE, ask, builds, overwrite, settle, wait_for_right_answer
from kits.damage import IN_DOUBT, SCRUB_OFTEN, count, fill_loosely, harm, lose_a_write, warned
from story import commit, during, send_a_copy, wait_for_copy, wait_for_row, write

from lab import wait_for

PLANT_WRONG = "the plant's own disk differs from its mirrors"


@pytest.fixture
def plant(start_lab):
    def start(**options):
        h = start_lab(
            fill_loosely, **{"receivers": 1, "checksums": False, "buffers_mb": 16, **options}
        ).historian
        wait_for_copy(h)
        settle(h)
        return h

    return start


def file_on_plant(h):
    return h.primary.data_dir / h.primary.value("SELECT pg_relation_filepath('samples')")


def assert_mended(h, mirror):
    wait_for(lambda: "page 0 of base/" in mirror.log() and DAMAGE in mirror.log(), "the page to be found")
    wait_for_right_answer(mirror, ask(h.primary))
    assert [builds(other) for other in h.mirrors] == [1 + (other is mirror) for other in h.mirrors]
    assert [DAMAGE in other.log() for other in h.mirrors] == [other is mirror for other in h.mirrors]


def test_a_mirror_yields_to_two_siblings(plant):
    h = plant(mirrors=3, config=SCRUB_OFTEN)
    harm(h, h.mirrors[0])
    settle(h, h.mirrors[0])
    assert_mended(h, h.mirrors[0])
    for mirror in h.mirrors[1:]:
        proof = mirror.wait_until(lambda status: status["files"]["proved_at"], "prove its pages")["files"]
        assert proof["proved_by"] == "siblings" and proof["proved_pages"] > 1000


@pytest.mark.parametrize("checksums", [False, True])
def test_a_lone_mirror_is_built_again_from_the_plants_copy(plant, checksums):
    h = plant(checksums=checksums)
    (mirror,) = h.mirrors
    harm(h, mirror)
    settle(h)
    send_a_copy(h)
    if not checksums:  # A torn page can then be told only once the files have passed the end of the copy.
        settle(h)
    right = ask(h.primary)
    wait_for(lambda: ask(mirror) == right, "the plant's answer")
    assert "other bytes in page 0 of base/" in mirror.log() and builds(mirror) == 2
    mirror.wait_until(lambda status: status["state"] == "live" and not status["warnings"], "be well")


def test_of_two_that_differ_neither_yields_or_seeds_until_the_plants_copy_decides(plant):
    h = plant(mirrors=2, checksums=True, config=SCRUB_OFTEN)
    harm(h, h.mirrors[0])
    settle(h)
    for mirror in h.mirrors:
        assert not warned(mirror, IN_DOUBT)["files"]["checked"]
    assert not any(DAMAGE in mirror.log() for mirror in h.mirrors)
    send_a_copy(h)
    assert_mended(h, h.mirrors[0])
    h.mirrors[1].wait_until(
        lambda status: status["files"]["checked"] and not status["warnings"], "be cleared"
    )


def test_a_sibling_does_not_inherit_a_lost_write(plant):
    h = plant(mirrors=3, checksums=True, spool_mb=64)
    harmed, sound, empty = h.mirrors
    for mirror in h.mirrors:  # The next pass is a day away, so only the seeding can find it.
        mirror.wait_until(lambda status: status["files"]["proved_at"], "end its first pass")
    for _ in range(8):  # Until no receiver has the base copy.
        write(h, 12)
        h.sync()
    harm(h, harmed)
    settle(h)
    empty.stop()
    empty.wipe()
    empty.start()
    right = ask(h.primary)

    def refused():
        assert ask(empty) in (None, right)
        return IN_DOUBT in harmed.log()

    wait_for(refused, "the source to find the difference")
    for _ in during(2):
        refused()
    assert DAMAGE not in sound.log()


def test_mirrors_that_agree_against_the_plant_report_it_and_mend_nothing(plant):
    h = plant(mirrors=2, checksums=True, primary_settings={"shared_buffers": "16MB"})
    lose_a_write(h, file_on_plant(h))
    assert count(h.primary) == 99_999
    settle(h)
    send_a_copy(h)
    for mirror in h.mirrors:
        status = warned(mirror, PLANT_WRONG)
        assert "page 0 of base/" in str(status["warnings"]) and status["files"]["checked"]
    row = commit(h)
    for mirror in h.mirrors:
        wait_for_row(mirror, row)
        assert (count(mirror), builds(mirror)) == (99_899, 1) and DAMAGE not in mirror.log()


def test_a_write_that_the_plant_lost_neither_closes_a_lone_mirror_nor_rebuilds_it_twice(plant):
    h = plant(checksums=True, primary_settings={"shared_buffers": "16MB"})
    (mirror,) = h.mirrors
    lose_a_write(h, file_on_plant(h))
    assert count(h.primary) == 99_999
    settle(h)
    send_a_copy(h)
    # A query on the plant can set a hint, which sends the whole page and so ends the difference.
    wait_for(lambda: builds(mirror) == 2, "a new database")
    right = ask(h.primary)
    wait_for(lambda: ask(mirror) == right, "the plant's answer")
    settle(h)
    proven = f"pages are the same as in base copy {send_a_copy(h)}"
    wait_for(lambda: proven in mirror.log(), "the proof")
    assert builds(mirror) == 2 and DAMAGE not in mirror.log()


def test_a_page_that_the_copy_read_while_it_was_written_is_no_difference(plant):
    h = plant(config={"sender": {"copy.max_mb_per_s": 12}})
    (mirror,) = h.mirrors
    # The plant keeps the true page in its buffers, and has no checksum to tell the two apart.
    count(h.primary)
    settle(h)
    overwrite(file_on_plant(h), PAGE - 8, b"half new")
    reading = "SELECT count(*) FROM pg_stat_progress_basebackup WHERE phase LIKE 'streaming%%'"
    with concurrent.futures.ThreadPoolExecutor() as pool:
        copy = pool.submit(send_a_copy, h)
        wait_for(lambda: h.primary.value(reading), "the copy to begin")
        h.primary.sql("DELETE FROM samples WHERE id = 1")
        assert h.primary.value(reading)
    assert file_on_plant(h).read_bytes()[:PAGE].endswith(b"half new")
    settle(h)
    wait_for(lambda: f"pages are the same as in base copy {copy.result()}" in mirror.log(), "the proof")
    mirror.wait_until(lambda status: status["files"]["proved_by"] == "plant", "give the proof in its status")
    assert "other bytes" not in mirror.log()
