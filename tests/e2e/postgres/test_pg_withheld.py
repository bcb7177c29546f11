"""No reader gets a page that its mirror knows or suspects to be wrong. Queries that do not need it go on."""

import psycopg
import pytest
from files_tools import (
    DAMAGE,
    builds,
    commit_unhinted,
    file_of,
    fill,
    flip,
    kill,
    make_visible,
    overwrite,
    pgdata,
    settle,
)
from forged_pages import forge_first_page
from kits.damage import IN_DOUBT, SCRUB_OFTEN, warned
from kits.page_reads import SETTINGS, answer, evict, hides_an_error, map_of, on_the_stopped_plant
from plant_tools import PATIENCE
from story import send_a_copy, wait_for_copy

from lab import wait_for

TABLE = """
CREATE TABLE t (n int PRIMARY KEY) WITH (autovacuum_enabled = off);
INSERT INTO t SELECT generate_series(1, 1000);
CREATE TABLE twin AS SELECT 1 n
"""
ALL_ROWS = "SELECT count(*) FROM t"
LATER_PAGE = "SET enable_seqscan = off; SELECT n FROM t WHERE n = 900"
BY_INDEX_ALONE = (
    "SET enable_seqscan = off; SET enable_bitmapscan = off; SELECT count(id) FROM samples WHERE id < 9"
)


@pytest.fixture
def plant(start_lab):
    def start(prepare=lambda h: h.primary.sql(TABLE), **options):
        h = start_lab(prepare, checksums=False, buffers_mb=16, primary_settings=SETTINGS, **options).historian
        wait_for_copy(h)
        settle(h)
        return h

    return start


def flush_wal(h):
    """A vacuum does not."""
    h.primary.sql("UPDATE twin SET n = n")
    h.sync(PATIENCE)


def assert_withheld(mirror):
    def goes_on():
        assert answer(mirror, ALL_ROWS) is None
        return answer(mirror, LATER_PAGE) == (900,)

    wait_for(goes_on, "a query that needs another page", PATIENCE)
    assert answer(mirror, ALL_ROWS) is None
    assert not hides_an_error(mirror, ALL_ROWS)


def test_a_page_in_doubt_is_withheld_until_a_third_witness_decides(plant):
    h = plant(mirrors=2, config=SCRUB_OFTEN)
    harmed, sound = h.mirrors
    sound.stop()
    harmed.stop()
    path = file_of(h, harmed, "t")
    page, pointer = path.read_bytes(), 24 + 4 * 99
    forge_first_page(path, page[:pointer] + bytes(4) + page[pointer + 4 :])
    harmed.start()
    wait_for(lambda: answer(harmed, ALL_ROWS) == (999,), "the page to be in its buffers", PATIENCE)

    with harmed.connect() as session, harmed.connect() as bystander:
        session.execute(f"PREPARE stored AS {ALL_ROWS}; EXECUTE stored")
        bystander.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM twin")
        sound.start()
        for mirror in h.mirrors:
            warned(mirror, IN_DOUBT)
            wait_for(lambda m=mirror: answer(m, ALL_ROWS) is None, "the page to be withheld", PATIENCE)
            assert_withheld(mirror)
        with pytest.raises(psycopg.errors.IoError):
            session.execute("EXECUTE stored")
        assert bystander.execute("SELECT n FROM twin").fetchone() == (1,)

    # With no checksums on the plant, replay must read the page to make it all-visible.
    make_visible(h, "t")
    flush_wal(h)
    wait_for(lambda: answer(harmed, "SELECT sum(n) FROM t WHERE ctid > '(1,0)'"), "other pages", PATIENCE)
    assert answer(harmed, "SELECT count(*) FROM t WHERE ctid < '(1,0)'") is None
    assert "restarting the standby" not in harmed.log()

    # Neither a crash nor the loss of the witness clears it.
    wait_for(
        lambda: all(b"base/" in (pgdata(m) / "pgdiode.withheld").read_bytes() for m in h.mirrors),
        "the doubt to be saved",
    )
    sound.stop()
    kill(harmed)
    harmed.start()
    assert_withheld(harmed)
    warned(harmed, IN_DOUBT)
    assert_withheld(harmed)

    sound.start()
    settle(h)
    send_a_copy(h)
    settle(h)

    def all_answer():
        answers = {answer(mirror, ALL_ROWS) for mirror in h.mirrors}
        assert answers <= {None, (1000,)}
        return None not in answers

    wait_for(all_answer, "every mirror to answer", PATIENCE)
    assert (builds(harmed), builds(sound)) == (2, 1)


