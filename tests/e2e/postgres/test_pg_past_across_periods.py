"""A period's first moments, and a rebuilt plant, start from the period before."""

import pytest
from burnt_plant import Fire
from kits.vaults import periods, verify
from restore_tools import KEEPS_PAST, now, restored_answers, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import add_standby, serving
from story import commit, wait_for_cause

from lab import compare, copies, wait_for
from lab.plant import PATIENCE


@pytest.mark.parametrize("checksums", [True, False], ids=["checksums", "no_checksums"])
def test_patches_lead_a_restore_and_a_rebuild_over_two_gaps(start_lab, add_tablespace, checksums):
    def prepare(h):
        commit(h)
        copies.add_history(h, 4)
        compare.install_amcheck(h)

    config = {**KEEPS_PAST, "sender": {"copy.patch_from_mb": 0}}
    lab = start_lab(prepare, config=config, checksums=checksums)
    h, (mirror,), (receiver,) = lab.historian, lab.historian.mirrors, lab.historian.receivers
    query = "SELECT count(*) || ' ' || sum(hashtext(h::text)) FROM public.history h"
    wait_until_kept(h)
    add_tablespace(h, "moved")
    place = h.primary.value("SELECT max(pg_tablespace_location(oid)) FROM pg_tablespace")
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
    assert all(each["spans"] for each in periods(mirror))
    assert restored_answers(h, moment, query) == [rows, rows]
    assert "passed" in mirror.run("drill", f"--at={moment}").stdout

    receiver.stop()
    receiver.wipe()
    receiver.start()
    receiver.wait_until(lambda status: "spool" in status, "answer")
    assert "does not lead on" in fire.export("--without-patches", check=False).stderr
    h.primary.site.run(["find", place, "-mindepth", "1", "-delete"])
    fire.rebuild()
    assert (h.primary.value(query), h.primary.value("SELECT count(*) FROM moved")) == (rows, 10000)
    h.primary.sql("SELECT bt_index_check('history_pkey', true)")
    h.sender.start()
    mirror.start()
    commit(h)
    assert compare.differences(h) == []


def test_a_moment_between_a_promotion_and_the_next_copy(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings={"wal_keep_size": "256MB"})
    h, mirror, standby = lab.historian, lab.historian.mirrors[0], add_standby(lab)
    commit(h)
    bring_up(lab)
    wait_until_kept(h)
    slots = "SELECT count(*) FROM pg_replication_slots"
    wait_for(lambda: standby.value(slots), "the sender's slot on the standby", PATIENCE)
    standby.catch_up()
    standby.kill()
    commit(h)
    h.sync()
    h.sender.stop()
    h.primary.kill()
    standby.promote()
    row, moment = commit(h), now(h)
    commit(h)
    h.sender.start()
    wait_for_cause(mirror, "halted", "fork", PATIENCE)
    copies.wait_until_sent(h)
    mirror.run("reseed")
    wait_for(lambda: serving(mirror), "the mirror to be live", PATIENCE)
    wait_until_kept(h)
    assert restored_answers(h, moment, "SELECT max(n) FROM public.notes") == [row, row]
