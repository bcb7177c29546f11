"""A mirror resumes a copy that is larger than the receiver's spool, and so does its vault."""

import pytest
from restore_tools import KEEPS_PAST, wait_until_kept
from small_labs import FOR_COPIES
from steps import serving, within
from story import LOSSLESS, write
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


@pytest.mark.long
@pytest.mark.parametrize("restarts", [False, True])
def test_a_vault_has_the_signed_copy(new_lab, restarts):
    config = {
        **KEEPS_PAST,
        "sender": {"copy.max_mb_per_s": 8},
        "receiver": {"spool.quota_mb": 64, "spool.borrow_percent": 0},
    }
    # A receiver needs half its sender's quota. A vacuum of the table would write more WAL than either holds.
    quiet = {"autovacuum": "off"}
    lab = new_lab(FOR_COPIES, spool_mb=128, config=config, diode_args=LOSSLESS, primary_settings=quiet)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    write(h, 140)
    lab.start()
    h.sender.wait_until(lambda s: s["plant"]["base_copy"]["bytes"] > 110e6, "send most of the copy", PATIENCE)
    if restarts:
        mirror.stop()
        mirror.start()
    wait_for(lambda: serving(mirror), "the mirror to be live", PATIENCE)
    wait_until_kept(h)
    stored = within(40, lambda: mirror.status()["past"]["signed_copy_lsn"])
    promise(stored, mirror.status()["past"])
