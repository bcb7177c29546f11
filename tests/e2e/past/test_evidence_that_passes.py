"""`verify` and `logbook` exit with 0 only for evidence that is complete."""

import shutil

import pytest
from burnt_plant import fingerprints
from kits.exports import said
from restore_tools import KEEPS_PAST, wait_until_kept
from steps import add_readings, pgdiode
from story import assert_mirrored, commit
from verdict import promise

from lab import copies

OPTIONS = {"receivers": 1, "config": KEEPS_PAST, "initdb_args": ["--wal-segsize=1"]}


def verify(lab, path):
    return pgdiode(lab, "verify", "--keys", lab.historian.key_file("auditor"), path, check=False)


@pytest.mark.parametrize("lacks", ["WAL", "a period"])
def test_verify_tells_what_a_vault_lacks(start_lab, lacks):
    lab = start_lab(add_readings, **OPTIONS)
    h = lab.historian
    (mirror,) = h.mirrors
    wait_until_kept(h)
    for _ in range({"WAL": 1, "a period": 2}[lacks]):
        copies.stop_shipping(h)
        commit(h)
        copies.open_gap(h)
        mirror.run("reseed")
        assert_mirrored(h)
        wait_until_kept(h)
    mirror.stop()
    vault = mirror.home / "data/vault"
    if lacks == "a period":
        shutil.rmtree(next(vault.glob("000002-*")))
    done = verify(lab, vault)
    finding = {"WAL": "GAP: the vault lacks the WAL", "a period": "GAP: the periods between 1 and 3"}[lacks]
    promise(done.returncode == 1 and finding in done.stdout, said(done))


def test_verify_prints_the_fingerprint_that_auditors_must_compare(start_lab):
    lab = start_lab(add_readings, **OPTIONS)
    h = lab.historian
    wait_until_kept(h)
    h.mirrors[0].stop()
    done = verify(lab, h.mirrors[0].home / "data/vault")
    promise(fingerprints(lab, h.key_file("sender"))[0] in done.stdout, said(done))


def test_logbook_fails_for_lines_that_were_overwritten(start_lab):
    lab = start_lab(add_readings, **OPTIONS)
    h = lab.historian
    wait_until_kept(h)
    h.mirrors[0].run("past", "--snapshot")
    lines = (h.mirrors[0].data_dir / "logbook").read_text().splitlines()
    lines[1:] = ["-"] * len(lines[1:])
    copy = lab.site.home / "logbook"
    copy.write_text("\n".join(lines) + "\n")
    done = pgdiode(lab, "logbook", copy, check=False)
    promise(done.returncode == 1, said(done))
