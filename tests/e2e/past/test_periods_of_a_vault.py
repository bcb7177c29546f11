"""A vault has the moments of every history, from its first to its last, and leads over a patched gap."""

import pytest
from burnt_plant import Fire
from kits.vaults import periods, verify
from restore_tools import KEEPS_PAST, now, past_answer, restored_answers, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import noise, serving
from story import LOSSLESS, commit, send_a_copy, wait_for_cause

from lab import compare, copies, plant, wait_for
from lab.disk import Snapshot
from lab.plant import PATIENCE

COUNT = "SELECT count(*) FROM public.notes"


def note(h, moments):
    """Commits a row, and notes the rows of a moment that a later commit ends."""
    rows = commit(h)
    moments[now(h)] = rows
    commit(h)


def lose_commits(h, moments):
    h.primary.stop()
    backup = Snapshot(h.primary)
    plant.start(h.primary)
    note(h, moments)
    h.sync()
    h.sender.stop()
    h.primary.stop()
    backup.restore()
    plant.start(h.primary)
    note(h, moments)  # Before the new base copy.
    h.sender.start()
    wait_for_cause(h.mirrors[0], "halted", "fork", PATIENCE)
    h.mirrors[0].run("reseed")
    wait_for(lambda: serving(h.mirrors[0]), "the mirror to be live", PATIENCE)
    note(h, moments)
    h.sync()


def test_a_vault_that_was_full_during_two_forks_stores_all_three_histories(new_lab):
    config = {"mirror": {"past.keep_days": 1, "past.max_gb": 0.01}}
    lab = new_lab(FOR_READERS, config=config, diode_args=LOSSLESS)
    h, mirror, moments = lab.historian, lab.historian.mirrors[0], {}
    commit(h)
    bring_up(lab)
    wait_until_kept(h)
    noise(h, 12)
    mirror.wait_until(lambda status: status["past"]["full"], "fill its vault", PATIENCE)
    lose_commits(h, moments)
    lose_commits(h, moments)
    send_a_copy(h)

    mirror.stop()
    mirror.configure({"past.max_gb": 1})
    mirror.start()
    wait_until_kept(h)
    wait_for(
        lambda: [bool(each["signed_copies"]) for each in periods(mirror)] == [True] * 3,
        "copies",
        PATIENCE,
        0.5,
    )
    assert {moment: past_answer(h, moment, COUNT) for moment in moments} == moments
    before_a_copy = list(moments)[-2]
    assert restored_answers(h, before_a_copy, COUNT) == [moments[before_a_copy]] * 2
    assert verify(lab, mirror.home / "data/vault") == []


@pytest.mark.parametrize("checksums", [True, False], ids=["checksums", "no_checksums"])
def test_patches_lead_a_restore_and_a_rebuild_over_two_gaps(start_lab, checksums):
    def prepare(h):
        commit(h)
        copies.add_history(h, 4)
        compare.install_amcheck(h)

    config = {**KEEPS_PAST, "sender": {"copy.patch_from_mb": 0}}
    lab = start_lab(prepare, receivers=1, config=config, checksums=checksums)
    h, (mirror,), (receiver,) = lab.historian, lab.historian.mirrors, lab.historian.receivers
    query = "SELECT count(*) || ' ' || sum(hashtext(h::text)) FROM public.history h"
    place = h.primary.site.home / "tablespace"
    h.primary.site.run(["mkdir", place])
    wait_until_kept(h)
    h.primary.sql(f"CREATE TABLESPACE other LOCATION '{place}'")
    h.primary.sql("CREATE TABLE moved TABLESPACE other AS SELECT generate_series(1, 1000) n")
    for gap in (1, 2):
        h.primary.sql(f"UPDATE history SET value = {gap} WHERE n < {gap * 5000}")  # Only the WAL has these.
        copies.stop_shipping(h)
        h.primary.sql(f"DELETE FROM history WHERE n % {gap * 7000} = 1")
        copies.open_gap(h)
        mirror.run("reseed")
        wait_for(lambda: serving(mirror), "the mirror to be live", PATIENCE)
        moment, rows = wait_until_kept(h), h.primary.value(query)
    wait_for(lambda: [each["patches"] for each in periods(mirror)] == [0, 1, 1], "the patches", PATIENCE, 0.5)
    wait_until_kept(h)

    fire = Fire(lab)
    mirror.stop()
    vault = mirror.home / "data/vault"
    for snapshot in list(vault.glob("*/*/*.snapshot")):  # As if they had not been taken yet.
        snapshot.unlink()
    assert verify(lab, vault, gaps_before=[2, 3]) == []
    assert restored_answers(h, moment, query) == [rows, rows]
    assert "passed" in mirror.run("drill", f"--at={moment}").stdout

    receiver.stop()
    receiver.wipe()
    receiver.start()
    receiver.wait_until(lambda status: "spool" in status, "answer")
    assert "does not lead on" in fire.export("--without-patches", check=False).stderr
    h.primary.site.run(["find", place, "-mindepth", "1", "-delete"])
    fire.rebuild()
    assert (h.primary.value(query), h.primary.value("SELECT count(*) FROM moved")) == (rows, 1000)
    h.primary.sql("SELECT bt_index_check('history_pkey', true)")
    h.sender.start()
    mirror.start()
    commit(h)
    assert compare.differences(h) == []
