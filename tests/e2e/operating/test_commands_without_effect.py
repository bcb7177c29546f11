"""A command that exits 0 takes effect, and `status`, `check` and `logbook` report what is so."""

import codecs
import contextlib
import os
import subprocess

import pytest
from small_labs import FOR_COMMANDS, bring_up
from steps import brief, within
from story import commit, newest_row, wait_for_cause, wait_for_copy, wait_for_row, write
from verdict import promise

from lab import build, plant, wait_for
from lab.disk import Snapshot


def on_a_disk(new_lab, disks, name, **options):
    """A lab that is up, and the file system that holds that node's data_dir."""
    disk = disks.ext4(3000)
    disk.path.chmod(0o777)
    lab = new_lab(FOR_COMMANDS, config={name: {"data_dir": str(disk.path / "data")}}, **options)
    bring_up(lab)
    return lab.historian, disk


def fill(disk):
    """A file of root's takes all the room, and the file system's reserve."""
    with open(disk.path / "other", "ab") as other:
        for _ in range(5):
            disk.sync()
            facts = os.statvfs(disk.path)
            room = facts.f_bavail * facts.f_frsize
            with contextlib.suppress(OSError):
                os.posix_fallocate(other.fileno(), os.fstat(other.fileno()).st_size, room + (16 << 20))


def test_a_reseed_that_is_cancelled_on_a_full_disk_keeps_the_database(new_lab, disks):
    """At a fork, the mirror alone has the last rows. It is stopped to be given more room."""
    h, disk = on_a_disk(new_lab, disks, "mirror")
    (mirror,) = h.mirrors
    wait_for_row(mirror, commit(h))
    h.primary.stop()
    backup = Snapshot(h.primary)
    plant.start(h.primary)
    row = write(h, 4)
    wait_for_row(mirror, row)
    h.primary.stop()
    backup.restore()
    plant.start(h.primary)
    wait_for_cause(mirror, "halted", "fork", 120)

    h.receivers[0].stop()  # So the reseed waits for a copy.
    mirror.run("reseed")
    fill(disk)
    cancel = mirror.run("reseed", "--cancel", check=False)
    mirror.stop()
    (disk.path / "other").unlink()
    h.receivers[0].start()
    wait_for_copy(h)
    mirror.start()
    replaced = within(15, lambda: "replaces the old one" in mirror.log())
    shown = wait_for(lambda: newest_row(mirror), "the mirror to answer", 120)
    promise(
        cancel.returncode != 0 or not replaced,
        f"it exits {cancel.returncode}: {cancel.stdout}The mirror shows row {shown} for {row}",
    )


@pytest.mark.parametrize("role", ["mirror", "sender"])
def test_an_order_fails_until_it_can_be_stored(new_lab, disks, role):
    h, disk = on_a_disk(new_lab, disks, role)
    node, order = (h.sender, ["resend", "--copy"]) if role == "sender" else (h.mirrors[0], ["reseed"])
    in_the_way = disk.path / "data" / ("ledger.new" if role == "sender" else "notes.new")
    node.stop()
    (in_the_way / "content").mkdir(parents=True)  # Root's, so the node cannot replace its record.
    node.start()
    node.wait_until(lambda status: "plant" in status, "start", 120)
    done = node.run(*order, check=False)
    promise(done.returncode == 1 and "cannot store the command" in done.stderr, done.stdout + done.stderr)
    in_the_way.rename(disk.path / "aside")
    node.run(*order)


def test_a_resend_that_succeeds_on_the_spare_sends_the_range(new_lab):
    lab = new_lab(FOR_COMMANDS, senders=2)
    h = lab.historian
    bring_up(lab)
    start = h.primary.lsn()
    row = write(h, 4)
    wanted = ["--from", start, "--to", h.primary.lsn()]
    wait_for_row(h.mirrors[0], row)
    working, spare = h.wait_for_spare()

    def repaired():
        return spare.wait_until(lambda status: status["link"], "answer")["link"]["repair_bytes"]

    before = repaired()
    done = spare.run("resend", *wanted, check=False)
    sent = within(15, lambda: repaired() > before + 4e6 or "resend" in working.log())
    promise(done.returncode != 0 or sent, f"it exits {done.returncode}: {done.stdout}{brief(spare)}")
    assert "this sender is the spare" in done.stderr
    working.run("resend", *wanted)


def test_a_receiver_starts_on_a_full_disk(new_lab, disks):
    """A receiver that runs makes room by evicting, and goes on serving what it holds."""
    h, disk = on_a_disk(new_lab, disks, "receiver")
    (receiver,) = h.receivers
    wait_for_row(h.mirrors[0], write(h, 8))
    receiver.stop()
    fill(disk)
    receiver.start()
    wait_for(lambda: not receiver.running or "plant" in receiver.status(), "it to start or to exit", 120)
    promise(receiver.running, receiver.log_tail(2))
    (disk.path / "other").unlink()
    wait_for_row(h.mirrors[0], write(h, 4))


def test_a_decision_that_no_receiver_can_store_fails(new_lab, disks):
    h, disk = on_a_disk(new_lab, disks, "receiver")
    (receiver,) = h.receivers
    run = h.sender.status()["plant"]["run"]
    commands = [("accept-clock", "--seconds", "0"), ("name-plant", run)]
    for command in commands:
        receiver.run(*command)
    disk.fail()
    commit(h)
    receiver.wait_until(lambda status: "Read-only file system" in str(status), "meet the fault", 120)
    for command in commands:
        done = receiver.run(*command, check=False)
        promise(done.returncode == 1 and "has stored the decision" in done.stderr, done.stdout + done.stderr)


def test_the_status_of_a_mirror_names_a_hung_disk(new_lab, disks, cleanup):
    h, disk = on_a_disk(new_lab, disks, "mirror")
    (mirror,) = h.mirrors
    cleanup.callback(disk.thaw)
    disk.freeze()
    commit(h)
    named = within(20, lambda: "disk" in str(brief(mirror)).replace(str(disk.path), ""))
    promise(named, f"after 20 s it says {brief(mirror)}")


@pytest.mark.parametrize("role", ["sender", "receiver"])
def test_check_fails_a_disk_that_has_turned_read_only(new_lab, disks, role):
    h, disk = on_a_disk(new_lab, disks, role)
    node = h.sender if role == "sender" else h.receivers[0]
    disk.fail()
    commit(h)
    node.wait_until(lambda status: "Read-only file system" in str(status), "meet the fault", 120)
    done = node.run("check", check=False)
    promise(done.returncode == 1, done.stdout)


def test_a_logbook_that_was_saved_with_a_byte_order_mark_is_not_called_changed(tmp_path):
    def read(content):
        (tmp_path / "copy").write_bytes(content)
        command = [build.program("pgdiode"), "logbook", tmp_path / "copy"]
        return subprocess.run(command, capture_output=True, text=True)

    logbook = (build.CHECKOUT / "tests/formats/v3/receiver/logbook").read_bytes().replace(b"\n", b"\r\n")
    assert read(logbook).returncode == 0
    done = read(codecs.BOM_UTF8 + logbook)
    promise(done.returncode == 0, done.stderr)
