"""An operator's command does what it reports, and its hints lead somewhere."""

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from small_labs import FOR_COMMANDS, bring_up
from steps import pgdiode
from story import assert_mirrored, commit, wait_for_copy
from verdict import BrokenPromise, promise

from lab import build, wait_for


def test_an_old_key_file_does_not_undo_a_revocation_of_everything(new_lab):
    """The previous copy of the file is put back, and an export under the stolen key is offered."""
    lab = new_lab(FOR_COMMANDS)
    h = lab.historian
    bring_up(lab)
    receiver, file = h.receivers[0], h.key_file("receiver")
    address = receiver.config()["channel.listen"]
    (old,) = re.findall(r"plant key (\w+)", pgdiode(lab, "keys", "show", file).stdout)

    def state(node):
        return next((k["state"], k.get("until_lsn")) for k in node.status()["keys"] if k["id"] == old)

    # An export under the old key, as its thief could make.
    start = h.primary.lsn()
    commit(h, 100)
    wanted = ["--from", start, "--to", h.primary.lsn(), "--wal-dir", h.primary.home / "data/pg_wal"]
    h.sender.run("export", *wanted, "--out", "old.pgdiode")

    # The four steps of docs/security.md, and then --everything.
    pgdiode(lab, "keys", "rotate", h.key_file("sender"))
    pgdiode(lab, "enrol", file.parent / "h1.enrolment", "--out", file.parent)
    time.sleep(1.5)
    pgdiode(lab, "keys", "activate", h.key_file("sender"))
    revoke = ["keys", "revoke", file, old]
    wait_for(lambda: pgdiode(lab, *revoke, "--receiver", address, check=False).returncode == 0, "step 4")
    assert_mirrored(h)
    previous = file.read_bytes()
    pgdiode(lab, *revoke, "--everything")
    wait_for(lambda: state(receiver) == ("revoked", "0/0"), "--everything to be taken up")
    assert receiver.run("import", "old.pgdiode", check=False).returncode == 1

    file.write_bytes(previous)
    time.sleep(3)
    now, trouble = state(receiver), receiver.status()["trouble"]
    done = receiver.run("import", "old.pgdiode", check=False)
    saw = f"the key is {now}, trouble is {trouble!r}, and importing the old key's WAL exits {done.returncode}"
    promise(now == ("revoked", "0/0") and done.returncode != 0, saw)


def ask_around_a_restart(node, *command):
    node.stop()
    with ThreadPoolExecutor() as pool:
        asked = pool.submit(node.run, *command, check=False)
        time.sleep(2)  # The service's RestartSec.
        node.start()
        done = asked.result()
    node.wait_for_state("live")
    time.sleep(10)
    return done


def test_a_command_that_reports_success_across_a_restart_takes_effect(new_lab):
    """The node starts while `resend --copy` or `reseed` waits, as under Restart=always."""
    lab = new_lab(FOR_COMMANDS)
    h = lab.historian
    bring_up(lab)
    mirror = h.mirrors[0]
    assert_mirrored(h)
    first = wait_for_copy(h)
    resend = ask_around_a_restart(h.sender, "resend", "--copy")
    sent = wait_for_copy(h) != first
    reseed = ask_around_a_restart(mirror, "reseed")
    began = "reseed" in mirror.run("logbook").stdout or "building" in mirror.status()
    print(resend.stdout + resend.stderr + reseed.stdout + reseed.stderr)
    saw = (
        f"resend --copy exits {resend.returncode}, and a copy was sent: {sent}. "
        f"reseed exits {reseed.returncode}, and a reseed began: {began}"
    )
    promise((resend.returncode != 0 or sent) and (reseed.returncode != 0 or began), saw)


ROUNDS = 5


