"""A primary that shuts down cleanly sends all its WAL first, and the mirrors get it."""

import signal

from small_labs import FOR_PLANT, bring_up
from steps import brief, follows, within
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE, Spare, recycle_wal, walsender


def test_a_switchover_of_a_plant_that_archives_leaves_no_gap(new_lab, segment_mb=64):
    """It switches segments as it shuts down, and the padding is longer than the sender holds of a record."""
    settings = {"archive_mode": "on", "archive_command": "true", "min_wal_size": "128MB"}
    lab = new_lab(FOR_PLANT, initdb_args=[f"--wal-segsize={segment_mb}"], primary_settings=settings)
    h = lab.historian
    standby = Spare(lab, 1)
    bring_up(lab)
    standby.follow()
    h.primary.sql("INSERT INTO marks VALUES (1, 1)")
    standby.catch_up()
    h.sync(PATIENCE)

    h.primary.stop()
    wait_for(lambda: "Connection refused" in h.sender.log(), "the sender to miss the primary", PATIENCE)
    with h.sender.frozen():
        standby.promote()
        recycle_wal(standby)
    broke = h.sender.wait_for_state("live", timeout=PATIENCE).get("last_break")
    promise(not broke and follows(h, PATIENCE), f"{broke}: {brief(h.mirrors[0])}")


def test_the_last_commit_before_a_shutdown_is_shown_while_the_plant_is_down(new_lab, record_mb=48):
    """Its transaction wrote 48 MB, which is still on its way to the sender as the shutdown begins."""
    lab = new_lab(FOR_PLANT, primary_settings={"max_wal_size": "1GB"})
    h = lab.historian
    (mirror,) = h.mirrors
    bring_up(lab)
    messages = "SELECT pg_logical_emit_message(true, 'x', repeat('x', %s)) FROM generate_series(1, %s)"
    process = walsender(h.primary)
    with h.primary.connect() as plant:
        process.suspend()
        try:
            with plant.transaction():
                plant.execute(messages, (record_mb << 20, 48 // record_mb))
                plant.execute("INSERT INTO marks VALUES (1, 1)")
            h.primary.send_signal(signal.SIGINT)
            wait_for(lambda: "shutting down" in h.primary.log(), "the shutdown to begin", PATIENCE)
        finally:
            process.resume()
    h.primary.stop()
    shown = within(20, lambda: mirror.value("SELECT count(*) FROM marks"))
    promise(shown, f"the commit is shown: {bool(shown)}; {brief(mirror)}")
