"""`verify` notices that a copy of a vault lacks its first or last period."""

import shutil

import pytest
from restore_tools import KEEPS_PAST, wait_until_kept
from steps import add_readings, pgdiode
from story import assert_mirrored, commit
from verdict import promise

from lab import copies, wait_for


@pytest.mark.parametrize(
    "period, upgraded", [(1, False), (2, False), (2, True)], ids=["first", "last", "upgraded"]
)
def test_verify_fails_for_a_vault_that_lacks_a_period_at_either_end(start_lab, period, upgraded):
    lab = start_lab(add_readings, receivers=1, config=KEEPS_PAST, initdb_args=["--wal-segsize=1"])
    h, mirror = lab.historian, lab.historian.mirrors[0]
    wait_until_kept(h)
    copies.stop_shipping(h)
    commit(h)
    copies.open_gap(h)
    mirror.run("reseed")
    assert_mirrored(h)
    wait_until_kept(h)
    mirror.stop()
    vault = mirror.home / "data/vault"
    if upgraded:  # Release 0.5.0 wrote no such receipts.
        for receipt in list(vault.glob("*/receipts/*-period")):
            receipt.unlink()
        mirror.start()
        wait_for(lambda: len(list(vault.glob("*/receipts/*-period"))) == 2, "the missing receipts")
        mirror.stop()
    whole = pgdiode(lab, "verify", "--keys", h.key_file("auditor"), vault, check=False)
    assert "is missing" not in whole.stdout
    shutil.rmtree(next(vault.glob(f"{period:06}-*")))
    done = pgdiode(lab, "verify", "--keys", h.key_file("auditor"), vault, check=False)
    promise(done.returncode == 1 and "GAP" in done.stdout, done.stdout)
