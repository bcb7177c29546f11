"""A vault has the moments of every history, from its first to its last."""

import time

from kits.outages import MISSING, export
from kits.vaults import (
    fork,
    periods,
    spans,
    store_wal_after_a_backup,
    verify,
    wait_for_warning,
    wait_until_stored,
)
from restore_tools import KEEPS_PAST, now, past_answer, restored_answers, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import lsn_number, noise, serving
from story import LOSSLESS, commit, outlast, send_a_copy, wait_for_cause

from lab import copies, plant, wait_for
from lab.disk import Snapshot
from lab.plant import PATIENCE

COUNT = "SELECT count(*) FROM public.notes"


def note(h, moments):
    """Commits a row, and notes the rows of a moment that a later commit ends."""
    rows = commit(h)
    moments[now(h)] = rows
    commit(h)


def lose_commits(h, moments, **later_settings):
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
    if later_settings:
        plant.reload(h.primary, **later_settings)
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


def test_no_moment_after_a_fork_gets_the_later_settings_of_the_new_copy(new_lab):
    lab = new_lab(FOR_READERS, config={"mirror": {"past.keep_days": 1}}, primary_settings={"timezone": "UTC"})
    h, moments = lab.historian, {}
    commit(h)
    bring_up(lab)
    wait_until_kept(h)
    lose_commits(h, moments, timezone="Asia/Tokyo")
    wait_for(lambda: len(periods(h.mirrors[0])) > 1, "a later period", PATIENCE)
    wait_until_kept(h)
    _, before_the_copy, after_it = moments
    assert past_answer(h, after_it, "SHOW timezone") == "Asia/Tokyo"
    assert past_answer(h, before_the_copy, "SHOW timezone") in ("UTC", "refused")


def test_a_mirror_that_is_halted_at_a_fork_stores_the_new_history(start_lab):
    lab = start_lab(commit, config=KEEPS_PAST, diode_args=LOSSLESS)
    h, mirror, moments = lab.historian, lab.historian.mirrors[0], {}
    for _ in range(2):
        _, backup = store_wal_after_a_backup(h)
        note(h, moments)
        wait_until_kept(h)
        h.primary.stop()
        backup.restore()
        plant.start(h.primary)
        commit(h, 500)
        wait_for_cause(mirror, "halted", "fork", PATIENCE)
        wait_until_stored(h)
        mirror.stop()
        mirror.start()
    note(h, moments)
    last = wait_until_kept(h)
    assert {moment: past_answer(h, moment, COUNT) for moment in moments} == moments
    assert [each["snapshots"] for each in periods(mirror)][1:] == [0, 0], "they would be of the old history"

    mirror.run("reseed")
    wait_for(lambda: serving(mirror), "the mirror to be live", PATIENCE)
    stored = wait_until_stored(h)
    assert len(periods(mirror)) == 3 and stored in spans(mirror)[-1]
    assert past_answer(h, last, COUNT) == h.primary.value(COUNT) - 1
    assert verify(lab, mirror.home / "data/vault") == []


def test_an_import_fills_a_gap_in_the_new_history_of_a_halted_mirror(start_lab):
    config = {**KEEPS_PAST, "sender": {"spool.quota_mb": 32}}
    lab = start_lab(commit, config=config, primary_settings={"wal_keep_size": "1GB"}, diode_args=LOSSLESS)
    h, mirror, moments = lab.historian, lab.historian.mirrors[0], {}
    fork(h, store_wal_after_a_backup(h)[1])
    wait_for(lambda: sum(period["signed_copies"] for period in periods(mirror)) > 1, "the copy", 120, 0.5)
    h.proxy.cut()
    note(h, moments)
    outlast(h, 48)
    h.sender.wait_until(lambda status: status["spool"]["bytes"] <= 30 << 20, "hold its quota")
    time.sleep(6)  # Repair that was encoded before its segment was evicted would close the gap.
    h.proxy.mend()
    note(h, moments)

    wait_for_warning(mirror, "pgdiode export --from")
    start = wait_for(lambda: MISSING.search(str(mirror.status()["warnings"])), "the range")[1]
    # Late repair can split the gap.
    h.receivers[0].run("import", export(h, ["--from", start, "--to", h.primary.lsn()]))
    wait_until_stored(h)
    wait_for_warning(mirror, "is missing", given=False)
    # An export has no settings, and a running sender repeats them only once a minute.
    h.sender.stop()
    h.sender.start()
    wait_until_stored(h)
    assert {moment: past_answer(h, moment, COUNT) for moment in moments} == moments
    assert len(periods(mirror)) == 2


def test_no_moment_is_listed_that_needs_a_patch_of_another_history(start_lab):
    lab = start_lab(commit, config={**KEEPS_PAST, "sender": {"copy.patch_from_mb": 0}})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql("CREATE TABLE marks AS SELECT generate_series(1, 100) n")
    _, backup = store_wal_after_a_backup(h)
    h.primary.sql("DELETE FROM marks")
    copies.stop_shipping(h)
    h.primary.stop()
    backup.restore()
    plant.start(h.primary)
    plant.drop_slot(h.primary)
    plant.recycle_wal(h.primary)
    copies.open_gap(h)
    mirror.run("reseed")
    commit(h)
    behind_the_patch = lsn_number(h.primary.lsn())
    commit(h)
    h.sender.run("resend", "--copy")
    wait_for(lambda: serving(mirror), "the mirror to be live", PATIENCE)
    stored = wait_until_stored(h)
    wait_for(lambda: periods(mirror)[-1]["patches"], "the patch", PATIENCE, 0.5)
    assert stored in spans(mirror)[-1] and behind_the_patch not in spans(mirror)[-1]