def test_the_logbook_has_a_command_that_a_clean_restart_follows(new_lab):
    """An `import` and an `accept-clock` each take lasting effect."""
    lab = new_lab(FOR_COMMANDS)
    h = lab.historian
    bring_up(lab)
    receiver = h.receivers[0]
    assert_mirrored(h)

    def then_restart(*command):
        receiver.run(*command)
        receiver.stop()
        receiver.start()
        receiver.wait_for_state("live")

    offsets = []
    for i in range(ROUNDS):
        start = h.primary.lsn()
        commit(h, 10)
        wal = ["--from", start, "--to", h.primary.lsn(), "--wal-dir", h.primary.home / "data/pg_wal"]
        h.sender.run("export", *wal, "--out", f"{i}.pgdiode")
        then_restart("import", f"{i}.pgdiode")
        then_restart("accept-clock", f"--seconds={0.1 * (i + 1):.1f}")
        offsets.append(receiver.status()["plant"]["clock_offset_seconds"])
    time.sleep(2)
    events = [line.split()[1] for line in receiver.run("logbook").stdout.splitlines()]
    imports, clocks = events.count("import"), events.count("clock")
    saw = (
        f"the logbook has {imports} of {ROUNDS} imports, and {clocks} of the {ROUNDS} offsets that took"
        f" effect: {offsets}"
    )
    promise(min(imports, clocks) >= ROUNDS, saw)


def test_check_and_status_notice_files_that_cannot_run_together(new_lab):
    """Two historians' files differ in [link] for one fibre, or have the same status port or data_dir."""
    lab = new_lab(FOR_COMMANDS, historians=2, shared_link=True, mirrors=0, spool_mb=32)
    one, two = (h.sender for h in lab.historians)
    configs = [f"--config={sender.home / sender.config_file.name}" for sender in (one, two)]
    sound, overlooked = two.config_file.read_text(), []
    mistakes = {
        "link.rate_mbit": 100,
        "data_dir": one.config()["data_dir"],
        "status_listen": one.config()["status_listen"],
    }
    for key, value in mistakes.items():
        two.config_file.write_text(sound)
        two.configure({key: value})
        lab.site.hand_over(lab.site.home)
        checked = pgdiode(lab, "check", *configs, check=False)
        since = len(one.log())
        one.start()
        time.sleep(6)
        started = one.log()[since:].count("has started")
        asked = [pgdiode(lab, "status", config, check=False) for config in configs]
        one.stop()
        print(
            key, "check:", checked.returncode, "started:", started, "status:", [a.returncode for a in asked]
        )
        print(one.log()[since:][-400:])
        if checked.returncode == 0 and started < 2:
            overlooked.append(f"{key}: check exits 0, and {started} of 2 start")
        if started < 2 and [a.returncode for a in asked] == [0, 0]:
            overlooked.append(f"{key}: status exits 0 for both")
        for sender in (one, two):
            sender.wipe()
    promise(not overlooked, "; ".join(overlooked) or "check and status agree with what starts")


def test_a_stolen_key_that_waits_its_turn_can_be_replaced(tmp_path):
    """The sender's file is stolen between steps 1 and 3 of a rotation, and both its keys are revoked."""

    def run(*arguments, check=True):
        command = [build.program("pgdiode"), *arguments]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=check)

    def rotate_and_enrol():
        run("keys", "rotate", "plant/north.sender.key")
        return run("enrol", "plant/north.enrolment", "--out", "corporate", check=False)

    run("keygen", "--historian", "north", "--out", "plant")
    run("enrol", "plant/north.enrolment", "--out", "corporate")
    rotate_and_enrol()

    # The sender's file is stolen. Revoke all its keys, and give the plant a new one by steps 1 and 2.
    for key in re.findall(r"plant key (\w+)", run("keys", "show", "plant/north.sender.key").stdout):
        run("keys", "revoke", "corporate/north.receiver.key", key, "--everything")
    for _ in range(3):
        done = rotate_and_enrol()
        if done.returncode == 0:
            print("the plant's new key was enrolled")
            return
        if "keys rotate" not in done.stderr or "activate" in done.stderr:
            print("enrol names another cure: " + " ".join(done.stderr.split()))
            return
    raise BrokenPromise("after following the hint three times: " + " ".join(done.stderr.split()))
