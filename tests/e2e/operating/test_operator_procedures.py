"""What an operator does by the manual: carrying WAL across, listing siblings, and changing the plant."""

import re

import psutil
import pytest
from files_tools import PAGE, ask, file_of, fill, overwrite, settle
from kits.procedures import SMALL, carry, outlast_the_spool
from steps import lsn_number
from story import (
    commit,
    during,
    newest_row,
    wait_for_cause,
    wait_for_copy,
    wait_for_row,
    wait_until_sent,
    write,
)
from verdict import promise

from lab import plant, wait_for
from lab.disk import Snapshot


def require_the_plants_day(h):
    (mirror,) = h.mirrors
    day = "timestamptz '2026-12-31 20:00+00'::date::text"
    right = h.primary.value(f"SELECT {day}")
    wait_for_row(mirror, commit(h))
    mirror.wait_for_state("live")
    answers = {mirror.sql(f"SELECT current_setting('pgdiode.state'), {day}")[0] for _ in during(5)}
    promise({answer for state, answer in answers if state == "live"} == {right}, f"{answers} for {right}")


@pytest.mark.parametrize(
    "when",
    ["before", "within"],
)
def test_a_mirror_that_an_import_resumes_has_the_plants_settings(start_lab, when):
    h = start_lab(
        commit, config={"sender": {"spool.quota_mb": 32}}, primary_settings={"wal_keep_size": "1GB"}, **SMALL
    ).historian
    (mirror,) = h.mirrors
    mirror.wait_for_state("live")
    if when == "within":
        h.proxy.cut()
    plant.reload(h.primary, timezone="Asia/Tokyo")
    for _ in during(3):
        pass
    h.proxy.cut()
    assert carry(h, outlast_the_spool(h)).returncode == 0

    require_the_plants_day(h)


@pytest.mark.parametrize(
    "when",
    ["before", "within"],
)
def test_a_mirror_from_a_copy_with_a_slow_checkpoint_has_the_plants_settings(start_lab, when):
    h = start_lab(commit, **SMALL).historian
    (mirror,) = h.mirrors
    first = wait_for_copy(h)
    mirror.stop()
    mirror.wipe()
    sessions = "pg_stat_activity WHERE backend_type = 'checkpointer'"
    checkpointer = psutil.Process(h.primary.value(f"SELECT pid FROM {sessions}"))
    if when == "within":
        checkpointer.suspend()
        h.sender.run("resend", "--copy")
        waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'CheckpointStart'"
        wait_for(lambda: h.primary.value(waiting), "the copy to wait for its checkpoint")
    plant.reload(h.primary, timezone="Asia/Tokyo")
    for _ in during(3):
        pass
    write(h, 20)
    checkpointer.resume()
    if when == "before":
        h.sender.run("resend", "--copy")
    wait_for(lambda: wait_for_copy(h) != first, "another copy")
    mirror.start()
    require_the_plants_day(h)


@pytest.mark.parametrize("itself", [False, True])
def test_damage_is_mended_though_every_mirror_has_the_same_list_of_siblings(create_lab, itself):
    lab = create_lab(mirrors=2, config={"mirror": {"postgres.scrub_hours": 0.003}}, **SMALL)
    h = lab.historian
    fill(h)
    mirror = h.mirrors[0]
    if itself:
        for each in h.mirrors:
            each.configure({"channel.siblings": [one.config()["channel.listen"] for one in h.mirrors]})
        if "channel.siblings" in mirror.run("check", check=False).stderr:
            return  # To refuse such a file will do.
    lab.start()
    lab.wait_until_ready()
    settle(h)
    h.primary.sql("UPDATE samples SET value = value WHERE id = 100000")  # So replay may have written it.
    h.sync()
    right = ask(h.primary)
    overwrite(file_of(h, mirror, "samples"), 7 * PAGE, bytes(PAGE))

    for _ in during(45):  # Four times what a scrub may take.
        if (answer := ask(mirror)) == right:
            break
    status = mirror.status()
    promise(answer == right, f"{answer} for {right}, as {status['state']} with {status['warnings']}")


@pytest.mark.parametrize("megabytes", [16, 64])
def test_the_sender_outlives_a_change_of_the_segment_size(start_lab, megabytes):
    h = start_lab(lambda h: write(h, 4), primary_settings={"min_wal_size": "256MB"}, **SMALL).historian
    (mirror,) = h.mirrors
    mirror.wait_for_state("live")
    h.sender.stop()
    h.primary.stop()
    reset = [h.primary.bin_dir / "pg_resetwal", f"--wal-segsize={megabytes}", "-D", h.primary.home / "data"]
    h.sender.site.run(reset)
    plant.start(h.primary)
    row = commit(h)

    for _ in range(3):  # As its service would.
        h.sender.start()
        if all(h.sender.running for _ in during(5)):
            break
    promise(h.sender.running, f"after three starts: {h.sender.log_tail(2)}")
    mirror.wait_for_state("halted")
    assert newest_row(mirror) == row - 1
    mirror.run("reseed")
    wait_for_row(mirror, row)


