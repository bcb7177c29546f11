"""A rebuild leaves out no commit unasked, and overstates nothing."""

import re
from datetime import datetime

import pytest
from burnt_plant import Fire
from restore_tools import wait_until_kept
from steps import add_readings, noise, restart_cleanly
from story import LOSSLESS, assert_mirrored, commit, position, wait_for_cause, wait_until_sent
from verdict import promise

from lab import copies, plant, wait_for
from lab.disk import Snapshot, used_bytes


def holds_the_end(h):
    end = position(h.primary.lsn())
    h.receivers[0].wait_until(
        lambda s: any(position(held[1]) >= end for held in s["spool"]["wal"][-1:]), "hold the last commit"
    )


def test_the_printed_time_is_before_every_commit_that_is_lost(start_lab):
    """The sender cuts the first commit's frame only after the last commit."""
    lab = start_lab(receivers=1)
    h = lab.historian
    h.sender.stop()
    h.primary.sql("CREATE TABLE crossed ()")
    crossed = h.primary.lsn()
    noise(h, 100)
    lost_at = h.primary.value("SELECT now()")
    h.sender.configure({"link.rate_mbit": 10})
    h.sender.start()
    h.mirrors[0].wait_for_lsn(crossed)
    fire = Fire(lab)
    said = [fire.export("--partial").stdout, fire.restore().stdout]
    times = [datetime.fromisoformat(re.findall(r"[\d-]+T[\d:.]+Z", words)[-1]) for words in said]
    promise(max(times) < lost_at, said)


def test_commits_beyond_a_hole_are_left_out_only_on_the_operators_word(start_lab):
    lab = start_lab(receivers=1, diode_args=LOSSLESS, config={"sender": {"link.rate_mbit": 20}})
    h = lab.historian
    assert_mirrored(h)
    h.proxy.cut()
    noise(h, 5)
    wait_until_sent(h)
    h.proxy.mend()
    h.primary.sql("CREATE TABLE late ()")
    holds_the_end(h)
    fire = Fire(lab)
    done = fire.export(check=False)
    if done.returncode != 0:
        assert "--partial" in done.stderr
        fire.export("--partial")
    fire.restore()
    fire.start_primary()
    promise(done.returncode != 0 or h.primary.value("SELECT to_regclass('late')"), done.stderr)


def test_no_rebuild_goes_through_a_spell_of_minimal_wal(start_lab):
    lab = start_lab(receivers=1, primary_settings={"wal_keep_size": "1GB"})
    h = lab.historian
    assert_mirrored(h)
    h.sender.stop()
    plant.drop_slot(h.primary)
    h.primary.configure({"wal_level": "minimal", "max_wal_senders": 0})
    h.primary.restart()
    h.primary.sql("CREATE TABLE loaded AS SELECT generate_series(1, 200000) n")
    h.primary.configure({"wal_level": "replica", "max_wal_senders": 10})
    h.primary.restart()
    h.sender.start()
    commit(h)
    holds_the_end(h)
    wait_for_cause(h.mirrors[0], "halted", "replay")
    fire = Fire(lab)
    done = fire.export(check=False)
    if done.returncode != 0:
        fire.export("--partial")
    fire.restore()
    fire.start_primary()
    made = h.primary.value("SELECT to_regclass('loaded')")
    rows = made and h.primary.value("SELECT count(*) FROM loaded")
    promise(rows == (200000 if done.returncode == 0 else None), f"{rows} rows. {done.stderr}")


@pytest.mark.long
def test_commits_that_only_a_sibling_knows_of_are_left_out_only_on_the_operators_word(create_lab):
    config = {"h1-mirror-1": {"past.keep_days": 1}}
    lab = create_lab(receivers=1, mirrors=2, config=config, initdb_args=["--wal-segsize=1"])
    h = lab.historian
    (keeper, sibling), (receiver,) = h.mirrors, h.receivers
    lab.start()
    lab.wait_until_ready()
    keeper.wait_until(lambda status: status["past"]["signed_copy_lsn"], "store the copy", plant.PATIENCE)
    wait_until_kept(h)
    keeper.stop()
    for _ in range(10):
        noise(h, 20)
        commit(h)
        h.primary.sql("CHECKPOINT")
        sibling.wait_for_lsn(h.primary.lsn(), plant.PATIENCE)
    restart_cleanly(sibling)  # It drops its older WAL, as it would within minutes.
    commit(h)
    sibling.wait_for_lsn(h.primary.lsn(), plant.PATIENCE)
    spools = [*sibling.data_dir.glob("*/spool")]
    wait_for(lambda: sum(map(used_bytes, spools)) < 100e6, "less WAL", plant.PATIENCE)
    fire = Fire(lab)
    receiver.kill()
    receiver.wipe()
    receiver.start()
    receiver.wait_until(lambda status: "spool" in status, "answer")
    done = fire.export(check=False)
    promise(done.returncode == 1 and "does not lead on to the newer WAL" in done.stderr, done.stderr)
    fire.export("--partial")


def test_a_patch_that_does_not_fit_fails_the_restore_and_can_be_left_out(start_lab):
    """A transaction that the mirror has seen is lost in a fork, which the gap hides."""
    lab = start_lab(add_readings, receivers=1, config={"sender": {"copy.patch_from_mb": 0}})
    h = lab.historian
    copies.wait_until_sent(h)
    h.primary.stop()
    backup = Snapshot(h.primary)
    plant.start(h.primary)
    h.primary.sql("DELETE FROM readings WHERE id > 7")
    copies.stop_shipping(h)
    h.primary.stop()
    backup.restore()
    plant.start(h.primary)
    plant.drop_slot(h.primary)
    plant.recycle_wal(h.primary)
    copies.open_gap(h)
    holds_the_end(h)
    fire = Fire(lab)
    fire.export()
    refused = fire.restore(check=False)
    assert refused.returncode == 1 and "--without-patches" in refused.stderr
    assert list(fire.pgdata.iterdir()) == []
    fire.export("--partial", "--without-patches")
    fire.restore()
    fire.start_primary()
    assert h.primary.value("SELECT count(*) FROM readings") == 7