def test_a_wrong_visibility_bit_shows_no_deleted_row(plant):
    """It comes in the plant's WAL, and no restartpoint follows."""
    h = plant(fill)
    (mirror,) = h.mirrors
    make_visible(h, "samples")
    h.primary.sql("CHECKPOINT")
    path = map_of(h.primary.data_dir / h.primary.value("SELECT pg_relation_filepath('samples')"))
    old = path.read_bytes()
    h.primary.sql("DELETE FROM samples WHERE id = 1")
    on_the_stopped_plant(h.primary, lambda: overwrite(path, 0, old))
    flush_wal(h)
    settle(h)
    h.primary.sql("UPDATE samples SET value = value WHERE id = 100000")
    make_visible(h, "samples")  # This ships the map's page.
    flush_wal(h)
    assert answer(mirror, BY_INDEX_ALONE) == (7,)
    evict(h)
    answer(mirror, BY_INDEX_ALONE)  # The page is in its buffers again.
    warned(mirror, "wrong bits")
    assert answer(mirror, BY_INDEX_ALONE) == (7,)
    assert "restarting the standby" not in mirror.log()


def test_a_sound_map_spares_the_table_once_a_restartpoint_has_written_it(plant):
    h = plant(fill)
    (mirror,) = h.mirrors
    make_visible(h, "samples")
    settle(h)

    def rows_fetched():
        with mirror.connect() as session, session.transaction():
            assert session.execute(BY_INDEX_ALONE.replace("< 9", "BETWEEN 5000 AND 9000")).nextset()
            return session.execute(
                "SELECT pg_stat_get_xact_tuples_fetched('samples_pkey'::regclass)"
            ).fetchone()

    wait_for(lambda: rows_fetched() == (0,), "the map to be trusted", PATIENCE)
    h.primary.sql("UPDATE samples SET value = value WHERE id = 100000")
    make_visible(h, "samples")
    flush_wal(h)
    assert rows_fetched() >= (4001,)


def test_a_mirror_that_waits_for_its_turn_does_not_serve_a_lost_commit(plant):
    """Both lose it from a page of pg_xact that their standbys have neither written nor read."""
    h = plant(fill, mirrors=2)
    use_up_a_page = (
        "DO $$BEGIN FOR i IN 1..33000 LOOP PERFORM set_config('synchronous_commit', 'off', true), "
        "pg_current_xact_id(); COMMIT; END LOOP; END$$"
    )
    h.primary.sql(use_up_a_page)
    xid = commit_unhinted(h)
    h.primary.sql(use_up_a_page)
    settle(h)
    for mirror in h.mirrors:
        mirror.stop()
        mirror.start()
    h.primary.sql("UPDATE twin SET n = n WHERE n = 1")  # So replay may have written the file.
    h.sync(PATIENCE)
    rows = "SELECT count(*) FROM late"
    wait_for(lambda: all(mirror.answers() for mirror in h.mirrors), "the mirrors to open", PATIENCE)
    h.receivers[0].stop()  # So the first cannot end its rebuild.
    for mirror in h.mirrors:
        flip(pgdata(mirror) / "pg_xact/0000", xid // 4, 3 << xid % 4 * 2)

    def waits():
        return [m for m in h.mirrors if "has found the same" in m.log() and DAMAGE not in m.log()]

    (waiting,) = wait_for(waits, "a mirror to wait for the other", PATIENCE)
    assert answer(waiting, rows) is None
    h.receivers[0].start()

    def all_answer():
        answers = {answer(mirror, rows) for mirror in h.mirrors}
        assert answers <= {None, (1,)}
        return None not in answers

    wait_for(all_answer, "every mirror to answer", PATIENCE)
