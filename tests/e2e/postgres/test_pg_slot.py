"""The slot is all that the sender keeps on the primary. It may go, and it must not fill the disk."""

from pathlib import Path

import pytest
from plant_tools import (
    PATIENCE,
    SMALL_SEGMENTS,
    Reader,
    Writer,
    assert_mirrored,
    assert_reseed_cures,
    assert_stays_halted,
    copy_run,
    drop_slot,
    recycle_wal,
    wait_for_answer,
    wait_for_break,
    wait_for_trouble,
    write_and_sync,
    write_wal,
)
from psycopg.conninfo import make_conninfo

from lab import wait_for
from lab.plant import reload

LIMIT_MB = 48
TIGHT = {"max_slot_wal_keep_size": f"{LIMIT_MB}MB", "max_wal_size": "16MB", "min_wal_size": "2MB"}


def test_the_slot_is_dropped_and_its_wal_recycled(start_lab):
    h = start_lab().historian
    write_and_sync(h)
    h.sender.stop()
    drop_slot(h.primary)
    with Writer(h, "lost") as writer:
        writer.goes_on()
    recycle_wal(h.primary)
    h.sender.start()

    wait_for_break(h, "the log has a gap")
    reason = assert_stays_halted(h, "gap")
    assert "is missing" in reason and "pgdiode reseed" in reason
    assert_reseed_cures(h)


def test_the_slot_is_dropped_but_its_wal_is_still_there(start_lab):
    h = start_lab(initdb_args=SMALL_SEGMENTS, primary_settings={"wal_keep_size": "256MB"}).historian
    first_copy = copy_run(h)
    with Writer(h) as writer, Reader(h.mirrors[0]) as reader:
        writer.goes_on()
        h.sender.kill()
        drop_slot(h.primary)
        recycle_wal(h.primary)
        h.sender.start()
        writer.goes_on()
    assert_mirrored(h)
    assert "halted" not in reader.states and copy_run(h) == first_copy
    assert h.primary.value("SELECT active FROM pg_replication_slots")


def overrun_the_slot(historian):
    with Writer(historian, "lost") as writer:
        for _ in range(3 * LIMIT_MB // 16):
            write_wal(historian.primary, 16)
            writer.goes_on(5)
            historian.primary.sql(f"SET statement_timeout = '{PATIENCE}s'; CHECKPOINT")
            # PostgreSQL enforces the limit at checkpoints, and keeps up to max_wal_size for reuse.
            assert historian.primary.value("SELECT sum(size) FROM pg_ls_waldir()") <= LIMIT_MB + 16 + 2 << 20


def more_than_a_connection_holds_mb():
    """The kernel grows both ends' buffers as it sees fit, on newer kernels to 36 MB in all."""
    most = sum(int(Path(f"/proc/sys/net/ipv4/tcp_{end}mem").read_text().split()[2]) for end in "rw")
    return max(16, (most >> 20) + 1)


def connect_by_socket(historian):
    name = f"@pgdiode-lab-{historian.primary.port}"  # Abstract, since the lab's paths are too long.
    historian.primary.configure({"unix_socket_directories": name})
    historian.primary.restart()
    historian.sender.configure({"primary.conninfo": make_conninfo(historian.primary.sender_dsn, host=name)})


# On TCP the kernel breaks the connection, so all of the sender may freeze. A Unix socket needs its watchdog.
@pytest.mark.parametrize(
    "prepare, whole", [(lambda h: None, True), (connect_by_socket, False)], ids=["tcp", "unix_socket"]
)
@pytest.mark.promise(7)
def test_a_frozen_sender_costs_the_plant_no_more_than_the_limit(start_lab, prepare, whole):
    h = start_lab(prepare, initdb_args=SMALL_SEGMENTS, primary_settings=TIGHT).historian
    mirror = h.mirrors[0]
    write_and_sync(h)

    h.sender.pause(children=whole)
    write_wal(h.primary, LIMIT_MB * 6 // 10)
    h.sender.resume()
    wait_for_trouble(mirror, "holds", "max_slot_wal_keep_size")
    assert "max_slot_wal_keep_size" in h.sender.log()
    assert_mirrored(h)

    h.sender.pause(children=whole)
    wait_for_answer(mirror, "SHOW pgdiode.state", "stale")  # All the warning that a frozen sender can give.
    write_wal(h.primary, more_than_a_connection_holds_mb())
    overrun_the_slot(h)
    h.sender.resume()
    wait_for_break(h, "the log has a gap")
    assert_stays_halted(h, "gap")
    assert_reseed_cures(h)


def test_a_sender_that_cannot_keep_up_warns_before_the_limit(start_lab):
    h = start_lab(initdb_args=SMALL_SEGMENTS, primary_settings=TIGHT).historian
    copy_run(h)
    write_and_sync(h)
    h.sender.stop()
    h.sender.configure({"link.rate_mbit": 2})
    h.sender.start()

    write_wal(h.primary, LIMIT_MB * 6 // 10)
    for node in (h.sender, h.receivers[0], h.mirrors[0]):
        wait_for_trouble(node, "holds", "max_slot_wal_keep_size")
    assert h.primary.value("SELECT wal_status FROM pg_replication_slots") in ("reserved", "extended")
    overrun_the_slot(h)

    h.sender.stop()
    h.sender.configure({"link.rate_mbit": 800})
    h.sender.start()
    # What the spool took in time may be all, so either ending is right.
    lsn, mirror = h.primary.lsn(), h.mirrors[0]
    wait_for(lambda: mirror.has_replayed(lsn) or mirror.status()["cause"] == "gap", "an ending", PATIENCE)
    assert_reseed_cures(h)


@pytest.mark.three_versions
def test_a_timeout_for_idle_slots_fails_the_check_and_warns_both_sides(create_lab):
    lab = create_lab()
    h = lab.historian
    if int(h.primary.value("SHOW server_version_num")) < 180000:
        pytest.skip("the setting is new in PostgreSQL 18")
    reload(h.primary, idle_replication_slot_timeout="1h")
    lab.start()
    lab.wait_until_ready()
    checked = h.sender.run("check", check=False)
    assert checked.returncode == 1 and "set idle_replication_slot_timeout = 0" in checked.stdout
    for node in h.sender, h.mirrors[0]:
        wait_for_trouble(node, "idle_replication_slot_timeout is '1h'")
    write_and_sync(h)
    reload(h.primary, idle_replication_slot_timeout=0)
    h.sender.wait_until(lambda status: not status["plant"]["trouble"], "be well again", PATIENCE)
