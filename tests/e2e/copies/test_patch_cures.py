"""A patch fits where nothing is wrong, and never costs the database that was answering."""

import contextlib
import os
import shutil
import signal
import time

import pytest
from kits.copies import LOAD
from small_labs import FOR_COPIES
from steps import brief, missed, within
from verdict import BrokenPromise, promise

from lab import LabError, compare, copies, wait_for
from lab.plant import drop_slot, recycle_wal


def test_a_mirror_that_dies_in_a_patch_comes_back_with_a_database(new_lab):
    """While it is down, the log goes round the spools."""
    lab = new_lab(FOR_COPIES, spool_mb=64, config={"sender": {"copy.patch_from_mb": 0}})
    h = lab.historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE t (n int, noise uuid)")
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    copies.stop_shipping(h)
    h.primary.sql("INSERT INTO t SELECT generate_series(1, 500000)")
    copies.open_gap(h)
    if not mirror.answers():
        raise LabError("it did not answer at its gap")

    building = mirror.data_dir / "building"
    mirror.run("reseed")
    deadline = time.monotonic() + 60
    while not os.path.exists(building / "pgdata") and time.monotonic() < deadline:
        pass
    mirror.kill()
    if not building.exists():
        missed("the kill came too late")
    for _ in range(24):  # About 120 MB that do not pack, at a pace that the link can carry.
        h.primary.sql(
            "INSERT INTO t SELECT n, gen_random_uuid() FROM generate_series(1, 250000) n; TRUNCATE t"
        )
        time.sleep(0.5)
    time.sleep(5)
    mirror.start()
    answers = within(60, mirror.answers)
    print([line for line in mirror.log().splitlines() if "patches the" in line])
    promise(answers, f"{'it answers' if answers else 'no answer for 60 s'}: {brief(mirror)}")


RESERVE = 50 << 20  # Of a disk of 1000 MB.


def test_a_patch_on_a_tight_disk_does_not_close_the_mirror(disks, new_lab):
    """Over twice the patch's size is free, but applying it would take the disk under replay's reserve."""
    config = {"sender": {"copy.patch_from_mb": 0}}
    disk = disks.in_memory(1000)
    lab = new_lab(
        FOR_COPIES, primary_settings={"autovacuum": "off"}, config=config, places={"h1-mirror-1": str(disk)}
    )
    h = lab.historian
    (mirror,) = h.mirrors
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    copies.stop_shipping(h)
    h.primary.sql("CREATE TABLE t AS SELECT n, repeat('x', 500) FROM generate_series(1, 28000) n")
    copies.open_gap(h)
    size = [line for line in h.sender.log().splitlines() if "sent in full" in line][-1].split()[-2]
    free = RESERVE + (6 << 20)
    with open(f"{disk}/other files", "wb") as ballast:
        os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk).free - free)
    if not mirror.answers() or free < 2e6 * (int(size) + 1):
        raise LabError("it did not answer at its gap, or had too little room")
    mirror.run("reseed")
    time.sleep(10)
    answers = within(30, mirror.answers)
    print([line for line in mirror.log().splitlines() if "patches the" in line])
    seen = "it answers" if answers else "no answer for 40 s"
    promise(answers, f"a patch of {size} MB with {free // 1000000} MB free: {seen}: {brief(mirror)}")


@pytest.mark.parametrize("minimal", [False, True], ids=["subtransactions", "minimal"])
def test_a_patch_that_cannot_be_applied_does_not_block_a_reseed(new_lab, minimal):
    """A gap opens during a transaction with over 64 subtransactions and the mirror restarts there, or its
    replay had halted at wal_level = minimal."""
    config = {"sender": {"copy.patch_from_mb": 0}}
    lab = new_lab(FOR_COPIES, primary_settings={"wal_keep_size": "64MB" if minimal else 0}, config=config)
    h = lab.historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE t (n int)")
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    if minimal:
        h.sender.stop()
        drop_slot(h.primary)
        for settings in (("minimal", 0), ("replica", 10)):
            h.primary.configure(dict(zip(("wal_level", "max_wal_senders"), settings)))
            h.primary.restart()
        h.sender.start()
        mirror.wait_for_state("halted")
        print(brief(mirror))
        h.primary.configure({"wal_keep_size": 0})
        h.primary.sql("SELECT pg_reload_conf()")
        h.primary.sql("CHECKPOINT")
        time.sleep(8)
        h.sender.stop()
        drop_slot(h.primary)
    else:
        with h.primary.connect() as loader, loader.transaction():
            loader.execute(LOAD)
            copies.stop_shipping(h)
    copies.open_gap(h)
    if not minimal:
        mirror.stop()
        mirror.start()
        time.sleep(10)
    mirror.run("reseed")

    def live():
        return mirror.status().get("state") == "live"

    if not within(30, live):
        print("after reseed:", brief(mirror))
        h.sender.run("resend", "--copy")
        time.sleep(1)
        copies.wait_until_sent(h)
        mirror.run("reseed")
    if not within(60, live):
        seed = h.receivers[0].status()["spool"]["can_seed"]
        raise BrokenPromise(
            f"60 s after resend --copy, with can_seed {seed}: {mirror.status().get('building')};"
            f" {brief(mirror)}"
        )
    promise(not compare.differences(h), f"it moved on: {brief(mirror)}")


