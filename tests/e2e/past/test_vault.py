"""A mirror keeps its vault through kills, reseeds, a full disk and rot, and never stops for it."""

import shutil
import subprocess

import pytest
from kits.vaults import (
    fork,
    fork_and_reseed,
    periods,
    spans,
    start_with_a_vault,
    store_wal_after_a_backup,
    take_snapshot,
    verify,
    wait_until_stored,
)
from steps import lsn_number, pgdiode
from story import LOSSLESS, commit, send_a_copy, wait_for_row, write

from lab import plant, wait_for
from lab.disk import BadDisk, flip_bits


def restart(mirror, settings):
    mirror.stop()
    mirror.configure(settings)
    mirror.start()


def test_one_span_outlasts_kills_and_a_new_database_and_a_copy_of_the_vault_shows_it(start_lab):
    lab, h, mirror = start_with_a_vault(start_lab)
    first = wait_until_stored(h)
    before = periods(mirror)[0]["bytes"]
    take_snapshot(h)
    assert periods(mirror)[0]["bytes"] < 1.3 * before, "the snapshot did not share the signed copy's pages"
    assert "none is needed" in mirror.run("past", "--snapshot").stdout
    for node in (mirror, h.sender, mirror):
        wait_for_row(mirror, commit(h, 300))
        node.kill()
        node.start()
    wait_until_stored(h)

    mirror.stop()
    h.sender.stop()
    h.sender.start()
    send_a_copy(h)
    for database in mirror.data_dir.glob("db-*"):
        shutil.rmtree(database)
    mirror.start()
    last = wait_until_stored(h)
    wait_for(lambda: periods(mirror)[0]["signed_copies"] == 2, "the new copy to be stored")
    mirror.stop()
    (span,) = spans(mirror)
    assert first in span and last in span

    copy = lab.site.home / "copy"
    lab.site.run(["cp", "-r", mirror.home / "data/vault", copy])
    listed = pgdiode(lab, "past", "--vault", copy, "--keys", h.key_file("mirror")).stdout
    assert listed == mirror.run("past").stdout and "Period 1" in listed
    assert verify(lab, copy) == []
    # A file that is written again after a kill has two lines, and `sha256sum --check` would fail the first.
    listed = set((mirror.data_dir / "vault.sha256").read_text().splitlines())
    files = sorted({line[66:] for line in listed if (copy / line[66:]).exists()})
    sums = subprocess.check_output(["sha256sum", *files], cwd=copy, text=True).splitlines()
    assert set(sums) <= listed and any(file.endswith(".wal") for file in files)


@pytest.mark.parametrize("copy_is_held", [True, False], ids=["copy_held", "copy_evicted"])
def test_a_mirror_that_has_long_been_running_begins_a_vault(start_lab, copy_is_held):
    lab = start_lab(diode_args=LOSSLESS, **({} if copy_is_held else {"spool_mb": 32}))
    h, mirror = lab.historian, lab.historian.mirrors[0]
    commit(h)
    early = lsn_number(h.primary.lsn())
    for _ in range(1 if copy_is_held else 12):
        wait_for_row(mirror, write(h, 4))
    plant.recycle_wal(h.primary)
    h.sync()
    h.receivers[0].wait_until(lambda status: status["spool"]["can_seed"] == copy_is_held, "settle")
    assert "keeps no vault" in mirror.run("past", check=False).stderr

    restart(mirror, {"past.keep_days": 1})
    mirror.wait_until(lambda status: status["past"]["snapshot_lsn"], "have a first snapshot")
    last = wait_until_stored(h)
    (span,) = spans(mirror)
    assert last in span and (early in span) == copy_is_held
    assert periods(mirror)[0]["signed_copies"] == copy_is_held
    assert verify(lab, mirror.home / "data/vault") == []


def test_a_fork_begins_a_period_and_the_abandoned_history_stays(start_lab):
    lab, h, mirror = start_with_a_vault(start_lab)
    abandoned, backup = store_wal_after_a_backup(h)
    fork(h, backup)
    # The period's first moments need no copy of its own, and a reseed can take the old one.
    wait_for(lambda: sum(period["signed_copies"] for period in periods(mirror)) > 1, "the copy", 120, 0.5)
    mirror.run("reseed")
    mirror.wait_for_state("live", timeout=120)
    last = wait_until_stored(h)
    old, new = spans(mirror)
    assert abandoned in old and last in new
    assert [period["signed_copies"] for period in periods(mirror)] == [1, 1]
    assert "period 2 of the vault begins" in (mirror.data_dir / "logbook").read_text()


