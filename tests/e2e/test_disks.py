"""Disks rot, fill, stall and fail. That is reported and repaired, and damage is never served."""

import contextlib
import json
import time
from pathlib import Path

import pytest
from story import (
    assert_mirrored,
    commit,
    during,
    first,
    let_run,
    newest_row,
    refuse_slots_for_repair,
    under_load,
    wait_for_cause,
    wait_for_copy,
    wait_for_row,
    wait_until_given_up,
    wait_until_held,
    wait_until_sent,
    write,
)

from lab import wait_for
from lab.disk import BadDisk, flip_bits, tear, used_bytes

pytestmark = pytest.mark.real_disk

ROLES = ["sender", "receiver", "mirror"]
HARMS = [flip_bits, tear, Path.unlink]


def own_files(node):
    """All but PostgreSQL's."""
    return [path for path in node.data_dir.rglob("*") if path.is_file() and "pgdata" not in path.parts]


def harm_spool(node, harm):
    segments = list(node.data_dir.glob("**/spool/*.seg"))
    assert segments
    for segment in segments:
        harm(segment)


@pytest.mark.parametrize("harm", HARMS)
def test_a_running_receiver_reports_damage_and_has_it_repaired(start_lab, harm):
    h = start_lab(receivers=1).historian
    (receiver,), (mirror,) = h.receivers, h.mirrors
    mirror.stop()
    write(h, 20)
    wait_until_held(h, receiver)
    harm_spool(receiver, harm)
    mirror.start()
    assert_mirrored(h, timeout=180)
    assert receiver.status()["spool"]["damage"] > 0
    assert "is damaged" in receiver.log()


def send_into_a_cut(h, megabytes):
    h.proxy.cut()
    repaired = h.sender.status()["link"]["repair_bytes"]
    commit(h, kilobytes=1000 * megabytes)
    wait_until_sent(h)
    h.sender.wait_until(
        lambda status: status["link"]["repair_bytes"] > repaired + 2e6 * megabytes, "finish its waves"
    )


def rot_the_senders_spool_and_mend_the_cut(h, harm):
    harm_spool(h.sender, harm)
    h.sender.wait_until(lambda status: status["spool"]["damage"], "find the damage")
    assert "is damaged" in h.sender.log()
    # Repair that was encoded before the harm is a second copy, and its waves take 2 s to leave.
    for _ in during(6):
        assert newest_row(h.mirrors[0]) == 1
    h.proxy.mend()


@pytest.mark.parametrize("harm", HARMS)
def test_a_sender_whose_only_copy_of_some_wal_rots_says_so_and_the_mirror_halts(start_lab, harm):
    h = start_lab(commit, receivers=1, primary_settings={"wal_keep_size": "1GB"}).historian
    (receiver,), (mirror,) = h.receivers, h.mirrors
    refuse_slots_for_repair(h)
    h.sync()
    mirror.wait_for_state("live")
    start = mirror.status()["received_lsn"]
    send_into_a_cut(h, 20)
    # The sender would read a second copy from the plant, in its slot or not.
    h.primary.sql("SELECT pg_switch_wal()")
    commit(h)
    wait_until_given_up(h)
    wal = h.primary.home / "data/pg_wal"
    segment = wal / h.primary.value("SELECT pg_walfile_name(%s::pg_lsn + 1)", start)
    hidden = segment.rename(h.primary.home / "hidden")
    rot_the_senders_spool_and_mend_the_cut(h, harm)
    commit(h)
    wait_for_cause(mirror, "halted", "gap", timeout=180)
    assert newest_row(mirror) == 1
    assert receiver.status()["drops"]["bad_frame"] == 0

    hidden.rename(segment)
    h.sender.run("export", "--from", start, "--to", h.primary.lsn(), "--wal-dir", wal, "--out", "piece")
    receiver.run("import", "piece")
    assert_mirrored(h)


