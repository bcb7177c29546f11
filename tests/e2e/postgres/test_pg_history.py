"""WAL that is the same on both sides of a fork, and a pgdata that cannot say which side it is from."""

import shutil
import signal
import subprocess

import psutil
import pytest
from plant_tools import (
    PATIENCE,
    Snapshot,
    answer,
    assert_mirrored,
    copy_run,
    start_primary,
    wait_for_answer,
    wait_for_halt,
)

from lab import wait_for
from lab.plant import alone, import_rows, ship_part_of_import

VALUE = "SELECT value FROM setpoint"


@pytest.fixture
def lab(start_lab):
    """Its mirror shows a value of 0, and its plant is stopped."""
    lab = start_lab(primary_settings={"autovacuum": "off"})
    h = lab.historian
    copy_run(h)
    h.primary.sql("CREATE TABLE setpoint AS SELECT 0 AS value")
    h.sync(PATIENCE)
    h.sender.stop()
    h.primary.stop()
    return lab


def set_and_import(lab, value):
    with alone(lab, lab.historian.primary) as server:
        server.sql(f"UPDATE setpoint SET value = {value:d}")
        return import_rows(server)


def kill_the_sender_in_an_import(lab, value):
    h = lab.historian
    wal = set_and_import(lab, value)
    h.sender.start()
    ship_part_of_import(h, wal[0])
    h.sender.kill()
    h.primary.kill()
    assert h.mirrors[0].value(VALUE) == value
    return wal


def wait_for_verdict(mirror):
    return mirror.wait_for_state("live", "halted", timeout=PATIENCE)["state"]


@pytest.mark.parametrize("with_sender", [False, True], ids=["alone", "with_sender"])
def test_a_restore_behind_an_identical_import_halts_the_mirror(lab, with_sender):
    h = lab.historian
    mirror = h.mirrors[0]
    snapshot = Snapshot(h.primary, *([h.sender] if with_sender else []))
    first = kill_the_sender_in_an_import(lab, 111)
    snapshot.restore()
    assert set_and_import(lab, 222) == first, "the two imports must lie at the same positions"
    mirror.wait_for_state("stale", timeout=PATIENCE)
    start_primary(h)
    h.sender.start()

    assert (wait_for_verdict(mirror), mirror.value(VALUE)) == ("halted", 111)
    wait_for_halt(mirror, "fork")
    if with_sender:
        h.sender.run("resend", "--copy")
    mirror.run("reseed")
    wait_for_answer(mirror, VALUE, 222)


@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_a_crash_of_every_node_in_an_import_is_no_gap(lab, disk):
    h = lab.historian
    mirror = h.mirrors[0]
    kill_the_sender_in_an_import(lab, 111)
    mirror.kill()
    if disk == "lost":
        h.sender.wipe()
    start_primary(h)
    h.primary.sql("CHECKPOINT")
    mirror.start()
    h.sender.start()

    assert wait_for_verdict(mirror) == "live"
    assert_mirrored(h)
    assert "last_break" not in h.sender.status()
    assert not (mirror.data_dir / "db-2").exists()


def reseed_after_a_fork(lab, keep_in):
    """The mirror ends up showing 222. Returns its pgdata, and the one that it had when it showed 111."""
    h = lab.historian
    mirror = h.mirrors[0]
    snapshot = Snapshot(h.primary)

    def live_to_see(value):
        start_primary(h)
        h.primary.sql(f"UPDATE setpoint SET value = {value:d}")
        h.sender.start()

    live_to_see(111)
    for _ in range(6):  # Further than the new history will get.
        h.primary.sql("SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()")
    h.sync(PATIENCE)
    for node in (mirror, h.sender, h.primary):
        node.stop()
    subprocess.run(["cp", "-a", mirror.data_dir / "db-1/pgdata", keep_in], check=True)
    snapshot.restore()
    mirror.start()
    live_to_see(222)
    wait_for_halt(mirror, "fork")
    mirror.run("reseed")
    wait_for_answer(mirror, VALUE, 222)
    wait_for(lambda: not (mirror.data_dir / "db-1").exists(), "the old database to go", PATIENCE)
    return mirror.data_dir / "db-2/pgdata", keep_in / "pgdata"


def assert_built_again(historian):
    mirror = historian.mirrors[0]
    assert wait_for(lambda: answer(mirror, VALUE), "the mirror to open", PATIENCE) == 222
    assert_mirrored(historian)


@pytest.mark.parametrize("origin", ["missing", "damaged", "of_the_new_one"])
def test_an_old_pgdata_without_its_origin_is_built_again(lab, tmp_path, origin):
    mirror = lab.historian.mirrors[0]
    pgdata, old = reseed_after_a_fork(lab, tmp_path)
    mirror.stop()
    file = old / "pgdiode.origin"
    if origin == "missing":
        file.unlink()
    else:
        file.write_bytes(bytes(32) if origin == "damaged" else (pgdata / file.name).read_bytes())
    shutil.rmtree(pgdata)
    subprocess.run(["cp", "-a", old, pgdata], check=True)
    mirror.start()
    assert_built_again(lab.historian)


def test_an_old_pgdata_that_is_put_back_under_a_running_mirror_is_built_again(lab, tmp_path):
    pgdata, old = reseed_after_a_fork(lab, tmp_path)
    postmaster = psutil.Process(int((pgdata / "postmaster.pid").read_text().split()[0]))
    subprocess.run(["cp", "-a", old, pgdata.with_name("old")], check=True)
    pgdata.rename(pgdata.with_name("new"))
    pgdata.with_name("old").rename(pgdata)
    postmaster.send_signal(signal.SIGQUIT)
    wait_for(lambda: not postmaster.is_running(), "the standby to end", PATIENCE)
    assert_built_again(lab.historian)
