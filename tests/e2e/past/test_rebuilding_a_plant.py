"""What goes into a rebuilt plant, and what is kept out."""

import pytest
from burnt_plant import Fire, fingerprints
from restore_tools import KEEPS_PAST, wait_until_kept
from steps import add_readings, add_standby, insist, noise, pgdiode
from story import send_a_copy, wait_for_cause, wait_for_copy

from lab import compare, copies, plant
from lab.disk import Snapshot

SMALL_WAL = {"initdb_args": ["--wal-segsize=1"]}


def refusal(result):
    assert result.returncode == 1
    return result.stderr


def test_only_what_the_recorded_keys_signed_enters_the_plant(start_lab):
    lab = start_lab(add_readings, receivers=1)
    h = lab.historian
    keys = h.key_file("sender")
    (old,) = fingerprints(lab, keys)
    pgdiode(lab, "keys", "rotate", keys)
    pgdiode(lab, "enrol", keys.with_name("h1.enrolment"), "--out", keys.parent)
    for node in (*h.receivers, *h.mirrors):
        node.wait_until(lambda status: len(status["keys"]) == 3, "take the new key")
    pgdiode(lab, "keys", "activate", keys)
    h.sender.wait_until(lambda status: status["keys"][0]["state"] == "former", "sign with it")
    h.primary.sql("DELETE FROM readings WHERE id > 7")
    h.sync()
    fire = Fire(lab)
    fire.export()

    assert f"signed by key {fire.fingerprint[:8]}, which is not known" in refusal(
        fire.restore(fingerprint=old, check=False)
    )
    assert list(fire.pgdata.iterdir()) == []
    said = refusal(fire.restore(fingerprint=old[:9] + "0" * 24, check=False))
    assert "no key with the fingerprint" in said and old not in said
    assert "32 digits" in refusal(fire.restore(fingerprint=old[:8], check=False))
    whole = fire.media.read_bytes()
    fire.media.write_bytes(whole[:-2000])
    assert "cut short" in refusal(fire.restore("--fingerprint", old, check=False))
    fire.media.write_bytes(whole)
    fire.restore("--fingerprint", old.upper().replace(" ", "-"))
    assert "is not empty" in refusal(fire.restore(check=False))
    fire.start_primary()
    assert h.primary.value("SELECT count(*) FROM readings") == 7

    # The plant's keys have burnt too.
    keys.unlink()
    keys.with_name("h1.enrolment").unlink()
    pgdiode(lab, "keygen", "--historian", "h1", "--out", keys.parent)
    pgdiode(lab, "enrol", keys.with_name("h1.enrolment"), "--out", keys.parent)
    h.sender.start()
    h.primary.sql("DELETE FROM readings WHERE id > 3")
    assert compare.differences(h) == []


def test_the_export_has_a_vaults_copy_a_failover_and_wal_that_only_a_sibling_holds(create_lab):
    settings = {"wal_keep_size": "256MB", "track_commit_timestamp": "on", "timezone": "Asia/Tokyo"}
    lab = create_lab(
        receivers=1, mirrors=2, primary_settings=settings, config={"h1-mirror-1": {"past.keep_days": 1}}
    )
    h = lab.historian
    (keeper, sibling), (receiver,) = h.mirrors, h.receivers
    add_readings(h)
    standby = add_standby(lab)
    lab.start()
    h.sync()
    keeper.wait_until(lambda status: status.get("past", {}).get("until_ms"), "keep a vault")
    plant.fail_over(h, standby, crash=True)
    h.sync()
    keeper.stop()
    h.primary.sql("DELETE FROM readings WHERE id > 7")
    sibling.wait_for_lsn(h.primary.lsn())
    times = "SELECT pg_xact_commit_timestamp(xmin), value FROM readings ORDER BY id"
    expected = h.primary.sql(times)
    fire = Fire(lab)
    receiver.stop()
    assert "may hold later WAL" in refusal(fire.export(check=False))
    assert not fire.media.exists()
    fire.export("--partial")
    fire.restore()
    assert "TimeZone = 'Asia/Tokyo'" in (fire.pgdata / "postgresql.conf").read_text()
    lab.site.run([h.primary.bin_dir / "postgres", "-D", fire.pgdata, "-C", "timezone"])
    fire.start_primary()
    assert h.primary.sql(times) == expected
    for node in (receiver, keeper, h.sender):
        node.start()
    assert compare.differences(h) == []


