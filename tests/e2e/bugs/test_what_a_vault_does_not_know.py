"""A vault knows neither when an absent sender's plant was reloaded, nor which periods it should have."""

import shutil

import pytest
from restore_tools import KEEPS_PAST, now, past_answer, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import add_readings, ask, pgdiode
from story import assert_mirrored, commit
from verdict import open_bug, promise

from lab import copies, plant, wait_for


@open_bug("a moment has the settings of the last transaction before it")
def test_a_moment_just_after_a_reload_that_the_sender_missed_has_the_new_settings(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings={"timezone": "UTC", "autovacuum": "off"})
    h, day = lab.historian, "SELECT (timestamptz '2027-01-05 20:00+00')::date::text"
    bring_up(lab)
    commit(h)
    wait_until_kept(h)
    h.sender.stop()
    plant.reload(h.primary, timezone="Asia/Tokyo")
    wait_for(lambda: h.primary.value(day) == "2027-01-06", "the plant to reload", plant.PATIENCE)
    moment = now(h)
    h.sender.start()
    wait_for(lambda: ask(h.mirrors[0], day)[0] == "2027-01-06", "the new settings to cross", plant.PATIENCE)
    commit(h)
    wait_until_kept(h)
    got = past_answer(h, moment, day)
    promise(got in ("2027-01-06", "refused"), f"{got}, where the plant gave 2027-01-06")


@open_bug("nothing in a vault says which periods it has")
@pytest.mark.parametrize("period", [1, 2], ids=["first", "last"])
def test_verify_fails_for_a_vault_that_lacks_a_period_at_either_end(start_lab, period):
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
    shutil.rmtree(next(vault.glob(f"{period:06}-*")))
    done = pgdiode(lab, "verify", "--keys", h.key_file("auditor"), vault, check=False)
    promise(done.returncode == 1 and "GAP" in done.stdout, done.stdout)