def test_a_full_vault_warns_and_later_stores_what_it_missed(start_lab):
    lab, h, mirror = start_with_a_vault(start_lab, {"past.max_gb": 0.012})
    first = wait_until_stored(h)
    write(h, 12)
    status = mirror.wait_until(lambda status: status["past"]["full"], "fill its vault")
    assert "raise past.max_gb" in " ".join(status["warnings"])
    assert sum(file.stat().st_size for file in (mirror.data_dir / "vault").rglob("*.*")) <= 12e6
    assert "the vault is full" in mirror.run("past", "--snapshot", check=False).stderr
    wait_for_row(mirror, commit(h))
    mirror.wait_for_state("live")

    restart(mirror, {"past.max_gb": 1})
    last = wait_until_stored(h)
    (span,) = spans(mirror)
    assert first in span and last in span
    assert "vault" not in " ".join(mirror.status()["warnings"])


def test_old_moments_expire_once_there_is_a_later_copy(start_lab):
    lab, h, mirror = start_with_a_vault(start_lab, {"past.keep_days": 0.00003})
    first = wait_until_stored(h)
    send_a_copy(h)
    last = wait_until_stored(h)
    wait_for(lambda: first not in spans(mirror)[0], "the first moment to expire", interval=0.5)
    assert last in spans(mirror)[0]
    assert verify(lab, mirror.home / "data/vault") == []


def test_the_scrub_and_verify_name_a_damaged_file(start_lab):
    lab, h, mirror = start_with_a_vault(start_lab, {"postgres.scrub_hours": 0.001})
    wait_until_stored(h)
    file = max((mirror.data_dir / "vault").rglob("*.data"), key=lambda file: file.stat().st_size)
    sound = file.read_bytes()
    flip_bits(file)
    status = mirror.wait_until(lambda status: status["past"]["damaged_files"], "find the damage")
    assert file.name in " ".join(status["warnings"])
    (fault,) = verify(lab, mirror.home / "data/vault")
    assert file.name in fault
    wait_for(lambda: periods(mirror)[0]["snapshots"], "a snapshot that does without it", interval=0.5)

    file.write_bytes(sound)
    mirror.wait_until(lambda status: not status["past"]["damaged_files"], "find it sound again")

    (copy,) = mirror.data_dir.glob("vault/*/snapshots/*.copy")
    copy.unlink()
    mirror.wait_until(lambda status: f"{copy.name} is missing" in " ".join(status["warnings"]), "miss it")
    (fault,) = verify(lab, mirror.home / "data/vault")
    assert f"{copy.name} is missing" in fault
    assert f"{copy.name} is missing" in mirror.run("past").stdout


def test_a_mirror_changes_its_database_and_stops_while_the_vaults_disk_hangs(start_lab):
    lab, h, mirror = start_with_a_vault(start_lab, {"postgres.scrub_hours": 0.001})
    wait_until_stored(h)
    disk = BadDisk(mirror, mirror.home / "data/vault")
    restart(mirror, {})
    abandoned, backup = store_wal_after_a_backup(h)
    with disk.suffering("stall", then=lambda: commit(h)):
        fork_and_reseed(h, backup)
        wait_for_row(mirror, commit(h))
    last = wait_until_stored(h)
    with disk.suffering("stall", then=lambda: commit(h)):
        mirror.stop()
    old, new = spans(mirror)
    assert abandoned in old and last in new
    assert verify(lab, mirror.home / "data/vault") == []


def test_a_vault_that_is_removed_under_the_mirror_is_made_again(start_lab):
    lab, h, mirror = start_with_a_vault(start_lab)
    first = wait_until_stored(h)
    (mirror.data_dir / "vault").rename(mirror.data_dir / "lost")
    wait_for(lambda: [*mirror.data_dir.glob("vault/*/snapshots/*.copy")], "a new vault")
    last = wait_until_stored(h)
    (span,) = spans(mirror)
    assert first in span and last in span