@pytest.mark.parametrize("moved", [False, True])
def test_an_export_does_not_stop_at_a_gap_in_silence(start_lab, moved):
    """After a move, no node has vouched for the newer WAL. Otherwise that depends on the last beacons."""
    lab = start_lab(add_readings, receivers=1, config={"sender": {"copy.patch_from_mb": 0}})
    h = lab.historian
    copies.wait_until_sent(h)
    h.sender.stop()
    plant.drop_slot(h.primary)
    plant.recycle_wal(h.primary)
    h.sender.configure({"copy.max_mb_per_s": 1})  # A patch that had crossed would close the gap.
    if moved:
        h.sender.set_environment(PGDIODE_MACHINE="the-replacement")
        h.primary.restart()
    h.sender.start()
    h.mirrors[0].wait_until(lambda status: status["cause"] == ("two_plants" if moved else "gap"), "stop")
    plant.recycle_wal(h.primary)
    h.receivers[0].wait_until(lambda status: len(status["spool"]["wal"]) > 1, "get WAL beyond the gap")
    fire = Fire(lab)
    said = refusal(fire.export(node=h.receivers[0], check=False))
    assert "does not lead on to the newer WAL" in said and "import the missing WAL" in said
    assert "--plant-run" in said or not moved
    assert list(fire.media.parent.glob("north.*")) == []


def test_the_history_that_a_plant_abandoned_is_not_exported_from_a_halted_mirrors_vault(create_lab):
    lab = create_lab(receivers=1, mirrors=2, config={"h1-mirror-1": {"past.keep_days": 1}}, **SMALL_WAL)
    h = lab.historian
    keeper, sibling = h.mirrors
    add_readings(h)
    h.primary.stop()
    backup = Snapshot(h.primary)
    plant.start(h.primary)
    for _ in range(4):
        plant.recycle_wal(h.primary)
    lab.start()
    lab.wait_until_ready()
    wait_until_kept(h)
    h.primary.stop()
    backup.restore()
    plant.start(h.primary)
    h.primary.sql("DELETE FROM readings WHERE id > 3")
    wait_for_cause(sibling, "halted", "fork", 120)
    wait_for_copy(h)
    sibling.run("reseed")
    sibling.wait_for_state("live", timeout=120)
    keeper.stop()
    fire = Fire(lab)
    fire.export()
    (receiver,) = h.receivers
    receiver.stop()  # It remembers which history it heard last.
    receiver.start()
    receiver.wait_until(lambda status: "spool" in status, "answer")
    fire.rebuild()
    assert h.primary.value("SELECT count(*) FROM readings") == 3


def test_a_vault_alone_rebuilds_what_precedes_its_gap_and_only_on_request(start_lab):
    config = {**KEEPS_PAST, "sender": {"copy.patch_from_mb": 0}}
    lab = start_lab(add_readings, receivers=1, config=config, **SMALL_WAL)
    h = lab.historian
    (keeper,), (receiver,) = h.mirrors, h.receivers
    wait_until_kept(h)
    copies.stop_shipping(h)
    h.primary.sql("DELETE FROM readings")
    copies.open_gap(h)
    keeper.run("reseed")
    keeper.wait_until(lambda status: status["past"]["signed_copy_lsn"] is None, "begin a period", 120)
    wait_until_kept(h)
    fire = Fire(lab)
    keeper.stop()
    receiver.stop()
    receiver.wipe()
    receiver.start()
    receiver.wait_until(lambda status: "spool" in status, "answer")
    for patch in keeper.data_dir.glob("vault/*/snapshots/*.patch"):
        patch.unlink()
    assert "does not lead on to the newer WAL" in refusal(fire.export(check=False))
    fire.export("--partial")
    fire.restore()
    fire.start_primary()
    assert h.primary.value("SELECT count(*) FROM readings") == 100


