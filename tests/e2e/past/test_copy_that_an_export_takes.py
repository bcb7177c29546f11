"""An export for the plant takes a vault's newest signed copy, which need not be in the last period."""

import re
import shutil

from kits.vaults import periods
from restore_tools import KEEPS_PAST, wait_until_kept
from steps import add_readings
from story import assert_mirrored, commit, send_a_copy

from lab import copies, wait_for
from lab.plant import PATIENCE


def test_the_newest_signed_copy_is_found_in_an_earlier_period(start_lab):
    lab = start_lab(add_readings, receivers=1, config=KEEPS_PAST, initdb_args=["--wal-segsize=1"])
    h, mirror = lab.historian, lab.historian.mirrors[0]

    def wait_for_copies(period, count):
        def stored():
            return [each["signed_copies"] for each in periods(mirror)][period - 1 :] == [count]

        commit(h)
        wait_until_kept(h)
        wait_for(stored, "the vault to store the copy", PATIENCE, 0.5)

    def exported_copy(name):
        done = mirror.run("export", "--for-plant", "--partial", "--out", lab.site.home / name)
        return re.search("the base copy of (.*), and the WAL", done.stdout)[1]

    wait_for_copies(1, 1)
    older = exported_copy("older")
    send_a_copy(h)
    wait_for_copies(1, 2)
    newer = exported_copy("newer")
    assert newer != older

    copies.stop_shipping(h)
    commit(h)
    copies.open_gap(h)
    mirror.run("reseed")
    assert_mirrored(h)
    wait_for_copies(2, 1)
    mirror.stop()
    h.receivers[0].stop()
    (copy,) = mirror.data_dir.glob("vault/000002-*/snapshots/*.copy")
    copy.unlink()
    shutil.rmtree(mirror.data_dir / "vault/inbox.part", ignore_errors=True)  # It may still have that copy.
    assert exported_copy("last") == newer
