"""A visibility map is judged by the WAL that is replayed, and not by what waits behind an audit."""

import contextlib

import psycopg
from files_tools import as_superuser, fill, make_visible, settle
from small_labs import FOR_COPIES, bring_up
from steps import brief, within
from story import wait_for_copy
from test_needless_alarms import file_on_the_plant, overwrite_on_the_plant
from verdict import open_bug, promise

from lab import wait_for


def rows_by_index_alone(mirror):
    with mirror.connect() as session:
        session.execute("SET enable_seqscan = off; SET enable_bitmapscan = off")
        return session.execute("SELECT count(id) FROM samples WHERE id < 9").fetchone()[0]


@open_bug("a vacuum that is yet to be replayed excuses the bit", race=True)
def test_a_wrong_bit_shows_no_deleted_row_behind_an_audit(new_lab):
    settings = {"max_wal_size": "4GB", "checkpoint_timeout": "1h"}
    lab = new_lab(
        FOR_COPIES, checksums=False, primary_settings=settings, config={"mirror": {"role": "audit"}}
    )
    h = lab.historian
    (mirror,), plant = h.mirrors, h.primary
    fill(h)
    bring_up(lab)
    wait_for_copy(h)
    make_visible(h, "samples")
    plant.sql("CHECKPOINT")
    path = file_on_the_plant(h, "samples", "_vm")
    old = path.read_bytes()
    plant.sql("DELETE FROM samples WHERE id = 1")
    overwrite_on_the_plant(h, path, old)
    settle(h)
    plant.sql("UPDATE samples SET value = value WHERE id = 100000")
    make_visible(h, "samples")  # This ships the map's page.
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
        if not found():
            as_superuser(h, mirror, "CHECKPOINT")
        wrong = within(10, lambda: rows_by_index_alone(mirror) != 7)
        promise(not wrong, f"it counts a deleted row: {bool(wrong)}; {brief(mirror)}")
