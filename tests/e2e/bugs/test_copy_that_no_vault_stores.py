"""A base copy passes through a receiver that is too small to hold all of it."""

import pytest
from restore_tools import KEEPS_PAST, wait_until_kept
from small_labs import FOR_COPIES, bring_up
from steps import within
from story import LOSSLESS, write
from verdict import open_bug, promise


@pytest.mark.long
@open_bug("a vault takes a base copy only if the receivers hold all of it at once")
def test_a_vault_keeps_the_signed_copy_from_which_its_mirror_was_built(new_lab):
    config = {**KEEPS_PAST, "sender": {"copy.max_mb_per_s": 8}}
    lab = new_lab(FOR_COPIES, spool_mb=64, config=config, diode_args=LOSSLESS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    write(h, 96)
    bring_up(lab)
    wait_until_kept(h)
    promise(within(15, lambda: mirror.status()["past"]["signed_copy_lsn"]), mirror.status()["past"])
