"""A vault that has gone back in time gives its files' names to other contents. Its copies stay right."""

import shutil

import pytest
from kits.vaults import create, verify
from restore_tools import manuals_commands, past_answer, restore, wait_until_kept
from small_labs import bring_up
from story import commit
from verdict import promise

from lab.disk import Snapshot, flip_bits
from lab.past import Refused

NEWEST = "SELECT max(n) FROM public.notes"


class CopiedVault:
    """The mirror is stopped between the steps, which finishes a file of WAL as five minutes would."""

    def __init__(self, new_lab):
        self.lab, self.h = create(new_lab)
        bring_up(self.lab)
        (self.mirror,) = self.h.mirrors
        self.path, self.backup = self.mirror.home / "data/vault", self.lab.site.home / "backup"
        self.lab.site.run(["mkdir", self.backup])
        wait_until_kept(self.h)
        self.mirror.stop()

    def keep_a_row(self):
        self.mirror.start()
        kept = commit(self.h), wait_until_kept(self.h)
        self.mirror.stop()
        return kept

    def copy(self):
        """Runs the manual's command, and returns the newest copy."""
        line = manuals_commands("rsync")
        line = line.replace("/srv/vault", str(self.path)).replace("backup:", f"{self.backup}/")
        self.lab.site.run(["sh", "-c", line])
        return max(self.backup.iterdir(), key=lambda path: path.stat().st_ctime)


@pytest.mark.parametrize("old_disk", [False, True])
def test_a_copy_has_the_moments_after_the_mirror_came_back_with_an_old_disk(new_lab, old_disk):
    vault = CopiedVault(new_lab)
    disk = Snapshot(vault.mirror)
    for _ in range(2):
        vault.keep_a_row()
    first = vault.copy()
    if old_disk:
        disk.restore()
    (row, moment), *_ = [vault.keep_a_row() for _ in range(3)]
    copy = vault.copy()
    assert past_answer(vault.h, moment, NEWEST) == row
    try:
        with restore(vault.h, moment, f"--vault={copy}") as past:
            seen = past.operator.value(NEWEST)
    except Refused as refusal:
        seen = refusal
    promise(seen == row, f"the copy gives {seen}, and verify finds {verify(vault.lab, copy)}")
    assert (copy != first) == old_disk
    assert verify(vault.lab, first) == verify(vault.lab, copy) == []
    if old_disk:
        vault.lab.site.run(["rsync", "-a", "--ignore-existing", f"{copy}/", first])
        assert "does not continue" in str(verify(vault.lab, first))


@pytest.mark.parametrize("put_back", [False, True])
def test_the_sums_pass_a_vault_that_was_put_back_from_its_copy(new_lab, put_back):
    vault = CopiedVault(new_lab)
    copy = vault.copy()
    vault.keep_a_row()
    if put_back:
        shutil.rmtree(vault.path)
        vault.lab.site.run(["cp", "-a", copy, vault.path])
    vault.keep_a_row()
    check = manuals_commands("sha256sum").replace("vault.sha256", f"{vault.path.parent}/vault.sha256")
    copy = vault.copy()

    def altered():
        return vault.lab.site.run(["sh", "-c", f"cd {copy} && {check}"], check=False).stdout

    promise(not altered(), altered())
    file = max(copy.glob("*/wal/*/*.wal"))
    flip_bits(file)
    assert file.name in altered()