@pytest.mark.long
def test_a_patch_does_not_end_the_repeats_of_a_whole_copy(new_lab):
    """The first copy goes out while the fibre is dark, and then the sender loses WAL and sends a patch. The
    first repeat is due after 10 minutes."""
    lab = new_lab(FOR_COPIES, config={"sender": {"copy.patch_from_mb": 0}}, link_mbit=100)
    h = lab.historian
    (mirror,) = h.mirrors
    h.proxy.start()
    h.proxy.cut()
    lab.start()
    copies.wait_until_sent(h)
    h.primary.sql("CHECKPOINT")
    time.sleep(10)
    h.sender.stop()
    drop_slot(h.primary)
    recycle_wal(h.primary)
    h.sender.start()
    time.sleep(10)
    copies.wait_until_sent(h)
    h.proxy.mend()
    answers = within(12 * 60, mirror.answers)
    sent = [
        line[11:] for line in h.sender.log().splitlines() if "sent in full" in line or "is a patch" in line
    ]
    print(sent)
    promise(answers, f"{'it answers' if answers else 'no database after 12 minutes'}: {brief(mirror)}")


def test_a_patch_fits_after_the_plant_has_crashed_in_create_index(new_lab):
    """The mirror had followed that crash with no gap."""
    config = {"sender": {"copy.patch_from_mb": 0}, "mirror": {"at_a_gap": "reseed"}}
    lab = new_lab(
        FOR_COPIES,
        primary_settings={"wal_buffers": "16MB", "max_parallel_maintenance_workers": 0},
        config=config,
    )
    h = lab.historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE t AS SELECT n, md5(n::text) FROM generate_series(1, 500000) n")
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)

    directory = (h.primary.data_dir / h.primary.value("SELECT pg_relation_filepath('t')")).parent
    known = set(directory.iterdir())
    builder = h.primary.connect()
    builder.pgconn.send_query(b"CREATE INDEX ON t (md5)")
    (index,) = wait_for(
        lambda: [p for p in set(directory.iterdir()) - known if p.name.isdigit()], "the index", interval=0.01
    )
    wait_for(lambda: index.stat().st_size >= 3e6, "part of it to be written", interval=0)
    os.kill(builder.info.backend_pid, signal.SIGKILL)  # As the OOM killer would.
    wait_for(lambda: "reinitializing" in h.primary.log(), "the plant to crash")
    h.primary.wait_until_ready()
    h.primary.sql("CREATE TABLE later AS SELECT n, md5(n::text) FROM generate_series(1, 300000) n")
    h.sync()
    copies.stop_shipping(h)
    h.primary.sql("INSERT INTO t VALUES (0)")
    copies.open_gap(h)
    if not within(40, lambda: mirror.status().get("state") == "live"):
        raise BrokenPromise(f"it stays at its gap: {mirror.status().get('trouble')}")
    promise(not compare.differences(h), f"it moved on: {brief(mirror)}")


def test_a_patch_fits_after_a_database_has_moved(new_lab):
    """Inside the gap, it moves to a tablespace in which it once had a table."""
    config = {"sender": {"copy.patch_from_mb": 0}, "mirror": {"at_a_gap": "reseed"}}
    lab = new_lab(FOR_COPIES, config=config)
    h = lab.historian
    (mirror,) = h.mirrors
    place = lab.site.home / "space"
    place.mkdir()
    lab.site.hand_over(place)
    h.primary.sql(f"CREATE TABLESPACE space LOCATION '{place}'")
    h.primary.sql("CREATE DATABASE d")
    with h.primary.connect(dbname="d") as connection:
        connection.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) n")
        connection.execute("CREATE TABLE once (n int) TABLESPACE space")
        connection.execute("DROP TABLE once")
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    copies.stop_shipping(h)
    h.primary.sql("ALTER DATABASE d SET TABLESPACE space")
    copies.open_gap(h)
    if not within(30, lambda: mirror.status().get("state") == "live"):
        raise BrokenPromise(f"it stays at its gap: {mirror.status().get('trouble')}")
    promise(not compare.differences(h, database="d"), f"it moved on: {brief(mirror)}")


def test_a_patch_takes_at_most_twice_its_size_on_disk(new_lab):
    """On a plant without checksums, a table is vacuumed inside the gap."""
    lab = new_lab(
        FOR_COPIES,
        primary_settings={"autovacuum": "off"},
        checksums=False,
        config={"sender": {"copy.patch_from_mb": 0}},
    )
    h = lab.historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE t AS SELECT n, repeat('x', 500) FROM generate_series(1, 400000) n")
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    copies.stop_shipping(h)
    h.primary.sql("VACUUM t")
    copies.open_gap(h)
    time.sleep(2)
    mirror.run("reseed")
    stored, deadline = 0, time.monotonic() + 60
    while "patches the database" not in mirror.log() and time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            stored = max(stored, os.path.getsize(mirror.data_dir / "building/patch"))
    mirror.wait_for_state("live")
    sent = [line for line in h.sender.log().splitlines() if "sent in full" in line][-1]
    size = (int(sent.split()[-2]) + 1) * 1e6
    saw = f"a patch of under {size / 1e6:.0f} MB took {stored / 1e6:.0f} MB in building/"
    promise(stored <= 2 * size, saw)
