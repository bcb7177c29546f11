"""A spare sender and a second fibre never make things worse than one of each."""

import re
import shutil
import time

import psutil
import pytest
from isolation import SeparateMachine, run
from recorder import Recorder
from small_labs import FOR_COMMANDS, FOR_LINK, FOR_RECORDER, bring_up
from steps import add_standby, brief, lsn_number, noise, pgdiode, serving, shows, state, time_until, within
from story import NO_CHANCE_BURSTS, assert_mirrored, commit, newest_row, wait_for_row
from verdict import promise

from lab import Load, wait_for
from lab.disk import BadDisk
from lab.plant import fail_over, recycle_wal, reload


def test_the_sender_that_holds_the_wal_gets_the_work_after_a_switchover(new_lab):
    """The plant fails over while both are down, and the one that had been away for longer starts first."""
    lab = new_lab(FOR_RECORDER, senders=2)
    h = lab.historian
    standby = add_standby(lab)
    reload(standby, max_slot_wal_keep_size=-1)  # So it has no slots, which would keep the WAL for both.
    bring_up(lab)
    mirror = h.mirrors[0]
    current, away = h.wait_for_spare()
    away.stop()
    recycle_wal(h.primary)
    standby.catch_up()
    standby.sql("CHECKPOINT")
    h.primary.sql("SELECT pg_logical_emit_message(true, 'x', ''), pg_switch_wal()")
    time.sleep(3)
    h.sync()
    current.stop()
    reload(standby, max_slot_wal_keep_size="1GB")
    h.primary.sql("INSERT INTO r_log VALUES (1, 1)")
    fail_over(h, standby, crash=False)
    for sender in (away, current):
        sender.start()
        time.sleep(2)
    back = time_until(60, lambda: serving(mirror) and mirror.value("SELECT count(*) FROM r_log"), 0.2)
    promise(back, f"with both senders up for {back or 60} s the mirror is {brief(mirror)}")
    h.primary.sql("SELECT pg_switch_wal()")  # The stale one's log begins with the next segment.
    assert h.wait_for_spare() == (current, away)


def test_a_spare_that_has_never_worked_is_no_new_machine(new_lab):
    """One machine has the primary and the working sender, and fails."""
    lab = new_lab(FOR_RECORDER, senders=2, primary_settings={"wal_keep_size": "128MB"})
    h = lab.historian
    standby = add_standby(lab)
    standby.become_synchronous()
    bring_up(lab)
    working, _ = h.wait_for_spare()
    h.sync()
    working.pause()
    h.primary.kill()
    working.kill()
    standby.promote()
    h.primary.sql("INSERT INTO r_log VALUES (1, 1)")
    wait_for(lambda: serving(h.mirrors[0]) and h.mirrors[0].value("SELECT count(*) FROM r_log"), "the row")
    assert "new machine" not in h.mirrors[0].log()


PORT = """ip link add eth2 type veth peer name far2
ip link set far2 arp off up
ip link set eth2 up
ip address add 10.9.2.1/24 dev eth2
ip neighbour replace 10.9.2.2 lladdr 02:00:00:00:00:02 dev eth2 nud permanent"""
FAULT = "tc qdisc add dev eth2 root handle 1: tbf rate 10mbit burst 16k limit 1500k"


@pytest.mark.timed
def test_a_slow_port_does_not_hold_up_the_other_fibre(own_network, new_lab):
    """The sender's port for the second fibre has fallen to 10 Mbit/s."""
    run("sh", "-ec", PORT)
    second = {"link2.to": ["10.9.2.2:6180"], "link2.rate_mbit": 400}
    lab = new_lab(FOR_LINK, link_mbit=400, config={"sender": second}, diode_args=NO_CHANCE_BURSTS)
    h = lab.historian
    bring_up(lab)
    (mirror,) = h.mirrors
    wait_for_row(mirror, commit(h))
    run("sh", "-ec", FAULT)
    committed, lags, states = {}, [], set()
    began = time.monotonic()
    for step in range(120 + 4 * 60):
        if step < 120:  # 2 MB/s for 30 s
            committed[commit(h, 500)] = time.monotonic()
        newest = newest_row(mirror) or 0
        lags += [time.monotonic() - committed.pop(row) for row in list(committed) if row <= newest]
        states.add(state(mirror))
        if step >= 120 and not committed:
            break
        time.sleep(max(0, began + step / 4 - time.monotonic()))
    lags += [time.monotonic() - at for at in committed.values()]
    print("sender:", h.sender.status()["link"], h.sender.status()["reason"])
    saw = (
        f"the first fibre is sound, and {sum(lag > 3 for lag in lags)} of {len(lags)} commits took over 3 s; "
        f"the worst took {max(lags):.1f} s; the mirror was {sorted(states)}"
    )
    promise(max(lags) < 3, saw)


