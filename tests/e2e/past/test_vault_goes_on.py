"""A failed write, a file that cannot be read or a new cluster costs a vault no other moment."""

import re
import shutil

from kits.damage import lose_wal
from kits.vaults import (
    create,
    fork,
    periods,
    store_wal_after_a_backup,
    take_snapshot,
    wait_for_warning,
    wait_until_stored,
)
from restore_tools import now, past_answer, stock_server, wait_until_kept
from small_labs import bring_up
from story import commit, wait_for_cause

from lab import wait_for
from lab.plant import PATIENCE

COUNT = "SELECT count(*) FROM public.notes"


def start(new_lab):
    lab, h = create(new_lab)
    bring_up(lab)
    wait_until_stored(h)
    return h, h.mirrors[0], h.mirrors[0].data_dir / "vault"


def wait_for_signed_copies(mirror, count):
    wait_for(
        lambda: sum(bool(each["signed_copies"]) for each in periods(mirror)) == count, "copies", PATIENCE
    )


def test_a_period_that_could_not_be_begun_at_a_fork_is_begun_later(new_lab):
    h, mirror, vault = start(new_lab)
    _, backup = store_wal_after_a_backup(h)
    vault.chmod(0o555)
    fork(h, backup)
    wait_for_warning(mirror, "Permission denied")
    vault.chmod(0o700)
    wait_for_signed_copies(mirror, 2)
    rows = commit(h)
    assert past_answer(h, wait_until_kept(h), COUNT) == rows


def test_a_period_that_could_not_be_begun_after_a_gap_still_begins_with_the_copy(new_lab):
    h, mirror, vault = start(new_lab)
    lose_wal(h)
    wait_for_cause(mirror, "halted", "gap", PATIENCE)
    wait_for_warning(mirror, "the vault is behind the plant")
    assert mirror.status()["past"]["behind_seconds"] >= 10
    vault.chmod(0o555)
    mirror.run("reseed")
    wait_for_warning(mirror, "Permission denied")
    rows, moment = commit(h), now(h)
    commit(h)
    h.primary.sql("SELECT pg_switch_wal()")
    h.primary.sql("CHECKPOINT")
    restartpoint = "SELECT redo_lsn::text FROM pg_control_checkpoint()"
    redo = h.primary.value(restartpoint)
    wait_for(lambda: mirror.value(restartpoint) == redo, "the mirror's restartpoint", PATIENCE)
    vault.chmod(0o700)
    wait_until_stored(h)
    wait_for(lambda: not mirror.status()["owed"], "the vault to store all", PATIENCE)
    assert past_answer(h, moment, COUNT) == rows
    assert mirror.status()["warnings"] == []


def test_a_halted_mirrors_vault_goes_on_with_a_new_cluster(new_lab):
    h, mirror, _ = start(new_lab)
    h.primary.stop()
    h.primary.wipe()
    h.primary.create()
    wait_for_cause(mirror, "halted", "fork", PATIENCE)
    wait_for_signed_copies(mirror, 2)
    rows = commit(h)
    assert past_answer(h, wait_until_kept(h), COUNT) == rows


def test_a_vault_whose_last_file_cannot_be_read_goes_on_in_a_new_period(new_lab):
    h, mirror, vault = start(new_lab)
    mirror.stop()
    max(vault.glob("*/wal/*/*.wal*")).chmod(0)
    mirror.start()
    wait_for(lambda: len(list(vault.glob("0*"))) == 2, "a new period", PATIENCE)
    rows = commit(h)
    assert past_answer(h, wait_until_kept(h), COUNT) == rows
    wait_for_warning(mirror, "Permission denied")


def test_a_restore_that_fails_in_replay_tries_the_snapshot_before(new_lab):
    h, mirror, vault = start(new_lab)
    take_snapshot(h)
    start_lsn = int(re.split("[-.]", max(vault.glob("*/snapshots/*.snapshot")).name)[1], 16)
    rows, moment = commit(h), wait_until_kept(h)
    programs, out = h.primary.site.home / "programs", h.primary.site.home / "out"
    programs.mkdir()
    for program in h.primary.bin_dir.iterdir():
        if program.name != "postgres":
            (programs / program.name).symlink_to(program)
    (programs / "postgres").write_text(
        f"#!/bin/sh\ngrep -qs 'START WAL LOCATION: 0/0*{start_lsn:X} ' {out}/backup_label"
        f' && [ "$1" = --single ] && echo "PANIC: invalid lp" && exit 1\n'
        f'exec {h.primary.bin_dir}/postgres "$@"\n'
    )
    (programs / "postgres").chmod(0o755)
    done = mirror.run("restore", f"--at={moment}", f"--out={out}", f"--bin-dir={programs}")
    assert "invalid lp" in done.stderr and "the one before it is tried" in done.stderr
    with stock_server(h, out) as server:
        assert server.value(COUNT) == rows


def test_a_vault_warns_while_no_plant_can_be_rebuilt_from_it(new_lab):
    lab, h = create(new_lab)
    mirror = h.mirrors[0]
    bring_up(lab)
    wait_for_signed_copies(mirror, 1)
    mirror.stop()
    shutil.rmtree(mirror.data_dir / "vault")
    (mirror.data_dir / "vault.period").unlink()
    h.sender.stop()
    h.receivers[0].stop()
    h.receivers[0].wipe()
    shutil.rmtree(h.sender.data_dir / "spool")  # No repair can bring that copy again.
    for node in (h.receivers[0], h.sender, mirror):
        node.start()
    wait_for_warning(mirror, "cannot rebuild the plant")
    h.sender.run("resend", "--copy")
    wait_for_warning(mirror, "cannot rebuild the plant", given=False)
    wait_for_signed_copies(mirror, 1)