@pytest.mark.parametrize("quota", [256, 64])
def test_an_import_that_succeeds_resumes_the_mirror(start_lab, quota):
    config = {"sender": {"spool.quota_mb": 32}, "receiver": {"spool.quota_mb": quota}}
    h = start_lab(commit, config=config, primary_settings={"wal_keep_size": "1GB"}, **SMALL).historian
    (mirror,) = h.mirrors
    mirror.wait_for_state("live")
    h.proxy.cut()
    missing = outlast_the_spool(h, 128)
    with mirror.frozen():  # One that runs may fetch fast enough, if it has less than 1.3 GB to replay.
        imported = carry(h, missing)
    while next_part := re.search(r"quota.*--from (\S+)", imported.stderr, re.DOTALL):
        end = lsn_number(next_part[1])
        mirror.wait_until(lambda status: lsn_number(status["received_lsn"]) >= end, "receive that part")
        with mirror.frozen():
            imported = h.receivers[0].run("import", "gap.pgdiode", "--from", next_part[1], check=False)
    assert imported.returncode == 0

    row = commit(h)
    resumed = any(newest_row(mirror) == row for _ in during(30))
    promise(resumed, f"{imported.stdout}{imported.stderr}and then {mirror.status()['reason']}")


@pytest.mark.parametrize("earlier_mb", [4, 100])
def test_a_receiver_exports_no_other_clusters_wal_for_a_gap(start_lab, earlier_mb):
    h = start_lab(commit, config={"sender": {"spool.quota_mb": 32}}, **SMALL).historian
    (mirror,), (receiver,) = h.mirrors, h.receivers
    wait_for_row(mirror, write(h, earlier_mb))
    h.sender.stop()
    h.primary.stop()
    h.primary.wipe()
    h.primary.create()  # As for an upgrade by dump and restore.
    h.sender.start()
    wait_for_cause(mirror, "halted", "fork")
    mirror.run("reseed")
    mirror.wait_for_state("live")
    h.proxy.cut()

    exported = receiver.run("export", *outlast_the_spool(h), "--out", "gap.pgdiode", check=False)
    promise(exported.returncode == 1, f"the receiver lacks that WAL: {exported.stdout}{exported.stderr}")


@pytest.mark.parametrize("source", ["spool", "files"])
def test_an_import_moves_the_mirror_while_the_fibre_is_cut(start_lab, source):
    h = start_lab(commit, **SMALL).historian
    (mirror,) = h.mirrors
    mirror.wait_for_state("live")
    h.proxy.cut()
    start = wait_for_cause(mirror, "stale", "silence")["received_lsn"]
    row = write(h, 8)
    missing = ["--from", start, "--to", h.primary.lsn()]
    wait_until_sent(h)
    if source == "files":
        imported = carry(h, missing)
    else:
        h.sender.run("export", *missing, "--out", "gap.pgdiode")
        imported = h.receivers[0].run("import", "gap.pgdiode")
    assert imported.returncode == 0

    moved = any(newest_row(mirror) == row for _ in during(20))
    promise(moved, f"{imported.stdout}and the mirror shows row {newest_row(mirror)} of {row}")


@pytest.mark.parametrize("gap", [False, True])
def test_a_mirror_that_passes_gaps_keeps_its_rows_at_a_later_fork(start_lab, gap):
    config = {
        "sender": {"spool.quota_mb": 32},
        "receiver": {"spool.quota_mb": 128},
        "mirror": {"at_a_gap": "reseed"},
    }
    h = start_lab(commit, config=config, primary_settings={"wal_keep_size": "1GB"}, **SMALL).historian
    (mirror,) = h.mirrors
    while h.receivers[0].status()["spool"]["copy_bytes"]:  # As in time it does, the first copy gives way.
        wait_for_row(mirror, write(h, 8))
    if gap:
        h.proxy.cut()
        assert carry(h, outlast_the_spool(h)).returncode == 0
    wait_for_row(mirror, commit(h))
    mirror.wait_for_state("live")
    h.primary.sql("TRUNCATE notes")  # So that the next copy is small.

    h.primary.stop()
    backup = Snapshot(h.primary)
    plant.start(h.primary)
    row = write(h, 4)
    wait_for_row(mirror, row)
    h.primary.stop()
    backup.restore()
    plant.start(h.primary)
    wait_for(lambda: "forked" in mirror.log(), "the mirror to see the fork")
    wait_for_copy(h)

    kept = all(newest_row(mirror) in (row, None) for _ in during(15))
    promise(kept, f"it shows row {newest_row(mirror)} for {row}, as {mirror.status()['state']}")
