"""A base copy crosses on removable disks, and its WAL over the fibre."""

import contextlib
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from kits.damage import lose_wal
from kits.exports import gap_of, said, stream
from small_labs import FOR_COPIES, bring_up
from steps import noise
from story import LOSSLESS, assert_mirrored, commit, position, under_load, write

from lab import copies, wait_for
from lab.disk import flip_bits, used_bytes
from lab.plant import recycle_wal
from lab.site import launch_arguments

MB = 1 << 20


def mount(disks, megabytes):
    disk = disks.in_memory(megabytes)
    disk.chmod(0o1777)
    return disk


def parts(disk):
    return sorted(disk.glob("*-copy-*"))


@contextlib.contextmanager
def killed_afterwards(node, *args):
    command = [node.site.program("pgdiode"), *args, f"--config={node.home / node.config_file.name}"]
    with subprocess.Popen(**launch_arguments(command, node.site.popen_arguments())) as process:
        try:
            yield
            assert process.poll() is None, "it was over before it could be killed"
        finally:
            process.kill()


def refusal(node, *args):
    done = node.run(*args, check=False)
    assert done.returncode == 1, said(done)
    return done.stderr


def test_mirrors_go_live_from_two_disks_though_both_commands_were_killed(disks, new_lab):
    """The copy takes minutes on this link, and is larger than the receiver's quota."""
    config = {
        "sender": {"copy.max_mb_per_s": 20},
        "receiver": {"spool.quota_mb": 48, "spool.borrow_percent": 0},
    }
    lab = new_lab(FOR_COPIES, link_mbit=10, mirrors=2, config=config)
    h, sender, (receiver,) = lab.historian, lab.historian.sender, lab.historian.receivers
    first, second = mount(disks, 70), mount(disks, 70)
    write(h, 100)
    recycle_wal(h.primary)
    lab.start()
    sender.wait_until(lambda status: copies.copy_of(status)["bytes"], "begin a copy over the link")

    with under_load(h, wal_mb_s=0.1):
        with killed_afterwards(sender, "export", "--copy", "--out", first):
            wait_for(lambda: used_bytes(first) > 45 * MB, "half of the export")
        sender.wait_until(lambda status: "is unfinished" in status["reason"], "tell of the export")
        sender.kill()
        sender.start()
        # The disk has been elsewhere, and its next name now leads to a file of the plant's.
        (part,) = parts(first)
        (first / part.name.replace("00001", "00002")).symlink_to(sender.data_dir / "victim")
        assert "no more room" in refusal(sender, "export", "--copy", "--out", first)
        assert not (sender.data_dir / "victim").exists()
        (first / part.name.replace("00001", "00002")).unlink()
        # The second disk has no room for all of it, and the first is not here.
        assert "is complete, on 2 disks" in sender.run("export", "--copy", "--out", second).stdout

        for mirror in h.mirrors:
            mirror.stop()
        with killed_afterwards(receiver, "import", first):
            receiver.wait_until(lambda status: status["spool"]["bytes"] > 30 * MB, "store half of the disk")
        for mirror in h.mirrors:
            mirror.start()
            mirror.wait_for_state()
        assert "Go on with disk 2" in receiver.run("import", first).stdout
        assert "Imported all" in receiver.run("import", second).stdout

    assert sender.log().count("sending base copy") == 1
    assert not copies.copy_of(sender.status())["owed"]
    assert "from disks, signed by" in receiver.run("logbook").stdout


def test_an_export_says_that_it_waits_for_wal_to_cross(disks, new_lab):
    lab = new_lab(FOR_COPIES, link_mbit=10)
    h, sender = lab.historian, lab.historian.sender
    lab.start()
    sender.wait_until(lambda status: copies.copy_of(status)["bytes"], "begin a copy over the link")
    noise(h, 120)  # Over two minutes of this link.
    out = mount(disks, 100)
    command = [sender.site.program("pgdiode"), "export", "--copy", f"--out={out}"]
    command.append(f"--config={sender.home / sender.config_file.name}")
    launch = launch_arguments(command, sender.site.popen_arguments())
    with subprocess.Popen(**launch | {"stdout": subprocess.PIPE, "text": True}) as process:
        try:
            assert any("MB of WAL have crossed the link" in line for line in process.stdout)
        finally:
            process.kill()


def test_a_reseed_from_disks_that_come_after_the_receiver_has_evicted_their_wal(disks, new_lab):
    config = {"sender": {"copy.patch_from_mb": 0, "spool.quota_mb": 32}, "receiver": {"spool.quota_mb": 64}}
    lab = new_lab(FOR_COPIES, diode_args=LOSSLESS, config=config)
    h, sender, (receiver,), (mirror,) = (
        lab.historian,
        lab.historian.sender,
        lab.historian.receivers,
        lab.historian.mirrors,
    )
    earlier, first, second = mount(disks, 40), mount(disks, 12), mount(disks, 40)
    commit(h)
    bring_up(lab)
    write(h, 12)
    sender.run("export", "--copy", "--out", earlier)
    h.proxy.cut()
    lose_wal(h)
    stream(h, 36)  # So the patch that followed the gap is lost too.
    h.primary.sql("DELETE FROM notes WHERE n > 4")
    h.primary.sql("VACUUM notes")
    h.proxy.mend()
    gap_of(mirror)

    sender.run("export", "--copy", "--out", first, "--out", second)
    exported_at = position(h.primary.lsn())
    while position(receiver.status()["spool"]["wal"][-1][0]) <= exported_at:
        stream(h, 8)
    assert b"notes" not in b"".join(part.read_bytes() for part in parts(first))

    mirror.run("reseed")
    assert str(parts(earlier)[0]) in refusal(receiver, "import", earlier, second)
    assert re.search(r"disk 1 of base copy \w+ is missing", refusal(receiver, "import", second))
    (part,) = parts(second)
    shutil.copy(part, earlier / "sound")
    flip_bits(part)
    assert str(part) in refusal(receiver, "import", first, second)
    shutil.copy(earlier / "sound", part)
    assert "Imported all" in receiver.run("import", second, first).stdout
    assert_mirrored(h)


def test_an_export_does_not_write_where_a_disk_was_mounted_when_it_began(disks, new_lab):
    lab = new_lab(FOR_COPIES, mirrors=0)
    h = lab.historian
    first, bared = disks.ext4(16), mount(disks, 40)
    first.path.chmod(0o1777)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m,mode=1777", "disk", bared], check=True)
    write(h, 16)
    bring_up(lab)
    with ThreadPoolExecutor() as pool:
        first.freeze()  # The command stops at its first file.
        try:
            outs = ["--out", first.path, "--out", bared]
            export = pool.submit(refusal, h.sender, "export", "--copy", "--afresh", *outs)
            wait_for(lambda: "exporting base copy" in h.sender.log(), "the export to begin")
            subprocess.run(["umount", bared], check=True)
        finally:
            first.thaw()
        assert re.search("no more room.*without --afresh", export.result(), re.DOTALL)
    assert parts(bared) == []
