"""All signed WAL that a node holds is exported, proven to be abandoned, or named in a failure."""

import re

from burnt_plant import Fire
from kits.damage import lose_wal
from kits.vaults import wait_until_stored
from restore_tools import KEEPS_PAST
from small_labs import FOR_READERS, bring_up
from steps import lsn_number, noise
from story import LOSSLESS, commit, wait_for_cause

from lab import plant, wait_for
from lab.disk import used_bytes
from lab.plant import PATIENCE

COUNT = "SELECT count(*) FROM public.notes"


def commit_until_held(h):
    rows, end = commit(h), lsn_number(h.primary.lsn())
    h.receivers[0].wait_until(lambda s: lsn_number(s["spool"]["wal"][-1][1]) >= end, "hold it", PATIENCE)
    return rows


def rebuilt_rows(fire):
    fire.restore()
    fire.start_primary()
    return fire.lab.historian.primary.value(COUNT)


def test_the_wal_of_a_plant_that_nobody_has_named_yet(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, diode_args=LOSSLESS)
    h = lab.historian
    bring_up(lab)
    wait_until_stored(h)
    h.primary.stop()
    h.sender.stop()
    h.sender.set_environment(PGDIODE_MACHINE="the-replacement")
    plant.start(h.primary)
    h.sender.start()
    wait_for_cause(h.mirrors[0], "stale", "two_plants", PATIENCE)
    rows = commit_until_held(h)
    fire = Fire(lab)
    refused = fire.export(check=False)
    assert refused.returncode == 1 and "a clone's" in refused.stderr
    fire.export(*re.search(r"(--plant-run \w+ ?)+", refused.stderr)[0].split())
    assert rebuilt_rows(fire) == rows


def test_the_copy_and_the_wal_that_only_a_halted_mirror_keeps(new_lab):
    config = {**KEEPS_PAST, "receiver": {"spool.quota_mb": 32, "spool.borrow_percent": 0}}
    lab = new_lab(FOR_READERS, config=config, diode_args=LOSSLESS, mirrors=2)
    h, (keeper, sibling) = lab.historian, lab.historian.mirrors
    bring_up(lab)
    wait_until_stored(h)
    sibling.stop()
    lose_wal(h)
    wait_for_cause(keeper, "halted", "gap", PATIENCE)
    wait_for(lambda: list(keeper.data_dir.glob("vault/inbox.part/*/data/*.data")), "the copy", PATIENCE)
    written, waiting = lsn_number(h.primary.lsn()), keeper.data_dir / "waiting-wal"
    wait_for(waiting.exists, "the mirror to store WAL", PATIENCE)
    rows = commit(h)
    while lsn_number(h.receivers[0].status()["spool"]["wal"][0][0]) <= written:
        stored = used_bytes(waiting)
        noise(h, 4)
        wait_for(lambda: used_bytes(waiting) > stored + 3e6, "the mirror to store that", PATIENCE)
    fire = Fire(lab)

    # Only its sibling's word now tells this mirror of the later WAL.
    h.receivers[0].stop()
    h.receivers[0].wipe()
    h.receivers[0].start()
    sibling.start()
    sibling.wait_for_state("stale", timeout=PATIENCE)
    refused = fire.export(node=sibling, check=False)
    assert refused.returncode == 1 and "a mirror that holds it" in refused.stderr, refused.stderr
    fire.export()
    assert rebuilt_rows(fire) == rows
