"""Keys change while the log flows, a revoked key is refused, and auditors get their evidence."""

import hashlib
import json
import statistics
import time
import tomllib

from kits.keys import Keeper
from story import (
    PROMISED,
    assert_mirrored,
    commit,
    free_slot_as_hinted,
    let_run,
    newest_row,
    under_load,
    wait_until_sent,
)

from lab import toml
from lab.tap import BEACON, Tap, kind


def start_thief(keeper, keys):
    """Starts the sender with these keys, so that its log goes on exactly where the mirrors are."""
    file = keeper.site.home / "stolen.key"
    checksum = hashlib.sha256(("h1" + "".join(keys.values())).encode()).hexdigest()[:8]
    heading = {"format": 1, "historian": "h1", "role": "sender", "checksum": checksum}
    file.write_text(toml.dumps(heading | {f"plant.1.{name}": key for name, key in keys.items()}))
    file.chmod(0o600)
    keeper.site.hand_over(file)
    sender = keeper.h.sender
    sender.stop()
    for name in "keys", "keys.twin":  # Or it would refuse to go back.
        (sender.data_dir / name).unlink()
    sender.configure({"key_file": str(file)})
    sender.start()


def report_lag(record, mirrors, steps):
    """Prints the lag in each step, and returns the worst p99."""
    worst = 0
    for (name, start), (_, end) in zip(steps, steps[1:]):
        lags = [lag for mirror in mirrors for lag in record.between(start, end).lags(mirror.name)]
        p99 = statistics.quantiles(lags, n=100, method="inclusive")[-1]
        worst = max(worst, p99)
        print(f"LAG {name}: p50 {statistics.median(lags):.3f} s, p99 {p99:.3f} s, max {max(lags):.3f} s")
    return worst


def test_keys_are_rotated_under_load_with_no_gap_and_the_old_ones_are_then_refused(start_lab, size):
    h = start_lab(**size({"receivers": 2}, {"mirrors": 3, "buffers_mb": None})).historian
    keeper, receiver, mirror = Keeper(h), h.receivers[0], h.mirrors[0]
    (old,), (old_channel,) = keeper.ids("plant"), keeper.ids("channel")
    stolen = tomllib.loads(h.key_file("sender").read_text())["plant"]["1"]
    pids, steps = [node.pid for node in keeper.nodes], []
    with under_load(h, wal_mb_s=size(2, 50)) as load:

        def step(name):
            let_run(load, size(1, 20))
            steps.append((name, time.monotonic()))

        step("before")
        step("enrol")
        new = keeper.rotate()
        keeper.enrol()
        keeper.wait_for(new, "accepted")
        step("activate")
        keeper.activate(new)
        step("revoke")
        assert [r.status()["drops"]["other_key"] for r in h.receivers] == [0] * len(h.receivers)
        keeper.revoke(old)
        step("channel")
        keeper.run("keys", "rotate", h.key_file("receiver"))
        keeper.wait_for(keeper.ids("channel")[-1], "accepted")
        keeper.revoke(old_channel)
        step("end")
    assert [node.pid for node in keeper.nodes] == pids
    assert [r.status()["drops"]["bad_frame"] for r in h.receivers] == [0] * len(h.receivers)
    assert not any("not signed" in m.log() or "state is halted" in m.log() for m in h.mirrors)
    if size(False, True):
        assert report_lag(load.record, h.mirrors, steps) < PROMISED
    keeper.assert_no_secret_shows()

    # The base copy and the first WAL are the old key's, and still build a mirror.
    for each in h.mirrors:
        each.stop()
    mirror.wipe()
    for each in h.mirrors:
        each.start()
    assert_mirrored(h)

    # The thief has first the old keys, and then the new link key as well.
    current = tomllib.loads(h.key_file("sender").read_text())["plant"]["2"]
    for keys, cause in ((stolen, "other_key"), (stolen | {"link_key": current["link_key"]}, "bad_frame")):
        enough = receiver.status()["drops"][cause] + 30
        start_thief(keeper, keys)
        row = commit(h, kilobytes=100)
        wait_until_sent(h)
        receiver.wait_until(lambda status: status["drops"][cause] > enough, "refuse the thief")
        mirror.wait_for_state("stale")
        assert newest_row(mirror) < row
    start = h.primary.lsn()
    commit(h)
    wanted = ["--from", start, "--to", h.primary.lsn(), "--wal-dir", h.primary.home / "data/pg_wal"]
    h.sender.run("export", *wanted, "--out", "thief.pgdiode")
    refusal = receiver.run("import", "thief.pgdiode", check=False)
    assert refusal.returncode == 1 and "not signed by historian" in refusal.stderr
    assert [(r["reason"], r["key"]) for r in keeper.verify("thief.pgdiode")["refused"]] == [("revoked", old)]
    assert not any(refused["kept"] for refused in keeper.verify(receiver.home / "data")["refused"])