@pytest.mark.parametrize("harm", HARMS)
def test_a_sender_whose_spool_rots_reads_again_what_its_slot_still_keeps(start_lab, harm):
    h = start_lab(commit, receivers=1).historian
    h.primary.sql("SELECT pg_switch_wal()")  # The slot cannot pass the segment that is being written.
    h.sync()
    send_into_a_cut(h, 8)
    rot_the_senders_spool_and_mend_the_cut(h, harm)
    assert_mirrored(h)
    assert h.mirrors[0].log().count("built a database") == 1


@pytest.mark.parametrize("harm", HARMS)
@pytest.mark.parametrize("role", ROLES)
def test_a_node_crashes_under_load_and_finds_every_file_damaged(start_lab, role, harm):
    h = start_lab(receivers=2).historian
    node = first(h, role)
    wait_for_copy(h)
    with under_load(h):
        h.sync()
        node.kill()
        for path in own_files(node):
            harm(path)
        node.start()


@pytest.mark.parametrize("harm", HARMS)
def test_a_mirror_fetches_its_damaged_wal_again(start_lab, harm):
    h = start_lab(receivers=1).historian
    (mirror,) = h.mirrors
    with under_load(h):
        wait_for_row(mirror, write(h, 20))
        mirror.kill()
        harm_spool(mirror, harm)
        for segment in mirror.data_dir.glob("db-1/pgdata/pg_wal/0*"):
            with contextlib.suppress(FileNotFoundError):
                harm(segment)
        mirror.start()
    assert mirror.log().count("built a database") == 1


def test_a_rotten_table_page_is_never_served_and_is_cured_unasked(start_lab):
    h = start_lab(lambda h: h.primary.sql("CREATE TABLE t AS SELECT generate_series(1, 10000) n")).historian
    (mirror,) = h.mirrors
    mirror.stop()
    flip_bits(mirror.data_dir / "db-1/pgdata" / h.primary.value("SELECT pg_relation_filepath('t')"))
    mirror.start()
    wait_for_row(mirror, commit(h))
    assert mirror.value("SELECT sum(n) FROM t") == sum(range(10001))
    mirror.wait_until(lambda _: not (mirror.data_dir / "db-1").exists(), "replace its database", timeout=120)
    assert "fails its checksum" in mirror.log()
    assert_mirrored(h)


def with_bad_disk(lab, node):
    disk = BadDisk(node)
    lab.start()
    lab.wait_until_ready()
    return disk


@pytest.mark.parametrize("fault, words", [("full", "No space left"), ("failed_sync", "Input/output error")])
@pytest.mark.parametrize("role", ROLES)
def test_a_failing_disk_is_reported_and_the_node_recovers_with_it(create_lab, role, fault, words):
    lab = create_lab(receivers=1)
    h = lab.historian
    node = first(h, role)
    disk = with_bad_disk(lab, node)
    with under_load(h) as load:
        with disk.suffering(fault):
            # The plant has nobody to read the sender's status, so its trouble must show on the mirror.
            watched = h.mirrors[0] if role == "sender" else node
            watched.wait_until(lambda status: words in json.dumps(status), "report the disk")
            let_run(load, 4)
        assert words in node.log()
    node.wait_until(lambda status: words not in json.dumps(status), "stop reporting the disk")


@pytest.mark.parametrize("role", ["sender", "receiver"])
def test_a_disk_stays_full_however_much_the_node_gives_up(create_lab, role):
    lab = create_lab(receivers=1)
    h = lab.historian
    node = first(h, role)
    disk = with_bad_disk(lab, node)
    with under_load(h) as load:
        wait_for_row(h.mirrors[0], write(h, 40))
        with disk.suffering("full"):
            held = node.status()["spool"]["bytes"]
            node.wait_until(lambda status: status["spool"]["bytes"] < held - 10e6, "evict", timeout=120)
            let_run(load, 3)


@pytest.mark.parametrize("role", ROLES)
def test_a_node_that_starts_on_a_full_disk_goes_on_once_there_is_room(create_lab, role):
    lab = create_lab(receivers=1)
    h = lab.historian
    node = first(h, role)
    disk = with_bad_disk(lab, node)
    with under_load(h) as load, disk.suffering("full"):
        node.kill()
        node.start()
        node.wait_until(lambda status: "No space left" in json.dumps(status), "report the disk")
        let_run(load, 2)


