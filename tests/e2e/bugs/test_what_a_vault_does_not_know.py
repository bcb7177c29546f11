"""A vault does not know exactly when the plant reloaded, and collects only the first pass of a copy."""

import pytest
from restore_tools import KEEPS_PAST, now, past_answer, wait_until_kept
from small_labs import FOR_COPIES, FOR_READERS, bring_up
from steps import ask, serving, within
from story import LOSSLESS, commit, write
from verdict import open_bug, promise

from lab import plant, wait_for
from lab.plant import PATIENCE


@open_bug("a reload counts from when the sender notices it", race=True)
def test_a_moment_just_after_a_reload_has_the_new_settings(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings={"timezone": "UTC"})
    h, day = lab.historian, "SELECT (timestamptz '2027-01-05 20:00+00')::date::text"
    bring_up(lab)
    wait_until_kept(h)
    plant.reload(h.primary, timezone="Asia/Tokyo")
    wait_for(lambda: h.primary.value(day) == "2027-01-06", "the plant to reload", PATIENCE)
    moment = now(h)
    commit(h)
    wait_for(lambda: ask(h.mirrors[0], day)[0] == "2027-01-06", "the new settings to cross", PATIENCE)
    wait_until_kept(h)
    got = past_answer(h, moment, day)
    promise(got in ("2027-01-06", "refused"), f"{got}, where the plant gave 2027-01-06")


@pytest.mark.long
@open_bug("the vault's inbox takes no pass that builds on another")
def test_a_vault_has_a_large_copy_that_the_sender_resumed(new_lab):
    config = {**KEEPS_PAST, "sender": {"copy.max_mb_per_s": 8}, "receiver": {"spool.quota_mb": 64}}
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