def test_steps_out_of_order_cost_time_and_old_frames_are_repaired_after_the_revocation(start_lab):
    h = start_lab(receivers=1).historian
    keeper, (receiver,), (mirror,) = Keeper(h), h.receivers, h.mirrors
    (old,) = keeper.ids("plant")
    assert_mirrored(h)
    refusal = keeper.try_to_revoke(old)
    assert refusal.returncode == 1 and "keys activate" in refusal.stderr

    mirror.stop()  # For the whole of the change.
    with Tap.replacing(h.proxy) as tap:
        tap.passes = lambda packet: kind(packet) == BEACON
        commit(h, kilobytes=100)
        wait_until_sent(h)
        new = keeper.rotate()
        keeper.activate(new)
        receiver.wait_until(lambda status: "pgdiode enrol" in status["reason"], "ask for the enrolment")
        keeper.enrol()
        keeper.revoke(old)
        tap.passes = lambda packet: True
        mirror.start()
        assert_mirrored(h)
    assert f"plant key {old} is revoked" in mirror.run("logbook").stdout

    h.sender.stop()
    report = keeper.verify(h.sender.home / "data")
    assert report["proven"] and [key["id"] for key in report["keys"]] == [old, new]
    assert [copy["complete"] for copy in report["base_copies"]] == [True]


def test_a_stolen_key_is_shut_out_at_once_and_the_log_goes_on_from_a_new_sender(start_lab):
    h = start_lab(receivers=1).historian
    keeper, (mirror,) = Keeper(h), h.mirrors
    (old,) = keeper.ids("plant")
    assert_mirrored(h)
    keeper.revoke(old, "--now")
    row = commit(h)
    wait_until_sent(h)
    mirror.wait_for_state("stale")
    assert newest_row(mirror) < row

    # The real sender went on signing with it, until someone got to the plant.
    new = keeper.rotate()
    keeper.enrol()
    keeper.activate(new)
    keeper.revoke(old, "--again")
    assert_mirrored(h)

    # Then the whole machine goes, with the only copy of its keys.
    h.sender.stop()
    keeper.revoke(new, "--now")
    h.sender.wipe()
    keeper.run("keygen", "--historian", "h1", "--out", "replacement")
    keeper.enrol(keeper.site.home / "replacement")
    h.sender.configure({"key_file": str(keeper.site.home / "replacement/h1.sender.key")})
    h.sender.start()
    free_slot_as_hinted(h.primary, h.sender)
    assert_mirrored(h)
    assert mirror.log().count("built a database") == 1


def test_the_plant_is_told_what_leaves_it(create_lab):
    h = create_lab(receivers=1).historian
    h.primary.sql("CREATE DATABASE payroll")
    h.primary.sql("""CREATE ROLE "line\nbreak" PASSWORD 'hunter2'""")
    stray = h.primary.data_dir / "server.key"
    stray.write_text("hunter2")
    h.sender.site.hand_over(stray)
    pgdata = ["--pgdata", h.primary.home / "data"]
    report = json.loads(h.sender.run("disclose", *pgdata, "--json").stdout)
    assert "payroll" in [database["name"] for database in report["databases"]]
    assert {"server.key", "pg_hba.conf", "pg_wal/"} <= {group["path"] for group in report["files"]["stay"]}
    assert {"PG_VERSION", "global/"} <= {group["path"] for group in report["files"]["cross"]}
    text = h.sender.run("disclose", *pgdata).stdout
    assert r'"line\nbreak"' in text and "password hash" in text and "hunter2" not in text
