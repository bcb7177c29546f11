"""A mirror's machine is backed up between the channel key's rotation and its revocation, and is restored."""

import subprocess

from kits.keys import Keeper
from kits.vaults import wait_for_warning
from small_labs import FOR_COMMANDS, bring_up
from steps import within
from story import commit, newest_row, wait_for_row

from lab import wait_for
from lab.disk import Snapshot


def copy(source, target):
    subprocess.run(["cp", "-aT", source, target], check=True)


def test_a_hub_with_only_the_revoked_key_stays_shut_out(new_lab):
    lab = new_lab(FOR_COMMANDS, hubs=1)
    h, (hub,), (mirror,) = lab.historian, lab.hubs, lab.historian.mirrors
    keeper = Keeper(h)
    own, backed_up, old_keys = (lab.site.home / name for name in ("own.key", "backed-up.key", "old-keys"))
    copy(h.key_file("mirror"), own)
    copy(keeper.directory, old_keys)
    mirror.configure({"key_file": str(own)})
    hub.configure({"key_dir": str(old_keys)})
    commit(h)
    bring_up(lab)
    wait_for(lambda: within(1, lambda: newest_row(hub)), "the hub to read")
    (old,) = keeper.ids("channel")
    keeper.run("keys", "rotate", h.key_file("receiver"))
    copy(h.key_file("mirror"), own)
    keeper.wait_for(keeper.ids("channel")[-1], "accepted")
    backup = Snapshot(mirror)
    copy(own, backed_up)
    keeper.run("keys", "revoke", h.key_file("receiver"), old)
    copy(h.key_file("mirror"), own)
    keeper.wait_for(old, "revoked")
    wait_for(lambda: not within(1, lambda: newest_row(hub)), "the hub to be shut out")

    mirror.reboot()
    backup.restore()
    copy(backed_up, own)
    mirror.start()
    row = commit(h)
    wait_for_row(mirror, row)
    assert not within(5, lambda: newest_row(hub) == row)
    wait_for_warning(mirror, f"channel key {old}, which a receiver has revoked")

    copy(h.key_file("mirror"), own)
    wait_for_warning(mirror, "which a receiver has revoked", given=False)