def test_wal_that_is_damaged_in_the_vault_comes_from_the_mirror(start_lab):
    lab = start_lab(add_readings, receivers=1, config=KEEPS_PAST, **SMALL_WAL)
    h = lab.historian
    noise(h, 1)
    h.primary.sql("DELETE FROM readings WHERE id > 3")
    wait_until_kept(h)
    fire = Fire(lab)
    for node in (*h.mirrors, *h.receivers):
        node.stop()
    file = max((h.mirrors[0].data_dir / "vault").rglob("*.wal"), key=lambda file: file.stat().st_size)
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 1
    file.write_bytes(content)
    assert file.name in fire.export("--partial").stderr
    fire.restore()
    fire.start_primary()
    assert h.primary.value("SELECT count(*) FROM readings") == 3


def test_a_plant_is_rebuilt_despite_rot_in_the_newer_of_the_vaults_two_copies(start_lab):
    lab = start_lab(add_readings, receivers=1, config=KEEPS_PAST, initdb_args=["--wal-segsize=1"])
    h = lab.historian
    (mirror,), (receiver,) = h.mirrors, h.receivers
    wait_until_kept(h)
    stored = mirror.wait_until(lambda status: status["past"]["signed_copy_lsn"], "store a copy")
    first = stored["past"]["signed_copy_lsn"]
    data = set((mirror.data_dir / "vault").rglob("*.data"))
    copies.add_history(h, 2)
    send_a_copy(h)
    mirror.wait_until(lambda status: status["past"]["signed_copy_lsn"] != first, "store another", 120)
    newer = set((mirror.data_dir / "vault").rglob("*.data")) - data
    wait_until_kept(h)
    fire = Fire(lab)
    mirror.stop()
    # In time a receiver evicts its copies.
    receiver.stop()
    receiver.wipe()
    receiver.start()
    receiver.wait_until(lambda status: "spool" in status, "answer")
    file = max(newer, key=lambda file: file.stat().st_size)
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 1
    file.write_bytes(content)

    assert file.name in fire.export().stderr
    fire.restore()
    fire.start_primary()
    assert h.primary.value("SELECT count(*) FROM history") == 22000


def test_a_plant_without_template1_is_rebuilt(start_lab):
    lab = start_lab(add_readings, receivers=1, **SMALL_WAL)
    h = lab.historian
    h.primary.sql("ALTER DATABASE template1 IS_TEMPLATE false")
    insist(h.primary, "DROP DATABASE template1")
    h.sync()
    Fire(lab).rebuild()
    assert h.primary.value("SELECT count(*) FROM readings") == 100
    assert h.primary.value("SELECT slot_name FROM pg_replication_slots") == "pgdiode"


@pytest.mark.parametrize("checksums", [False, pytest.param(True, marks=pytest.mark.long)])
def test_a_plant_is_rebuilt_from_a_copy_of_several_passes(create_lab, checksums):
    lab = create_lab(receivers=1, checksums=checksums, config={"sender": {"copy.max_mb_per_s": 10}})
    h = lab.historian
    h.primary.sql("CREATE TABLE history AS SELECT n, random() AS value FROM generate_series(1, 1000000) n")
    lab.start()
    copies.interrupt(h, "sender", 0.6)
    h.primary.sql("UPDATE history SET value = -1 WHERE n % 5000 = 0")
    h.sync(120)
    assert "goes on in another pass" in h.sender.log()
    expected = compare.contents(h.primary)
    Fire(lab).rebuild()
    assert compare.contents(h.primary) == expected