@pytest.mark.timed
def test_a_spare_that_says_it_is_ready_takes_over_at_once(new_lab):
    """It has just returned, as in a rolling restart, and 100 MB were sent meanwhile."""
    lab = new_lab(FOR_LINK, senders=2, link_mbit=50, spool_mb=1024, diode_args=NO_CHANCE_BURSTS)
    h = lab.historian
    bring_up(lab)
    (mirror,) = h.mirrors
    working, spare = h.wait_for_spare()
    spare.stop()
    noise(h, 100)
    wait_for_row(mirror, commit(h))
    time.sleep(3)
    spare.start()
    spare.wait_for_state("spare")
    mirror.wait_until(lambda status: status["state"] == "live" and not status["plant"]["trouble"], "be well")
    time.sleep(1)
    print(
        "working:",
        state(working),
        "spare:",
        state(spare),
        "mirror:",
        state(mirror),
        "and no node has trouble",
    )
    working.stop()
    row = commit(h)
    took = time_until(120, lambda: shows(mirror, row), 0.02)
    promise(took and took < 3, f"a commit made at the takeover showed after {took or 120:.1f} s")


@pytest.mark.long
def test_a_takeover_is_not_called_a_fork(new_lab):
    """One rack holds the working sender and the plant's synchronous standby, and loses power."""
    lab = new_lab(FOR_RECORDER, senders=2)
    h = lab.historian
    standby = add_standby(lab)
    standby.become_synchronous()
    bring_up(lab)
    mirror, forks, rounds, longest = h.mirrors[0], [], 0, 0
    with Load(h, wal_mb_s=2, retain_seconds=20):
        while rounds < 8 and not forks:
            rounds += 1
            working, _ = h.wait_for_spare()
            assert time_until(60, lambda: serving(mirror)), "the mirror is not live"
            time.sleep(2)
            lost = [standby, working]
            for process in [p for node in lost for p in node.processes()]:
                process.suspend()  # As in a power cut, no connection is closed.
            seen = []
            for _ in range(120):
                seen.append(mirror.status())
                time.sleep(0.1)
            halted = [s for s in seen if s.get("state") == "halted"]
            print(
                f"round {rounds}: halted for {len(halted) / 10} s;",
                {k: seen[-1].get(k) for k in ("state", "cause", "reason")},
            )
            if halted:
                forks.append(halted[0]["reason"])
                longest = max(longest, len(halted) / 10)
            for node in lost:
                node.kill()
                node.start()
    saw = f"the mirror halted in {len(forks)} of {rounds} takeovers" + (
        f", for up to {longest} of 12 s: {forks[0][:110]}" if forks else ""
    )
    promise(not forks, saw)


