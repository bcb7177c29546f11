"""After a failover or a restore, the sender ships all WAL that the plant still has."""

import os
import subprocess
import time

import pytest
from small_labs import FOR_PLANT, bring_up
from steps import add_standby, back_up, brief, filler, follows
from verdict import promise

from lab import compare, copies, plant


def follow(standby, primary):
    """Points a standby at `primary`, with no slot."""
    conninfo = f"{primary.sender_dsn} application_name={standby.name.replace('-', '_')}"
    (standby.data_dir / "postgresql.auto.conf").write_text(f"primary_conninfo = '{conninfo}'\n")
    standby.sql("SELECT pg_reload_conf()")


def test_mirrors_follow_two_failovers_in_one_segment(new_lab):
    """The plant archives, and each standby has all that was shipped."""
    settings = {
        "archive_mode": "on",
        "archive_command": "true",
        "wal_keep_size": "256MB",
        "wal_retrieve_retry_interval": "200ms",
    }
    lab = new_lab(FOR_PLANT, primary_settings=settings)
    h = lab.historian
    standbys = []
    for number in (1, 2):
        standbys.append(add_standby(lab, number))
        follow(standbys[-1], h.primary)
    bring_up(lab)
    copies.wait_until_sent(h)
    mirror = h.mirrors[0]
    plant.fail_over(h, standbys[0], crash=True)
    follow(standbys[1], h.primary)
    assert follows(h), "the first failover was not followed"
    time.sleep(3)
    plant.fail_over(h, standbys[1], crash=True)
    took = follows(h, 45)
    print(
        "history:",
        (h.primary.data_dir / "pg_wal/00000003.history").read_text().split(),
        sorted(os.listdir(h.primary.data_dir / "pg_wal")),
    )
    seen = (
        f"mirror {brief(mirror)}; sender {brief(h.sender)}; slot dropped"
        f" {h.sender.log().count('dropped replication slot')} times"
    )
    promise(took, f"{f'followed after {took} s' if took else 'not followed in 45 s'}: {seen}")


@pytest.mark.parametrize("sender_down", [False, True], ids=["sender_up", "sender_down"])
def test_the_sender_ships_after_a_second_restore_to_an_earlier_point(new_lab, sender_down):
    """Both restores use the default recovery_target_timeline. A sender that was down had shipped nothing past
    either point, so it needs no reseed."""
    lab = new_lab(FOR_PLANT, primary_settings={"wal_keep_size": "256MB"})
    h = lab.historian
    archive = lab.site.home / "archive"
    archive.mkdir()
    lab.site.hand_over(archive)
    h.primary.configure(
        {
            "archive_mode": "on",
            "archive_command": f"cp %p {archive}/%f",
            "restore_command": f"cp {archive}/%f %p",
        }
    )
    h.primary.restart()
    h.primary.sql("CREATE TABLE readings (what text)")
    bring_up(lab)
    copies.wait_until_sent(h)
    p, mirror = h.primary, h.mirrors[0]
    back_up(p, "backup")
    assert follows(h)
    if sender_down:
        h.sender.stop()
    for name in ("early", "late", "never"):
        p.sql("INSERT INTO readings VALUES (%s)", f"before {name}")
        p.sql("SELECT pg_create_restore_point(%s)", name)
    if not sender_down:
        assert follows(h)

    def restore(name):
        p.stop()
        p.wipe()
        subprocess.run(["cp", "-aT", p.home / "backup", p.data_dir], check=True)
        (p.data_dir / "recovery.signal").touch()
        p.configure({"recovery_target_name": name, "recovery_target_action": "promote", "hot_standby": "off"})
        plant.start(p)
        time.sleep(5)

    restore("late")
    restore("early")
    print(
        "history:",
        (p.data_dir / "pg_wal/00000003.history").read_text().split("\n"),
        sorted(os.listdir(p.data_dir / "pg_wal")),
    )
    if sender_down:
        h.sender.start()
        took = follows(h, 20)
        ours, theirs = ([row[0] for row in server.sql("SELECT what FROM readings")] for server in (p, mirror))
        saw = (
            f"the plant has {ours}, and the mirror serves {theirs}: {brief(mirror)}; sender {brief(h.sender)}"
        )
        promise(took and ours == theirs, saw)
        return
    mirror.wait_for_state("halted")  # An order covers only the halt that the status shows.
    mirror.run("reseed")
    took = follows(h, 40)
    seen = f"sender {brief(h.sender)}; mirror {brief(mirror)}"
    saw = f"{f'live after {took} s' if took else 'not live after 40 s'}: {seen}"
    promise(took and not compare.differences(h), saw)


def test_a_sender_with_an_empty_disk_ships_all_that_its_slot_holds(new_lab):
    """A quiet plant fails over, and later the sender loses its disk."""
    lab = new_lab(FOR_PLANT, primary_settings={"wal_keep_size": "256MB"})
    h = lab.historian
    standby = add_standby(lab)
    bring_up(lab)
    copies.wait_until_sent(h)
    mirror = h.mirrors[0]
    h.primary.sql("CHECKPOINT")  # As happens every five minutes, on both.
    standby.catch_up()
    standby.sql("CHECKPOINT")
    plant.fail_over(h, standby, crash=True)
    assert follows(h), "the failover was not followed"
    time.sleep(12)
    h.sender.kill()
    h.sender.wipe()
    h.primary.sql("INSERT INTO marks VALUES (5, 1)")
    slot = h.primary.value("SELECT restart_lsn::text FROM pg_replication_slots WHERE slot_name = 'pgdiode'")
    shown = mirror.status()["received_lsn"]
    h.sender.start()
    took = follows(h, 30)
    began = [line.split("info: ")[1] for line in h.sender.log().splitlines() if "shipping WAL" in line][-1]
    saw = (
        f"the slot kept WAL from {slot}, and the mirror had reached {shown}; sender: {began}; mirror:"
        f" {brief(mirror)}"
    )
    promise(took, saw)


def test_a_plant_that_followed_the_guide_loses_no_wal_at_a_failover(new_lab):
    """max_slot_wal_keep_size was set with ALTER SYSTEM, on the primary alone. Either `check` warns of the
    standby, or no WAL is lost."""
    lab = new_lab(FOR_PLANT, primary_settings={"max_slot_wal_keep_size": -1, "max_wal_size": "48MB"})
    h = lab.historian
    standby = add_standby(lab)  # It was there before pgdiode was.
    h.primary.sql("ALTER SYSTEM SET max_slot_wal_keep_size = '1GB'")
    h.primary.sql("SELECT pg_reload_conf()")
    plant.reload(standby, wal_keep_size="64MB")
    bring_up(lab)
    copies.wait_until_sent(h)
    check = h.sender.run("check", check=False)
    warned = any(
        "max_slot_wal_keep_size" in line and str(standby.port) in line for line in check.stdout.splitlines()
    )
    print("check:", check.returncode, check.stdout)
    plant.fail_over(h, standby, crash=False)
    took = follows(h, 15)
    refusal = brief(h.sender)
    for _ in range(8):
        filler(h, 20)
        h.primary.sql("CHECKPOINT")
    plant.reload(h.primary, max_slot_wal_keep_size="1GB")
    h.primary.sql("ALTER SYSTEM SET max_slot_wal_keep_size = '1GB'")
    cured = follows(h, 20)
    saw = (
        f"check exited {check.returncode}; after the failover: {took or refusal}; once the limit is set, 160"
        f" MB later: {brief(h.mirrors[0])}"
    )
    promise(warned or cured, saw)
