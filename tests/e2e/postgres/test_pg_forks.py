"""The primary's log stops being the one that the mirror holds."""

import shutil
import subprocess
import time

import pytest
from plant_tools import (
    PATIENCE,
    Reader,
    Snapshot,
    Writer,
    answer,
    assert_mirrored,
    assert_reseed_cures,
    assert_stays_halted,
    copy_run,
    drop_slot,
    start_primary,
    wait_for_break,
    wait_for_halt,
    write_and_sync,
    write_wal,
)

from lab import wait_for

FIVE_COMMITS = "INSERT INTO ticks (era) SELECT '{}' FROM generate_series(1, 100); COMMIT;" * 5


def stop_plant(historian):
    historian.sender.stop()
    historian.primary.stop()


@pytest.mark.parametrize("new_end", ["behind", "equal_records", "past"])
@pytest.mark.parametrize("with_sender", [False, True], ids=["alone", "with_sender"])
def test_the_primary_is_restored_to_an_earlier_time(start_lab, with_sender, new_end):
    h = start_lab(primary_settings={"autovacuum": "off"}).historian
    copy_run(h)
    write_and_sync(h)
    stop_plant(h)
    snapshot = Snapshot(h.primary, *([h.sender] if with_sender else []))

    start_primary(h)
    h.primary.sql(FIVE_COMMITS.replace("{}", "old"))
    if new_end != "equal_records":
        write_wal(h.primary, 8)
    h.sender.start()
    h.sync()
    h.sender.stop()
    old_end = h.primary.lsn()
    h.primary.stop()

    snapshot.restore()
    start_primary(h)
    h.primary.sql(FIVE_COMMITS.replace("{}", "new"))
    if new_end == "equal_records":
        # Empty commits, like the sender's heartbeats. A stock standby would go on here without a word.
        while h.primary.value("SELECT pg_current_wal_insert_lsn() < %s::pg_lsn", old_end):
            h.primary.sql("SELECT pg_current_xact_id()")
        h.primary.sql(FIVE_COMMITS.replace("{}", "new"))
    elif new_end == "past":
        write_wal(h.primary, 40)
    h.sender.start()

    assert "forked" in assert_stays_halted(h, "fork")
    if with_sender:
        # It remembers nothing of the other branch, and nothing can tell it.
        assert "resend --copy" in h.mirrors[0].status()["reason"]
        h.sender.run("resend", "--copy")
    else:
        wait_for_break(h, "the log has forked")
    assert_reseed_cures(h)


def fork_after_a_longer_history(historian, end_mirror, before_the_fork=lambda: None):
    """Ends with the mirror stopped, and the restored primary's new history at the receivers."""
    h = historian
    copy_run(h)
    write_and_sync(h)
    h.primary.stop()
    snapshot = Snapshot(h.primary)
    start_primary(h)
    before_the_fork()
    write_wal(h.primary, 80)
    write_and_sync(h)
    end_mirror()
    h.primary.stop()
    snapshot.restore()
    start_primary(h)
    h.primary.sql(FIVE_COMMITS.replace("{}", "new"))
    wait_for_break(h, "the log has forked")


def reseed_after_a_longer_history(historian):
    """Ends with the mirror stopped, and returns its disk as it was before."""
    mirror = historian.mirrors[0]
    fork_after_a_longer_history(historian, mirror.stop)
    old_disk = Snapshot(mirror)
    mirror.start()
    wait_for_halt(mirror, "fork")
    mirror.run("reseed")
    assert_mirrored(historian)
    mirror.stop()
    return old_disk


def test_a_pgdata_from_before_the_reseed_is_never_served(start_lab):
    h = start_lab().historian
    mirror = h.mirrors[0]
    reseed_after_a_longer_history(h)
    shutil.rmtree(mirror.data_dir / "db-2/pgdata")
    subprocess.run(
        ["cp", "-a", mirror.directory / "snapshot/db-1/pgdata", mirror.data_dir / "db-2"], check=True
    )
    mirror.start()
    wait_for(lambda: answer(mirror, "SELECT true"), "the mirror to open", PATIENCE)
    assert mirror.value("SELECT count(*) FROM ticks WHERE era = 'new'") == 500
    assert_mirrored(h)


@pytest.mark.parametrize("trouble", ["none", "pg_wal_lost_after_a_switch", "removal_fails"])
def test_a_pgdata_from_the_other_side_of_a_fork_is_never_served(start_lab, tmp_path, trouble):
    """Both sides grew from one base copy."""
    h = start_lab().historian
    mirror = h.mirrors[0]
    pgdata = mirror.data_dir / "db-1/pgdata"
    copy_run(h)
    h.primary.sql("CREATE TABLE of_the_old_side (id int)")
    write_and_sync(h)
    behind = (mirror, *h.receivers)
    for node in (*behind, h.primary):
        node.stop()
    snapshot = Snapshot(h.primary, *behind)

    def live_through(era):
        start_primary(h)
        for node in behind:
            node.start()
        h.primary.sql(FIVE_COMMITS.replace("{}", era))
        h.sync(PATIENCE)

    live_through("old")  # In the run that both sides share.
    h.primary.sql("INSERT INTO of_the_old_side VALUES (1)")
    h.primary.sql("SELECT pg_switch_wal()")
    mirror.wait_for_lsn(h.primary.lsn())
    mirror.stop()
    stop_plant(h)
    subprocess.run(["cp", "-a", pgdata, tmp_path], check=True)
    for receiver in h.receivers:
        receiver.stop()
    snapshot.restore()
    h.sender.wipe()
    h.sender.start()
    live_through("new")
    mirror.stop()
    write_wal(h.primary, 40)

    shutil.rmtree(pgdata)
    subprocess.run(["cp", "-a", tmp_path / "pgdata", pgdata], check=True)
    for segment in (pgdata / "pg_wal").glob("0*") if trouble == "pg_wal_lost_after_a_switch" else []:
        segment.unlink()
    if trouble == "removal_fails":
        pgdata.chmod(0o500)
        mirror.start()
        mirror.wait_until(lambda status: "cannot remove" in status["trouble"], "report the directory")
        mirror.stop()
        assert not (
            pgdata.parent / "branch"
        ).exists(), "without its origin, what is left could pass for sound"
        pgdata.chmod(0o700)
    mirror.start()
    h.sender.run("resend", "--copy")
    wait_for(lambda: answer(mirror, "SELECT true"), "the mirror to open", PATIENCE)
    assert mirror.value("SELECT count(*) FROM of_the_old_side") == 0
    assert mirror.value("SELECT count(*) FROM ticks WHERE era = 'new'") == 500
    assert_mirrored(h)