def test_a_key_rotation_does_not_silently_strand_the_spare(new_lab):
    """The steps of docs/security.md change only the working sender's file. Either the operator is warned, or
    a takeover works."""
    lab = new_lab(FOR_COMMANDS, senders=2)
    h = lab.historian
    first, second = h.senders
    mirror, plant_file, corporate_file = h.mirrors[0], h.key_file("sender"), h.key_file("receiver")
    # The other machine has its own copy of the same key file.
    spares_file = second.home / "h1.sender.key"
    shutil.copy(plant_file, spares_file)
    second.configure({"key_file": str(spares_file)})
    lab.start()
    lab.wait_until_ready()
    assert h.wait_for_spare() == (first, second)
    assert_mirrored(h)

    (old,) = re.findall(r"plant key (\w+)", pgdiode(lab, "keys", "show", corporate_file).stdout)
    pgdiode(lab, "keys", "rotate", plant_file)
    pgdiode(lab, "enrol", plant_file.parent / "h1.enrolment", "--out", corporate_file.parent)
    time.sleep(1.5)
    pgdiode(lab, "keys", "activate", plant_file)
    time.sleep(8)
    address = h.receivers[0].config()["channel.listen"]
    revoked = pgdiode(lab, "keys", "revoke", corporate_file, old, "--receiver", address, check=False)
    time.sleep(8)
    shutil.copy(lab.fleet_file, lab.site.home / "fleet.toml")
    lab.site.hand_over(lab.site.home / "fleet.toml")
    codes = [
        revoked.returncode,
        pgdiode(lab, "status", "--config", "fleet.toml", check=False).returncode,
        second.run("status", check=False).returncode,
    ]
    if any(codes):
        print(f"the operator is warned: revoke, the fleet's status and the spare's exit {codes}")
        return

    first.kill()
    first.start()
    row = commit(h)
    time.sleep(15)
    after, shown = mirror.status(), newest_row(mirror) >= row
    saw = (
        "revoke and both statuses exit 0. 15 s after a takeover the mirror is"
        f" {after['state']} ({after['cause']})"
    )
    promise(shown, saw)


def test_what_a_spare_has_sent_under_a_revoked_key_is_sent_again(new_lab):
    """It was left out of a rotation, and had the work while the other was away."""
    lab = new_lab(FOR_COMMANDS, senders=2)
    h = lab.historian
    first, second = h.senders
    mirror, plant_file, corporate_file = h.mirrors[0], h.key_file("sender"), h.key_file("receiver")
    spares_file = second.home / "h1.sender.key"
    shutil.copy(plant_file, spares_file)
    second.configure({"key_file": str(spares_file)})
    bring_up(lab)
    (old,) = re.findall(r"plant key (\w+)", pgdiode(lab, "keys", "show", corporate_file).stdout)
    pgdiode(lab, "keys", "rotate", plant_file)
    pgdiode(lab, "enrol", plant_file.parent / "h1.enrolment", "--out", corporate_file.parent)
    pgdiode(lab, "keys", "activate", plant_file)
    named = within(30, lambda: "different keys" in mirror.status()["plant"]["trouble"])
    promise(named and state(second) == "stale/unready", f"{brief(second)}; {mirror.status()['plant']}")

    address = h.receivers[0].config()["channel.listen"]
    pgdiode(lab, "keys", "revoke", corporate_file, old, "--receiver", address)
    for node in (*h.receivers, mirror):
        node.wait_until(lambda status: "revoked" in str(status["keys"]), "take up the revocation")
    first.stop()
    second.wait_for_state("live")
    row = commit(h)
    wait_until_read(h, second)
    first.start()
    promise(within(30, lambda: shows(mirror, row) and serving(mirror)), str(brief(mirror)))

    spares_file.write_bytes(plant_file.read_bytes())
    assert h.wait_for_spare() == (first, second)


def wait_until_read(historian, sender):
    lsn = lsn_number(historian.primary.lsn())
    sender.wait_until(lambda status: lsn_number(status["plant"].get("flushed_lsn", "0/0")) >= lsn, "read it")


def roster_process(historian, sender):
    ports = {c.laddr.port for c in psutil.Process(sender.pid).connections("tcp")}
    rows = historian.primary.sql(
        "SELECT pid, client_port FROM pg_stat_replication WHERE application_name ~ '[0-9A-F]{16}$'"
    )
    return psutil.Process(next(pid for pid, port in rows if port in ports))


