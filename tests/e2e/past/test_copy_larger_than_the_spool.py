"""A base copy passes through a receiver that is too small to hold all of it."""

import pytest
from kits.vaults import verify
from restore_tools import KEEPS_PAST, wait_until_kept
from small_labs import FOR_COPIES, bring_up
from steps import serving, within
from story import LOSSLESS, write
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


@pytest.mark.long
def test_a_vault_keeps_the_signed_copy_from_which_its_mirror_was_built(new_lab):
    config = {**KEEPS_PAST, "sender": {"copy.max_mb_per_s": 8}}
    lab = new_lab(FOR_COPIES, spool_mb=64, config=config, diode_args=LOSSLESS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    write(h, 96)
    bring_up(lab)
    wait_until_kept(h)
    promise(within(PATIENCE, lambda: mirror.status()["past"]["signed_copy_lsn"]), mirror.status()["past"])
    vault = mirror.home / "data/vault"
    wait_for(lambda: not (vault / "inbox.part").exists(), "the inbox to be removed", PATIENCE)
    assert verify(lab, vault) == []
    assert "signed base copy" in mirror.run("drill", f"--at={wait_until_kept(h)}").stdout


@pytest.mark.long
def test_a_vault_has_a_large_copy_that_the_sender_resumed(new_lab):
    config = {
        **KEEPS_PAST,
        "sender": {"copy.max_mb_per_s": 8},
        "receiver": {"spool.quota_mb": 64, "spool.borrow_percent": 0},
    }
    quiet = {"autovacuum": "off"}
    lab = new_lab(FOR_COPIES, spool_mb=128, config=config, diode_args=LOSSLESS, primary_settings=quiet)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    write(h, 140)
    lab.start()
    h.sender.wait_until(lambda s: s["plant"]["base_copy"]["bytes"] > 110e6, "send most of the copy", PATIENCE)
    h.sender.stop()
    h.sender.start()
    wait_for(lambda: serving(mirror), "the mirror to be live", PATIENCE)
    assert "goes on in another pass" in h.sender.log()
    wait_until_kept(h)
    promise(within(40, lambda: mirror.status()["past"]["signed_copy_lsn"]), mirror.status()["past"])