@pytest.mark.parametrize("plant", ["heard", "silent"])
def test_a_disk_from_before_the_reseed_stays_closed(start_lab, plant):
    h = start_lab().historian
    mirror = h.mirrors[0]
    old_disk = reseed_after_a_longer_history(h)
    if plant == "silent":
        h.sender.stop()
    old_disk.restore()
    mirror.start()
    with Reader(mirror) as reader:
        mirror.wait_until(lambda status: "the plant's history" in status["closed_because"], "stay closed")
        time.sleep(3)
    assert not reader.states

    if plant == "silent":
        h.sender.start()
    assert_reseed_cures(h)


@pytest.mark.parametrize("pg_wal", ["whole", "lost"])
def test_a_mirror_whose_spool_is_older_than_its_database_keeps_to_its_history(start_lab, tmp_path, pg_wal):
    h = start_lab().historian
    mirror = h.mirrors[0]
    database = mirror.data_dir / "db-1"

    def keep_spool():
        mirror.stop()
        subprocess.run(["cp", "-a", database / "branch", database / "spool", tmp_path], check=True)
        mirror.start()

    # After a kill only pg_wal tells how far the database had got. A clean stop puts it in pg_control.
    fork_after_a_longer_history(h, mirror.kill if pg_wal == "whole" else mirror.stop, keep_spool)
    write_wal(h.primary, 100)
    shutil.rmtree(database / "spool")
    subprocess.run(["cp", "-a", tmp_path / "branch", tmp_path / "spool", database], check=True)
    for segment in (database / "pgdata/pg_wal").glob("0*") if pg_wal == "lost" else []:
        segment.unlink()
    mirror.start()
    assert_stays_halted(h, "fork")


def test_point_in_time_recovery_starts_a_timeline_behind_the_mirror(start_lab):
    h = start_lab().historian
    write_and_sync(h)
    h.primary.stop()
    snapshot = Snapshot(h.primary)
    start_primary(h)
    write_and_sync(h)
    h.primary.stop()

    snapshot.restore()
    h.primary.configure({"restore_command": "false"})
    (h.primary.data_dir / "recovery.signal").touch()
    h.primary.configure({"hot_standby": "off"})
    start_primary(h)
    assert h.primary.value("SELECT pg_walfile_name(pg_current_wal_lsn())").startswith("00000002")

    wait_for_break(h, "the log has forked")
    assert_stays_halted(h, "fork")
    assert_reseed_cures(h)


def test_a_new_cluster_takes_the_primarys_place(start_lab):
    h = start_lab().historian
    write_and_sync(h)
    h.sender.pause()
    h.primary.kill()
    shutil.rmtree(h.primary.directory)
    h.primary.create()
    h.primary.sql("CREATE TABLE ticks (id bigserial, era text, noise text)")
    h.sender.resume()

    wait_for_break(h, "different database cluster")
    assert "different database cluster" in assert_stays_halted(h, "fork")
    assert_reseed_cures(h)


def test_pg_resetwal_leaves_a_gap(start_lab):
    lab = start_lab()
    h = lab.historian
    write_and_sync(h)
    h.primary.stop()
    lab.site.run([h.primary.bin_dir / "pg_resetwal", h.primary.home / "data"])
    start_primary(h)

    wait_for_break(h, "the log has a gap")
    assert_stays_halted(h, "gap")
    assert_reseed_cures(h)


def test_wal_that_was_written_at_the_minimal_level_halts_the_mirror(start_lab):
    h = start_lab(primary_settings={"wal_keep_size": "256MB"}).historian
    write_and_sync(h)
    h.sender.stop()
    drop_slot(h.primary)  # PostgreSQL does not start at that level while it has one.
    h.primary.configure({"wal_level": "minimal", "max_wal_senders": 0})
    h.primary.restart()
    h.primary.sql("CREATE TABLE in_no_wal AS SELECT generate_series(1, 100000)")
    with Writer(h, "new") as writer:
        writer.goes_on()
    h.primary.configure({"wal_level": "replica", "max_wal_senders": 10})
    h.primary.restart()
    h.sender.start()

    reason = wait_for_halt(h.mirrors[0], "replay")
    assert "wal_level" in reason and "resend --copy" in reason
    assert_stays_halted(h, "replay")
    h.sender.run("resend", "--copy")
    assert_reseed_cures(h)
