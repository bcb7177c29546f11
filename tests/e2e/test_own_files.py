"""A mirror's PostgreSQL files are harmed. It finds out, gives no wrong answer, and mends itself."""

import os
import re
import shutil
import subprocess

import psycopg
import pytest
from files_tools import (
    DAMAGE,
    PAGE,
    as_superuser,
    ask,
    builds,
    commit_unhinted,
    file_of,
    fill,
    flip,
    keeping,
    kill,
    mending,
    overwrite,
    pgdata,
    repairs,
    settle,
    wait_for_right_answer,
)
from story import assert_mirrored, commit, during, let_run, under_load, wait_for_copy, wait_for_row, write

from lab import wait_for
from lab.disk import Snapshot

pytestmark = pytest.mark.real_disk


@pytest.fixture
def plant(start_lab):
    """Starts a lab whose plant has no checksums, and returns its historian."""

    def start(**options):
        h = start_lab(fill, **{"receivers": 1, "checksums": False, **options}).historian
        wait_for_copy(h)
        return h

    return start


def halve_a_value(path):
    flip(path, path.read_bytes().index(bytes.fromhex("4a9340"), PAGE) + 1, 0x10)


def swap(one, other):
    one.rename(one.with_suffix(".swap"))
    other.rename(one)
    one.with_suffix(".swap").rename(other)


