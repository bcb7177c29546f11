"""Expiry keeps what it cannot read, and goes by the age of the vault that is there."""

import time

from burnt_plant import Fire
from kits.vaults import (
    fork_and_reseed,
    spans,
    start_with_a_vault,
    store_wal_after_a_backup,
    take_snapshot,
    verify,
    wait_for_warning,
    wait_until_stored,
)
from restore_tools import wait_until_kept
from story import commit
from verdict import promise

from lab import wait_for


def damage_trailer(file):
    """Returns what the file held."""
    sound = file.read_bytes()
    file.write_bytes(sound[:-20] + bytes([sound[-20] ^ 1]) + sound[-19:])
    return sound


def test_the_only_signed_copy_stays_while_it_is_damaged_and_then_rebuilds_the_plant(start_lab):
    lab, h, mirror = start_with_a_vault(start_lab, {"past.keep_days": 0.00003})
    wait_until_stored(h)
    (copy,) = wait_for(lambda: [*mirror.data_dir.glob("vault/*/snapshots/*.copy")], "the signed copy")

    def snapshots():
        commit(h)
        h.primary.sql("CHECKPOINT")
        return [*copy.parent.glob("*.snapshot")]

    wait_for(snapshots, "a snapshot", 120, interval=0.5)
    mirror.stop()
    sound = damage_trailer(copy)
    damaged = copy.read_bytes()
    old = max(copy.parent.glob("*.snapshot"))
    mirror.start()
    wait_for(lambda: old not in snapshots(), "a later snapshot to expire", 120, interval=0.5)
    promise(copy.exists() and copy.read_bytes() == damaged, "whether the damaged copy has stayed")
    wait_for_warning(mirror, copy.name)

    copy.write_bytes(sound)
    wait_for_warning(mirror, copy.name, given=False)
    last = commit(h)
    wait_until_kept(h)
    fire = Fire(lab)
    for receiver in h.receivers:
        receiver.stop()
    fire.export("--partial")
    fire.restore()
    fire.start_primary()
    assert h.primary.value("SELECT max(n) FROM notes") == last


def test_a_young_period_stays_while_its_wal_is_damaged(start_lab):
    lab, h, mirror = start_with_a_vault(start_lab)
    abandoned, backup = store_wal_after_a_backup(h)
    fork_and_reseed(h, backup)
    wait_for(lambda: [*mirror.data_dir.glob("vault/000002-*/snapshots/*.copy")], "another signed copy", 120)
    mirror.stop()
    sound = {file: damage_trailer(file) for file in mirror.data_dir.glob("vault/000001-*/wal/*/*.wal")}
    mirror.start()
    wait_until_stored(h)  # Expiry has run by then.
    promise(sound and all(file.exists() for file in sound), "whether the period has stayed")
    wait_for_warning(mirror, min(sound).name)
    for file, content in sound.items():
        file.write_bytes(content)
    assert abandoned in spans(mirror)[0]
    assert verify(lab, mirror.home / "data/vault") == []


def test_a_vault_whose_disk_is_mounted_late_keeps_its_age(start_lab):
    lab, h, mirror = start_with_a_vault(start_lab)
    first = wait_until_stored(h)
    vault, disk = mirror.data_dir / "vault", mirror.data_dir / "disk"
    mirror.wait_until(lambda status: status["past"]["snapshot_seconds_ago"] > 20, "grow older", 120)
    began = time.monotonic()
    take_snapshot(h)
    snapshot = mirror.wait_until(
        lambda status: status["past"]["snapshot_lsn"] != status["past"]["signed_copy_lsn"], "show it"
    )["past"]["snapshot_lsn"]
    mirror.stop()
    vault.rename(disk)
    mirror.start()
    wait_until_stored(h)
    with mirror.frozen(children=False):  # A mount is one step.
        vault.rename(mirror.data_dir / "under-the-mount")
        disk.rename(vault)
    status = mirror.wait_until(
        lambda status: status["past"]["snapshot_lsn"] == snapshot, "find its vault", 120
    )
    age = status["past"]["snapshot_seconds_ago"]
    promise(0 <= age <= time.monotonic() - began, f"the last snapshot is {age} s old")
    wait_for_warning(mirror, "vanished", given=False)
    last = wait_until_stored(h)
    (span,) = spans(mirror)
    assert first in span and last in span
