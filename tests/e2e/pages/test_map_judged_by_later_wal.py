"""No later WAL excuses a wrong bit that the plant has shipped in a visibility map."""

import contextlib
import os

import psycopg
import pytest
from files_tools import PAGE, as_superuser, file_of, fill, kill, make_visible, pgdata, settle
from kits.damage import rows_by_index_alone
from kits.plant_files import file_on_the_plant, overwrite_on_the_plant
from small_labs import FOR_COPIES, bring_up
from steps import brief, serving, within
from story import wait_for_copy
from verdict import promise

from lab import LabError, wait_for


def start(new_lab, map_bytes=PAGE, **options):
    settings = {"max_wal_size": "4GB", "checkpoint_timeout": "1h"}
    lab = new_lab(FOR_COPIES, checksums=False, primary_settings=settings, **options)
    h = lab.historian
    fill(h)
    make_visible(h, "samples")
    os.truncate(file_on_the_plant(h, "samples", "_vm"), map_bytes)
    bring_up(lab)
    wait_for_copy(h)
    h.primary.sql("CHECKPOINT")
    return h


def lose_a_write_to_the_map(h):
    path = file_on_the_plant(h, "samples", "_vm")
    old = path.read_bytes()
    h.primary.sql("DELETE FROM samples WHERE id = 1")
    overwrite_on_the_plant(h, path, old)


def ship_the_map(h):
    h.primary.sql("UPDATE samples SET value = value WHERE id = 100000")
    make_visible(h, "samples")


def promise_no_deleted_row(mirror):
    """Until the mirror has found the bit, or for several reviews."""

    def is_wrong():
        with contextlib.suppress(psycopg.OperationalError):
            return rows_by_index_alone(mirror) != 7
        return False

    def outcome():
        return "wrong" if is_wrong() else "calls a page all-visible" in mirror.log() and "found"

    promise(within(20, outcome) != "wrong", brief(mirror))


def test_a_wrong_bit_shows_no_deleted_row_after_a_crash(new_lab):
    """The start follows a change of that page again, and does not know what the page was before."""
    h = start(new_lab)
    (mirror,) = h.mirrors
    lose_a_write_to_the_map(h)
    settle(h)
    ship_the_map(h)
    manifest = pgdata(mirror) / "pgdiode.pagemap"
    h.primary.sql("CHECKPOINT")
    h.primary.sql("DELETE FROM samples WHERE id = 9")
    h.sync()
    saved = manifest.stat().st_mtime_ns
    within(5, lambda: manifest.stat().st_mtime_ns != saved)  # Unless a review has just been.
    kill(mirror)
    mirror.start()
    wait_for(lambda: serving(mirror), "the mirror to open", 120)
    with contextlib.suppress(LabError):  # It may have found the bit, and be restarting.
        as_superuser(h, mirror, "CHECKPOINT")
    promise_no_deleted_row(mirror)


@pytest.mark.long
def test_a_large_map_is_judged_again_by_each_restartpoint_that_it_is_ahead_of(new_lab):
    """It reaches the disk during a restartpoint from before the deletion, and never changes again."""
    h = start(new_lab, map_bytes=2 << 20, buffers_mb=16)
    (mirror,), plant = h.mirrors, h.primary
    settle(h)
    plant.sql("CREATE TABLE spread WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 100000)")
    plant.sql("CHECKPOINT")
    h.sync()
    spread, control = file_of(h, mirror, "spread"), pgdata(mirror) / "global/pg_control"

    def redo():
        return control.read_bytes()[40:48]

    before = redo()
    wait_for(lambda: any(spread.read_bytes()[:24]), "a restartpoint to begin", 120)
    lose_a_write_to_the_map(h)
    ship_the_map(h)
    plant.sql("CREATE TABLE flood WITH (fillfactor = 10) AS SELECT generate_series(1, 300000)")
    plant.sql("DROP TABLE flood")
    h.sync()
    wait_for(lambda: redo() != before, "the restartpoint to end", 120)
    stamps = pgdata(mirror) / "pgdiode.stamps"
    wait_for(lambda: redo()[::-1] in stamps.read_bytes()[:64], "the mirror to see that", 120)
    with contextlib.suppress(LabError):  # It may have found the bit, and be restarting.
        settle(h)
    promise_no_deleted_row(mirror)


def test_a_wrong_bit_shows_no_deleted_row_behind_an_audit(new_lab):
    h = start(new_lab, config={"mirror": {"role": "audit"}})
    (mirror,), plant = h.mirrors, h.primary
    lose_a_write_to_the_map(h)
    settle(h)
    ship_the_map(h)
    plant.sql("CHECKPOINT")
    h.sync()

    def found():
        return "restarting the standby" in mirror.log()

    # A restartpoint that comes sooner finds the bit, and the restart that clears it ends the audit.
    with contextlib.suppress(psycopg.OperationalError), contextlib.closing(mirror.connect()) as audit:
        audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM twin")
        plant.sql("DELETE FROM twin WHERE n < 500")
        make_visible(h, "twin")
        for _ in range(3):  # As an operator would, to mend the plant's map.
            plant.sql("VACUUM (DISABLE_PAGE_SKIPPING, INDEX_CLEANUP ON) samples")
        plant.sql("INSERT INTO late VALUES (1)")
        wait_for(lambda: found() or "replay waits" in str(brief(mirror)), "replay to be held", 120)
        try:
            as_superuser(h, mirror, "CHECKPOINT")
        except LabError as error:
            wait_for(found, f"a restart for the bit to explain this: {error}", 30)
        wrong = within(10, lambda: rows_by_index_alone(mirror) != 7)
        promise(not wrong, f"it counts a deleted row: {bool(wrong)}; {brief(mirror)}")
