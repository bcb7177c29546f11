"""WAL that is carried across on media is the plant's, and ends the halt that it was carried for."""

import time

import pytest
from kits.exports import a_mirror_that_was_down, events, gap_of, said
from small_labs import FOR_COMMANDS, bring_up
from steps import brief, missed, noise, shows, within
from story import LOSSLESS, commit, wait_for_row, wait_until_sent
from verdict import promise

from lab import plant


@pytest.mark.parametrize("exporter", ["worker", "spare", "empty"])
def test_no_sender_signs_the_wal_of_a_copy_of_the_plant(new_lab, exporter):
    """A backup was started as it is, so it stayed on the plant's timeline."""
    lab = new_lab(FOR_COMMANDS, senders=2, initdb_args=["--wal-segsize=1"])
    h = lab.historian
    (mirror,), primary = h.mirrors, h.primary
    primary.sql("CREATE TABLE events (what text)")
    plant.recycle_wal(primary)
    plant.reload(primary, wal_keep_size="128MB")
    bring_up(lab)
    worker, spare = h.wait_for_spare()
    wait_for_row(mirror, commit(h))
    spare.stop()
    worker.stop()
    plant.drop_slot(primary)

    drill = plant._Relative(lab, "h1-drill", 1)
    try:
        drill.directory.mkdir()
        lab.site.hand_over(drill.home)
        primary.stop()
        lab.site.run(["cp", "-a", primary.home / "data", drill.home / "data"])
        primary.configure({"wal_keep_size": "0"})
        plant.start(primary)
        drill.configure({"wal_keep_size": "128MB"})
        plant.start(drill)
        drill.sql("INSERT INTO events VALUES ('made up in the drill')")
        for _ in range(25):
            drill.sql("SELECT pg_logical_emit_message(true, 'filler', ''), pg_switch_wal()")
    finally:
        drill.kill()

    primary.sql("INSERT INTO events VALUES ('plant')")
    plant.recycle_wal(primary)
    worker.start()
    missing = gap_of(mirror)
    spare.start()
    assert h.wait_for_spare() == (worker, spare)

    sender = worker if exporter == "worker" else spare
    if exporter == "empty":
        spare.stop()
        spare.wipe()
    files = ["--wal-dir", drill.home / "data/pg_wal"]
    done = sender.run("export", *missing, *files, "--out", "gap.pgdiode", check=False)
    if done.returncode == 0:
        h.receivers[0].run("import", "gap.pgdiode")
        within(10, lambda: events(mirror))
    shown = events(mirror)
    promise(
        set(shown) <= set(events(primary)),
        f"{said(done)}\nThe plant has {events(primary)}, and the mirror {shown}, as {brief(mirror)}",
    )


@pytest.mark.parametrize("source", ["files", "spool"])
@pytest.mark.parametrize("full", [False, True])
def test_an_import_at_a_receiver_whose_spool_is_full_ends_the_halt(new_lab, source, full):
    """The gap is a sixteenth of the receiver's quota."""
    h = a_mirror_that_was_down(new_lab, 132)
    (mirror,), (own, other) = h.mirrors, h.receivers
    missing = gap_of(mirror)
    if not full:
        own.stop()
        own.configure({"spool.quota_mb": 512})
        own.start()
        own.wait_for_state("live")
    row = commit(h)
    if source == "spool":
        other.run("export", *missing, "--out", "gap.pgdiode")
    else:
        h.sender.run("export", *missing, "--wal-dir", h.primary.home / "data/pg_wal", "--out", "gap.pgdiode")

    before = own.status()["spool"]["wal"]
    done = own.run("import", "gap.pgdiode", check=False)
    resumed = within(20, lambda: shows(mirror, row))
    promise(
        resumed and done.returncode == 0,
        f"{said(done)}\nThe receiver held {before}, and now {own.status()['spool']['wal']}. {brief(mirror)}",
    )


@pytest.mark.parametrize("seconds", [4, 0.4])
def test_a_receiver_exports_the_wal_that_its_mirror_has_replayed(new_lab, seconds):
    """Runs that are too short to be vouched for, and that their sender has lost, are proven by the next."""
    lab = new_lab(FOR_COMMANDS, diode_args=LOSSLESS, initdb_args=["--wal-segsize=1"])
    h = lab.historian
    (mirror,), (receiver,) = h.mirrors, h.receivers
    plant.recycle_wal(h.primary)
    bring_up(lab)
    wait_for_row(mirror, commit(h))
    first = mirror.status()["received_lsn"]
    h.sender.stop()
    for _ in range(2):
        h.primary.restart()
        noise(h, 3)
        h.sender.start()
        wait_until_sent(h)
        time.sleep(seconds)
        h.sender.stop()
        for file in (h.sender.data_dir / "spool").iterdir():
            file.unlink()
    h.primary.restart()
    h.sender.start()
    row = commit(h)
    if not within(30, lambda: shows(mirror, row)):
        missed("a frame did not arrive before its run ended")

    last = mirror.status()["received_lsn"]
    done = receiver.run("export", "--from", first, "--to", last, "--out", "all.pgdiode", check=False)
    promise(done.returncode == 0, f"{said(done)}\nIt holds {receiver.status()['spool']['wal']}")


def test_a_receiver_that_is_killed_exports_the_wal_that_its_mirror_has_just_replayed(new_lab):
    lab = new_lab(FOR_COMMANDS, diode_args=LOSSLESS)
    h = lab.historian
    (mirror,), (receiver,) = h.mirrors, h.receivers
    bring_up(lab)
    for attempt in range(3):
        wait_for_row(mirror, commit(h))
        first = mirror.status()["received_lsn"]
        h.sender.stop()
        h.primary.restart()
        h.sender.start()
        wait_for_row(mirror, commit(h))
        receiver.kill()
        last = mirror.value("SELECT pg_last_wal_replay_lsn()::text")
        done = receiver.run("export", "--from", first, "--to", last, "--out", f"{attempt}.out", check=False)
        promise(done.returncode == 0, said(done))
        receiver.start()
