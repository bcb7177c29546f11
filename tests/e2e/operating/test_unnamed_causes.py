"""A node that cannot go on says so, and names what is really in its way."""

import shutil
import time

import pytest
from kits.exports import gap_of
from kits.keys import Keeper
from small_labs import FOR_COMMANDS, bring_up
from steps import brief, shows, within
from story import LOSSLESS, commit, wait_for_row, wait_until_sent
from verdict import promise

from lab.disk import BadDisk, Snapshot


@pytest.mark.parametrize("backup", ["disk", "disk and key"])
def test_wal_under_a_revoked_key_is_not_called_a_hole_in_repair(new_lab, backup):
    """The sender's machine is restored from before a rotation, and is then given its latest key file."""
    lab = new_lab(FOR_COMMANDS, diode_args=LOSSLESS, primary_settings={"wal_keep_size": "256MB"})
    h = lab.historian
    (mirror,), (receiver,), key_file = h.mirrors, h.receivers, h.key_file("sender")
    bring_up(lab)
    keeper = Keeper(h)
    (old,) = keeper.ids("plant")
    snapshot, old_file = Snapshot(h.sender), key_file.read_text()
    new = keeper.rotate()
    keeper.enrol()
    keeper.wait_for(new, "accepted")
    keeper.activate(new)
    keeper.revoke(old)
    wait_for_row(mirror, commit(h))

    h.sender.stop()
    snapshot.restore()
    latest_file = key_file.read_text()
    if backup == "disk and key":
        key_file.write_text(old_file)
    h.sender.start()
    commit(h)
    wait_until_sent(h)
    h.primary.sql("SELECT pg_switch_wal()")
    commit(h)
    wait_until_sent(h)
    key_file.write_text(latest_file)
    keeper.wait_for(new, "signing", [h.sender])
    row = commit(h)

    def told():
        said = f"{brief(mirror)} {brief(receiver)}"
        return shows(mirror, row) or "halted" in said or "revoked" in said or old in said

    assert within(20, told), f"the mirror says {brief(mirror)}, and the receiver {brief(receiver)}"
    if backup == "disk and key":
        settled = within(20, lambda: shows(mirror, row) or brief(mirror)["state"] == "halted")
        promise(settled, f"the hole neither closes nor halts the mirror: {brief(mirror)}")
        receiver.wait_until(lambda status: old in status["trouble"], "name the key")
        files = ["--wal-dir", h.primary.home / "data/pg_wal"]
        h.sender.run("export", *gap_of(mirror), *files, "--out", "gap.pgdiode")
        receiver.run("import", "gap.pgdiode")
    wait_for_row(mirror, row)
    mirror.wait_for_state("live")


def test_a_receiver_whose_disk_hangs_does_not_blame_the_plant(new_lab):
    lab = new_lab(FOR_COMMANDS, receivers=2)
    h = lab.historian
    hung, sound = h.receivers
    disk = BadDisk(hung)
    bring_up(lab)
    with disk.suffering("stall", then=lambda: commit(h, kilobytes=100)):
        wait_for_row(h.mirrors[0], commit(h))
        named = within(15, lambda: "disk" in str(brief(hung)))
        seen = f"it says {brief(hung)}, and its peer on the same fibre {brief(sound)}"
    promise(named, seen)


@pytest.mark.parametrize("removed", ["files", "folder"])
@pytest.mark.parametrize("role", ["sender", "receiver"])
def test_a_node_goes_on_when_its_spool_is_removed(new_lab, role, removed):
    """As when somebody makes room on its disk."""
    lab = new_lab(FOR_COMMANDS, diode_args=LOSSLESS)
    h = lab.historian
    (mirror,), node = h.mirrors, h.sender if role == "sender" else h.receivers[0]
    bring_up(lab)
    wait_for_row(mirror, commit(h))
    with node.frozen():
        for file in (node.data_dir / "spool").iterdir():
            file.unlink()
        if removed == "folder":
            shutil.rmtree(node.data_dir / "spool")
    time.sleep(2)  # Until it has closed the files.
    row = commit(h, kilobytes=100)
    promise(within(20, lambda: shows(mirror, row)), f"it says {brief(node)}, and the mirror {brief(mirror)}")