def test_a_frozen_roster_process_is_passed_over_on_a_plant_that_tracks_no_activity(new_lab, cleanup):
    lab = new_lab(FOR_RECORDER, senders=2, primary_settings={"track_activities": "off"})
    h = lab.historian
    bring_up(lab)
    working, _ = h.wait_for_spare()
    session = roster_process(h, working)
    session.suspend()
    cleanup.callback(session.resume)
    working.wait_until(lambda status: status["state"] != "live", "lose its place")
    working.wait_until(lambda status: status["state"] in ("spare", "live"), "stand in line again")
    row = commit(h)
    promise(within(20, lambda: shows(h.mirrors[0], row)), str([state(sender) for sender in h.senders]))


def test_a_frozen_roster_process_does_not_stop_both_senders(new_lab):
    """The plant's process that serves the working sender's place in the line is frozen for 40 s."""
    lab = new_lab(FOR_RECORDER, senders=2)
    h = lab.historian
    bring_up(lab)
    working, _ = h.wait_for_spare()
    session = roster_process(h, working)
    with Recorder(h) as recorder:
        session.suspend()
        time.sleep(40)
    states = [state(node) for node in (*h.senders, *h.mirrors)]
    oldest = recorder.oldest()
    promise(oldest < 15, f"the data grew {oldest:.1f} s old; the senders and the mirror say {states}")


def test_a_takeover_is_not_called_two_plants(new_lab):
    """The senders are on separate machines, and the second fibre is 3 s slower. The first is dark for a
    second as the plant restarts and the spare takes over."""
    lab = new_lab(FOR_RECORDER, senders=2, fibres=2, diode2_args=["--delay-ms=3000"])
    h = lab.historian
    SeparateMachine(h.senders[1], uptime=86400)
    bring_up(lab)
    mirror = h.mirrors[0]
    working, _ = h.wait_for_spare()
    h.primary.sql("CHECKPOINT")
    h.proxy.cut()
    time.sleep(1)
    working.kill()
    h.primary.restart()
    h.proxy.mend()
    time.sleep(20)
    causes = [node.status().get("cause") or node.status().get("state") for node in (*h.receivers, mirror)]
    promise("two_plants" not in causes, f"20 s after the takeover, the receiver and the mirror say {causes}")


DEAD_PORTS = {
    "no_carrier": "ip link set far2 down",
    "no_route": "ip link set eth2 down",
    "stalled": "tc qdisc add dev eth2 root handle 1: tbf rate 8bit burst 16k limit 50m",
}


@pytest.mark.parametrize("fault", DEAD_PORTS)
def test_a_sender_that_can_see_that_its_port_is_dead_gives_way(own_network, new_lab, fault):
    """One sender's cable leads nowhere, which it cannot know until the fault."""
    run("sh", "-ec", PORT)
    lab = new_lab(FOR_LINK, senders=2)
    h = lab.historian
    bring_up(lab)
    (mirror,) = h.mirrors
    sound, cut = h.wait_for_spare()
    cut.configure({"link.to": ["10.9.2.2:6180"]})
    for sender in (cut, sound):
        sender.stop()
        sender.start()
        h.wait_for_spare()
    assert h.wait_for_spare() == (cut, sound)
    run("sh", "-ec", DEAD_PORTS[fault])
    row = commit(h, 1000)
    promise(within(20, lambda: shows(mirror, row)), f"{brief(cut)}; {brief(sound)}")
    mirror.wait_until(lambda status: "no other sender" in status["plant"]["trouble"], "miss the spare")
    assert state(cut) == "stale/unready"


def test_a_sender_whose_disk_hangs_names_it_and_gives_way(new_lab):
    lab = new_lab(FOR_RECORDER, senders=2)
    h = lab.historian
    disk = BadDisk(h.sender)
    bring_up(lab)
    if h.wait_for_spare()[0] is not h.sender:
        h.senders[1].stop()
        h.senders[1].start()
    hung, spare = h.wait_for_spare()
    with disk.suffering("stall"):
        spare.wait_for_state("live")
        wait_for_row(h.mirrors[0], commit(h))
        named = within(20, lambda: "disk has not answered" in hung.status()["reason"])
        promise(named and hung.status()["state"] == "stale", str(brief(hung)))
    assert h.wait_for_spare() == (spare, hung)