# Each takes the file of a relation by name, the data directory, and the xid of the newest commit.
HARMS = {
    "table_bit": lambda file, root, xid: halve_a_value(file("samples")),
    "index_bit": lambda file, root, xid: flip(file("samples_pkey"), 2 * PAGE - 24, 0x40),
    "truncated": lambda file, root, xid: os.truncate(file("samples"), 270 * PAGE),
    "emptied": lambda file, root, xid: os.truncate(file("twin"), 0),
    "deleted": lambda file, root, xid: file("twin").unlink(),
    "swapped": lambda file, root, xid: swap(file("twin"), file("locked")),
    "zeroed_page": lambda file, root, xid: overwrite(file("samples"), 7 * PAGE, bytes(PAGE)),
    "commit_bit": lambda file, root, xid: flip(root / "pg_xact/0000", xid // 4, 1 << xid % 4 * 2),
    "multixact_bit": lambda file, root, xid: flip(root / "pg_multixact/members/0000", 2, 4),
    "control_file": lambda file, root, xid: flip(root / "global/pg_control", 41),
    "manifest": lambda file, root, xid: (
        [path.unlink() for path in root.glob("pgdiode.[ps]*")],
        os.truncate(file("twin"), 0),
    ),
}


@pytest.mark.parametrize("harm", HARMS)
def test_damage_done_while_it_was_down_is_found_before_it_opens(plant, harm, size):
    h = plant()
    (mirror,) = h.mirrors
    for end in size([kill], [kill, type(mirror).stop]):
        xid = commit_unhinted(h)
        settle(h)
        end(mirror)
        with mending(mirror, ask(h.primary)):
            HARMS[harm](lambda relation: file_of(h, mirror, relation), pgdata(mirror), xid)


@pytest.mark.parametrize("stale", ["table", "map", "commits", "directory"])
def test_a_file_from_an_earlier_time_is_found(plant, stale):
    h = plant()
    (mirror,) = h.mirrors
    settle(h)
    table = file_of(h, mirror, "samples")
    path = {
        "table": table,
        "map": table.with_name(f"{table.name}_vm"),
        "commits": pgdata(mirror) / "pg_xact/0000",
        "directory": table.parent,
    }[stale]
    earlier = mirror.directory / "earlier"
    subprocess.run(["cp", "-a", path, earlier], check=True)
    h.primary.sql("DELETE FROM samples WHERE id BETWEEN 1000 AND 1500")  # No file's size changes.
    settle(h)
    kill(mirror)
    with (keeping if stale == "map" else mending)(mirror, ask(h.primary)):  # A map's bits are just cleared.
        path.rename(mirror.directory / "replaced") if path.is_file() else shutil.rmtree(path)
        earlier.rename(path)


def test_a_backup_that_was_taken_while_it_ran_is_not_served(plant):
    h = plant()
    (mirror,) = h.mirrors
    settle(h)
    backup = mirror.directory / "backup"
    base = (pgdata(mirror) / "base").relative_to(mirror.data_dir)
    subprocess.run(["cp", "-a", mirror.data_dir / base, mirror.directory / "base"], check=True)
    h.primary.sql("INSERT INTO twin SELECT generate_series(1, 4000)")
    settle(h)
    with mirror.frozen():
        subprocess.run(["cp", "-a", mirror.data_dir, backup], check=True)
    shutil.rmtree(backup / base)
    (mirror.directory / "base").rename(backup / base)
    mirror.stop()
    with mending(mirror, ask(h.primary)):
        mirror.wipe()
        backup.rename(mirror.data_dir)


def checked_files(mirror):
    """How many each start has checked, and of how many."""
    return [
        tuple(map(int, pair)) for pair in re.findall(r"checked (\d+) of the standby's (\d+)", mirror.log())
    ]


def test_a_restart_or_a_crash_under_load_costs_no_rebuild_and_little_reading(plant):
    h = plant(primary_settings={"max_wal_size": "32MB", "min_wal_size": "32MB"})
    (mirror,) = h.mirrors
    with under_load(h) as load:
        for end in (mirror.kill, mirror.stop, mirror.reboot, mirror.kill, mirror.kill_alone):
            let_run(load, 2)
            as_superuser(h, mirror, "CHECKPOINT")
            with keeping(mirror, ask(h.primary)):
                end()
    assert mirror.value("SHOW data_checksums") == "on"
    assert all(some < every / 4 for some, every in checked_files(mirror))


def test_a_faithful_copy_opens_after_a_check(plant):
    h = plant()
    (mirror,) = h.mirrors
    with under_load(h):
        running = Snapshot(mirror)
        settle(h)
    mirror.stop()
    with keeping(mirror, ask(h.primary)):
        running.restore()
    mirror.stop()
    with keeping(mirror, ask(h.primary)):
        subprocess.run(["cp", "-r", mirror.data_dir, mirror.directory / "moved"], check=True)
        mirror.wipe()
        (mirror.directory / "moved").rename(mirror.data_dir)
    assert [some == every for some, every in checked_files(mirror)] == [True, True]
    assert_mirrored(h)


def test_a_readers_checksum_error_ends_all_sessions_and_a_sibling_mends_it(plant):
    h = plant(mirrors=2, buffers_mb=16, spool_mb=64)
    mirror = h.mirrors[0]
    for _ in range(8):  # Until no receiver has the base copy.
        write(h, 12)
        h.sync()
    # A page that replay wrote lately, in a file that it is still writing: only a reader can find that.
    h.primary.sql("CREATE TABLE fresh WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 900000) n")
    h.sync()
    with mirror.connect() as bystander:
        flip(file_of(h, mirror, "fresh"), 2 * PAGE - 8)
        with pytest.raises(psycopg.Error):
            mirror.sql("SELECT sum(n) FROM fresh")
        mirror.wait_until(lambda status: status["cause"] == "damage" or repairs(mirror), "find it")
        wait_for(lambda: repairs(mirror), "a sibling's page", timeout=120)
        with pytest.raises(psycopg.OperationalError):
            bystander.execute("SELECT 1")
    assert_mirrored(h)
    assert repairs(mirror) == [1] and builds(mirror) == 1


def test_a_reader_cannot_take_a_mirror_down_by_claiming_damage(plant):
    h = plant()
    (mirror,) = h.mirrors
    path = h.primary.value("SELECT pg_relation_filepath('samples')")
    with mirror.connect() as session:
        session.execute(f"DO $$BEGIN RAISE WARNING 'invalid page in block 1 of relation {path}'; END$$")
        for _ in during(1):
            session.execute("SELECT 1")
    assert "invalid page in block 1" in mirror.log() and DAMAGE not in mirror.log()


@pytest.mark.parametrize("harm", ["truncated", "zeroed_page", "commit_bit"])
def test_damage_under_a_running_mirror_is_found(plant, harm):
    h = plant()
    (mirror,) = h.mirrors
    for _ in range(2):  # The second puts the first beyond any doubt.
        xid = commit_unhinted(h)
        settle(h)
    HARMS[harm](lambda relation: file_of(h, mirror, relation), pgdata(mirror), xid)
    wait_for(lambda: DAMAGE in mirror.log(), "the damage to be found", timeout=120)
    wait_for_right_answer(mirror, ask(h.primary))
    assert builds(mirror) == 2


def keep_busy(historian):
    """A large file that replay writes is left to the scrub."""
    historian.primary.sql("UPDATE samples SET value = value WHERE id = 100000")
    historian.sync()


def test_the_scrub_finds_what_nothing_else_shows_and_says_when_it_last_ended(plant):
    h = plant(config={"mirror": {"postgres.scrub_hours": 0.003}})
    (mirror,) = h.mirrors
    settle(h)
    keep_busy(h)
    first = mirror.status()["files"]["scrubbed_at"]
    status = mirror.wait_until(lambda status: status["files"]["scrubbed_at"] != first, "end a scrub")
    assert status["files"]["checked"] and status["files"]["scrubbed_seconds_ago"] < 60
    overwrite(file_of(h, mirror, "samples"), 7 * PAGE, bytes(PAGE))
    wait_for(lambda: "holds only zeros at page 7" in mirror.log(), "the scrub to find it")
    wait_for_right_answer(mirror, ask(h.primary))


def test_damage_that_a_mirror_has_not_found_does_not_spread_to_its_sibling(plant):
    h = plant(mirrors=2, spool_mb=64)
    source, empty = h.mirrors
    for _ in range(8):  # Until no receiver has the base copy.
        write(h, 12)
        h.sync()
    settle(h)
    keep_busy(h)
    empty.stop()
    empty.wipe()
    overwrite(file_of(h, source, "samples"), 7 * PAGE, bytes(PAGE))
    empty.start()
    right = ask(h.primary)

    def both_know():
        assert ask(empty) in (None, right)
        return DAMAGE in source.log()

    wait_for(both_know, "the source to find its damage", timeout=120)
    assert not source.answers()
    h.receivers[0].stop()
    h.receivers[0].configure({"spool.quota_mb": 1024})
    h.receivers[0].start()
    h.sender.run("resend", "--copy")
    for mirror in h.mirrors:
        wait_for_right_answer(mirror, right)


def test_a_page_that_is_rotten_on_the_plant_is_reported_and_causes_no_rebuild(start_lab):
    def rot(h):
        fill(h)
        path = h.primary.data_dir / h.primary.value("SELECT pg_relation_filepath('twin')")
        h.primary.stop()
        half_lost = path.read_bytes()[: PAGE // 2] + bytes(PAGE // 2)
        overwrite(path, 0, half_lost)
        h.primary.start()
        h.primary.wait_until_ready()

    h = start_lab(rot, receivers=1).historian
    (mirror,) = h.mirrors
    for restart in (True, False):
        mirror.wait_until(
            lambda status: "the plant's own disk has bad pages" in str(status["warnings"]), "warn"
        )
        for _ in during(1):
            with pytest.raises(psycopg.errors.DataCorrupted):
                mirror.sql("SELECT sum(n) FROM twin")
        if restart:
            mirror.stop()
            file_of(h, mirror, "twin").touch()
            mirror.start()
            wait_for_row(mirror, commit(h))
    assert builds(mirror) == 1 and DAMAGE not in mirror.log()
    assert "the plant's own disk has bad pages" in mirror.log()