def test_a_new_mirror_does_not_open_before_its_disk_says_that_it_has(create_lab):
    """After a crash it would take its database for an untried one, which it may replace unasked."""
    lab = create_lab(receivers=1)
    h = lab.historian
    (mirror,) = h.mirrors
    mirror.start()
    wait_for((mirror.data_dir / "notes").exists, "the mirror to note that it has never opened")
    in_the_way = mirror.data_dir / "notes.new"
    (in_the_way / "content").mkdir(parents=True)
    in_the_way.chmod(0o500)  # So that the mirror cannot remove it.
    lab.start()
    mirror.wait_until(lambda status: "notes.new" in status["trouble"], "report the file")
    wait_for_cause(mirror, "catching_up", "closed")
    for _ in during(2):
        assert not mirror.answers()
    in_the_way.chmod(0o700)
    in_the_way.rename(mirror.home / "aside")
    assert_mirrored(h)


def test_a_replaced_database_that_cannot_be_removed_does_not_keep_the_new_one_down(start_lab):
    h = start_lab(receivers=1).historian
    (mirror,) = h.mirrors
    in_the_way = mirror.data_dir / "db-1/in-the-way"
    (in_the_way / "content").mkdir(parents=True)
    in_the_way.chmod(0o500)  # So that the mirror cannot remove it.
    mirror.run("reseed")
    mirror.wait_until(lambda status: "db-1" in status["trouble"], "report the old database")
    mirror.stop()
    mirror.start()
    assert_mirrored(h)
    assert in_the_way.exists()
    in_the_way.chmod(0o700)


def test_a_disk_that_stalls_for_2_s_costs_a_receiver_no_packet(create_lab, size):
    lab = create_lab(receivers=1, spool_mb=size(1024, 4096), buffers_mb=size(64, 1024))
    h = lab.historian
    (receiver,) = h.receivers
    disk = with_bad_disk(lab, receiver)
    with under_load(h, wal_mb_s=size(5, 50)) as load:
        let_run(load, size(1, 20))
        for _ in range(size(1, 5)):
            with disk.suffering("stall"):
                time.sleep(2)
                print(load.progress(), receiver.status()["link"])
            let_run(load, size(1, 5))
    drops = receiver.status()["drops"]
    print(drops)
    assert drops["socket"] == 0


def test_quotas_hold_while_many_times_as_much_goes_through(start_lab, size):
    quota = 64 << 20
    h = start_lab(receivers=1, spool_mb=quota >> 20).historian
    (receiver,), (mirror,) = h.receivers, h.mirrors
    peaks = [0, 0]
    mirror_spool = mirror.data_dir / "db-1/spool"

    def used_by(node):
        """A count of files that come and go can include both the evicted and what has taken their place."""
        if (used := used_bytes(node.data_dir)) <= quota:
            return used
        with node.frozen():
            return used_bytes(node.data_dir)

    def measure_until(row):
        peaks[:] = [max(peak, used_by(node)) for peak, node in zip(peaks, (h.sender, receiver))]
        return newest_row(mirror) == row

    def mirror_keeps_no_more_than_it_needs():
        """A sibling's copy of it would need the WAL since its last restartpoint."""
        needed = mirror.value("SELECT pg_last_wal_receive_lsn() - redo_lsn FROM pg_control_checkpoint()")
        return used_bytes(mirror_spool) < int(needed) + quota

    for _ in range(size(60, 500)):
        row = write(h, 4)
        wait_for(lambda: measure_until(row), "the row to arrive", timeout=120)
        wait_for(mirror_keeps_no_more_than_it_needs, "the mirror to drop older WAL")
    print([peak >> 20 for peak in peaks])
    assert max(peaks) <= quota
    h.primary.sql("VACUUM")  # After the checkpoint, autovacuum would log every page once more.
    h.primary.sql("CHECKPOINT")
    wait_for(lambda: used_bytes(mirror_spool) < quota, "the mirror to let go", timeout=240)
    assert_mirrored(h)
