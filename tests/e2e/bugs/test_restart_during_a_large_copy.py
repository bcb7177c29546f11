"""A mirror resumes a copy that is larger than the receiver's spool, and its vault does not."""

import pytest
from restore_tools import KEEPS_PAST, wait_until_kept
from small_labs import FOR_COPIES
from steps import serving, within
from story import LOSSLESS, write
from verdict import open_bug, promise

from lab import wait_for
from lab.plant import PATIENCE


@pytest.mark.long
@pytest.mark.parametrize(
    "restarts",
    [False, pytest.param(True, marks=open_bug("a mirror empties the vault's inbox as it starts", race=True))],
)
def test_a_vault_has_the_signed_copy_or_warns(new_lab, restarts):
    config = {**KEEPS_PAST, "sender": {"copy.max_mb_per_s": 8}, "receiver": {"spool.quota_mb": 64}}
    lab = new_lab(FOR_COPIES, config=config, diode_args=LOSSLESS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    write(h, 140)
    lab.start()
    h.sender.wait_until(lambda s: s["plant"]["base_copy"]["bytes"] > 110e6, "send most of the copy", PATIENCE)
    if restarts:
        mirror.stop()
        mirror.start()
    wait_for(lambda: serving(mirror), "the mirror to be live", PATIENCE)
    wait_until_kept(h)
    told = within(40, lambda: mirror.status()["past"]["signed_copy_lsn"] or mirror.status()["warnings"])
    promise(told, mirror.status()["past"])
