"""Whatever the plant does while it is copied, a sound mirror never calls itself damaged."""

import contextlib
import os
import struct
import subprocess

import psutil
import pytest
from copy_tools import add_ballast
from files_tools import (
    DAMAGE,
    PAGE,
    ask,
    builds,
    file_of,
    fill,
    kill,
    make_visible,
    overwrite,
    pgdata,
    recheck,
    repairs,
    settle,
    wait_for_right_answer,
)
from kits.page_reads import map_of, on_the_stopped_plant
from plant_tools import PATIENCE, Background, assert_mirrored, wait_for_answer, write_wal
from relay import Relay
from story import position

from lab import Load, wait_for

SLOW_COPY = {"sender": {"copy.max_mb_per_s": 8}}
SEGMENT = 1 << 30

either_plant = pytest.mark.parametrize("checksums", [False, True], ids=["bare", "checksums"])


@contextlib.contextmanager
def before_the_copy_reaches_base(lab, add_tablespace):
    h = lab.historian
    add_tablespace(h, "first")
    add_ballast(h, "first", 64)
    lab.start()
    h.sender.wait_until(lambda status: status["plant"]["base_copy"]["bytes"], "begin its copy")
    yield
    h.primary.sql("DROP SCHEMA ballast CASCADE")


def wait_until_open(mirror):
    def is_open(status):
        assert DAMAGE not in mirror.log()
        return status["open"]

    mirror.wait_until(is_open, "open", 600)


def assert_sound(h):
    """All its files pass a check after the next restartpoint, and it was built only once."""
    (mirror,) = h.mirrors
    wait_until_open(mirror)
    settle(h)
    recheck(h, mirror, kill)
    assert_mirrored(h)
    assert builds(mirror) == 1


@contextlib.contextmanager
def halfway_through_replay(lab, add_tablespace):
    """In the block, the mirror has replayed a checkpoint, and has files from later than its next."""
    h = lab.historian
    (mirror,) = h.mirrors
    fill(h)
    receivers = mirror.config()["channel.receivers"]
    with Relay(*receivers, rate=2e6) as relay:
        mirror.configure({"channel.receivers": [relay.address]})
        with before_the_copy_reaches_base(lab, add_tablespace):
            h.primary.sql("UPDATE samples SET value = 1 WHERE id = 1")
            h.primary.sql("INSERT INTO samples SELECT n, 1 FROM generate_series(100001, 101000) n")
            h.primary.sql("INSERT INTO late VALUES (1)")
            h.primary.sql("VACUUM twin")
            h.primary.sql("CHECKPOINT")
            checkpoint = position(h.primary.lsn())
            write_wal(h.primary, 24)
            h.primary.sql("VACUUM samples, late")
            h.primary.sql("DELETE FROM twin WHERE n = 1")
            h.primary.sql("CHECKPOINT")
        mirror.wait_until(
            lambda status: position(status.get("replayed_lsn") or "0/0") > checkpoint, "replay", PATIENCE
        )
        assert "consistent recovery state reached" not in mirror.log()
        yield
        relay.hurry()
        wait_for_right_answer(mirror, ask(h.primary))
        assert_mirrored(h)
        mirror.configure({"channel.receivers": receivers})


@either_plant
def test_files_that_are_ahead_of_replay_are_no_damage(create_lab, add_tablespace, checksums):
    lab = create_lab(checksums=checksums, config=SLOW_COPY)
    h = lab.historian
    (mirror,) = h.mirrors
    with halfway_through_replay(lab, add_tablespace):
        mirror.stop()  # It makes a restartpoint, as it does each minute of a longer replay.
        subprocess.run(["find", pgdata(mirror), "-type", "f", "-exec", "touch", "{}", "+"], check=True)
        started = mirror.log().count("redo starts at")
        mirror.start()
        wait_for(lambda: mirror.log().count("redo starts at") > started or DAMAGE in mirror.log(), "a start")
        assert DAMAGE not in mirror.log()
    assert_sound(h)


def test_damage_done_before_it_is_consistent_is_found_before_it_opens(create_lab, add_tablespace):
    lab = create_lab(config=SLOW_COPY)
    h = lab.historian
    (mirror,) = h.mirrors
    with halfway_through_replay(lab, add_tablespace):
        kill(mirror)
        overwrite(file_of(h, mirror, "samples"), 7 * PAGE, bytes(PAGE))
        mirror.start()
    assert "holds only zeros at page 7" in mirror.log()


class SmallTables(Background):
    pause = 1

    def __init__(self, primary):
        self.connect = primary.connect
        for n in range(10):
            primary.sql(f"CREATE TABLE small{n} (id serial PRIMARY KEY, value float8)")

    def step(self, connection):
        for n in range(10):
            connection.execute(f"INSERT INTO small{n} (value) SELECT random() FROM generate_series(1, 200)")
            connection.execute(f"UPDATE small{n} SET value = random() WHERE id = 1")


@either_plant
def test_a_copy_of_three_minutes_under_load_opens(create_lab, add_tablespace, checksums, size):
    if size(True, False):
        pytest.skip("it needs --full")
    lab = create_lab(checksums=checksums, spool_mb=8192, config={"sender": {"copy.max_mb_per_s": 1}})
    h = lab.historian
    fill(h)
    add_tablespace(h, "first")
    add_ballast(h, "first", 140)
    with SmallTables(h.primary), Load(h, [], wal_mb_s=30) as load:
        lab.start()
        h.sender.wait_until(lambda status: status["plant"]["base_copy"]["bytes"] > 140e6, "copy", 600)
        load.finish()
        h.primary.sql("DROP TABLE readings")  # Or copying that would take an hour.
        wait_until_open(h.mirrors[0])
    assert_sound(h)


@either_plant
def test_a_database_that_is_made_during_the_copy_is_no_damage(create_lab, add_tablespace, checksums):
    """Its pages are still in the plant's memory, so the copy has zeros. On 14, the copy is taken again."""
    lab = create_lab(checksums=checksums, config=SLOW_COPY, buffers_mb=256)
    h = lab.historian
    (mirror,) = h.mirrors
    fill(h)
    with before_the_copy_reaches_base(lab, add_tablespace):
        h.primary.sql("CREATE DATABASE fresh")
    wait_until_open(mirror)
    with h.primary.connect(dbname="fresh") as fresh:
        fresh.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) n")
        fresh.execute("CHECKPOINT")
        fresh.execute("VACUUM")  # This ships the maps of the catalogs that have changed.
    assert_sound(h)
    wait_for_answer(mirror, "SELECT count(*) FROM t", 1000, dbname="fresh")
    assert "restarting the standby" not in mirror.log()


def table_whose_second_file_is_read_first(primary):
    """Its first file is a hole but for one row, and its second has 32 MB. Returns its name and that file."""
    for n in range(100):  # The order of a directory's files is the file system's choice.
        table = f"big{n}"
        primary.sql(f"CREATE TABLE {table} (t text) WITH (fillfactor = 10, autovacuum_enabled = off)")
        first = primary.data_dir / primary.value("SELECT pg_relation_filepath(%s)", table)
        second = first.with_suffix(".1")
        second.touch()
        if n % 2:
            first.unlink()
            first.touch()
        primary.site.hand_over(first)
        primary.site.hand_over(second)
        names = os.listdir(first.parent)
        if names.index(second.name) < names.index(first.name):
            break
        primary.sql(f"DROP TABLE {table}")
    primary.sql(f"INSERT INTO {table} VALUES ('first')")
    on_the_stopped_plant(primary, lambda: os.truncate(first, SEGMENT))
    primary.sql(f"INSERT INTO {table} SELECT repeat('x', 500) FROM generate_series(1, 4096)")
    return table, second


@either_plant
@pytest.mark.parametrize("fate", ["dropped", "cut"])
def test_a_table_that_goes_between_the_readings_of_its_files_is_no_damage(create_lab, fate, checksums):
    lab = create_lab(checksums=checksums, config=SLOW_COPY)
    h = lab.historian
    fill(h)
    table, second = table_whose_second_file_is_read_first(h.primary)
    if fate == "cut":
        h.primary.sql(f"DELETE FROM {table} WHERE t <> 'first'")
        h.primary.sql(f"VACUUM (TRUNCATE off) {table}")

    def reader():
        for process, title in h.primary.titles().items():
            with contextlib.suppress(psutil.NoSuchProcess):
                if "sending backup" in title and any(
                    file.path.endswith(f"/{second.name}") for file in process.open_files()
                ):
                    return process

    lab.start()
    process = wait_for(reader, "the copy to read the second file", PATIENCE)
    process.suspend()
    try:
        if fate == "cut":
            h.primary.sql(f"VACUUM {table}")
        else:
            h.primary.sql(f"UPDATE {table} SET t = 'changed' WHERE ctid = '(131080,1)'")
            h.primary.sql(f"DROP TABLE {table}")
        h.primary.sql("CHECKPOINT")
    finally:
        process.resume()
    assert_sound(h)


def one_is_open(mirrors):
    """Twice round, since one may open and another close between two questions."""
    return any(mirror.answers() for mirror in [*mirrors, *mirrors])


@either_plant
def test_mirrors_take_turns_to_clear_a_wrong_bit_from_the_plant(start_lab, checksums, size):
    h = start_lab(fill, checksums=checksums, mirrors=size(2, 3)).historian
    path = map_of(h.primary.data_dir / h.primary.value("SELECT pg_relation_filepath('samples')"))
    h.primary.sql("CHECKPOINT")
    old = path.read_bytes()
    h.primary.sql("DELETE FROM samples WHERE id = 1")
    right = ask(h.primary)
    on_the_stopped_plant(h.primary, lambda: overwrite(path, 0, old))

    def all_are_right():
        assert one_is_open(h.mirrors)
        assert not any(DAMAGE in mirror.log() for mirror in h.mirrors)
        restarted = all(mirror.log().count("redo starts at") > shipped for mirror in h.mirrors)
        return restarted and all(ask(mirror) == right for mirror in h.mirrors)

    for shipped in range(1, size(1, 3) + 1):
        h.primary.sql("UPDATE samples SET value = value WHERE id = 100000")
        make_visible(h, "samples")  # This ships the map's page.
        h.primary.sql("UPDATE twin SET n = n WHERE n = 1")  # A vacuum does not flush its WAL.
        h.sync()
        assert all(ask(mirror) == right for mirror in h.mirrors)
        settle(h)
        wait_for(all_are_right, "every mirror to clear the bit", PATIENCE)
        for mirror in h.mirrors:
            assert builds(mirror) == 1 and mirror.log().count("restarting the standby") == shipped


def test_what_a_rebuild_brings_back_closes_one_mirror_once(start_lab, size):
    """Replay skips a record for a page whose LSN is ahead of the WAL, and the manifest does not know that."""

    def put_a_page_ahead(h):
        fill(h)
        path = h.primary.data_dir / h.primary.value("SELECT pg_relation_filepath('twin')")
        ahead = struct.pack("=II", 0, position(h.primary.lsn())[1] + (80 << 20))
        on_the_stopped_plant(h.primary, lambda: overwrite(path, 0, ahead))

    config = {"mirror": {"postgres.scrub_hours": 0.003}}
    h = start_lab(put_a_page_ahead, checksums=False, mirrors=size(2, 3), config=config).historian
    h.primary.sql("SELECT FROM twin WHERE n = 1 FOR KEY SHARE")  # It changes that page, and no answer.
    for _ in range(6):
        h.primary.sql("INSERT INTO late VALUES (1); SELECT pg_switch_wal()")

    def all_know():
        assert one_is_open(h.mirrors)
        return all("pgdiode's mistake" in mirror.log() and mirror.answers() for mirror in h.mirrors)

    settle(h)
    wait_for(all_know, "every mirror to see the mistake", PATIENCE)
    for mirror in h.mirrors:
        wait_for_right_answer(mirror, ask(h.primary))
    assert sum(builds(mirror) for mirror in h.mirrors) == len(h.mirrors) + 1


def test_the_same_damage_on_every_mirror_is_mended_on_each_in_turn(start_lab):
    h = start_lab(fill, mirrors=2, config={"mirror": {"postgres.scrub_hours": 0.003}}).historian
    settle(h)
    h.primary.sql("UPDATE samples SET value = value WHERE id = 100000")  # So replay may have written it.
    h.sync()
    for mirror in h.mirrors:
        overwrite(file_of(h, mirror, "samples"), 7 * PAGE, bytes(PAGE))

    def all_are_mended():
        assert one_is_open(h.mirrors)
        return all(builds(mirror) + len(repairs(mirror)) == 2 for mirror in h.mirrors)

    wait_for(all_are_mended, "every mirror to be mended", PATIENCE)
    for mirror in h.mirrors:
        wait_for_right_answer(mirror, ask(h.primary))
        assert "mistake" not in mirror.log()


def test_a_map_that_goes_stale_under_a_running_mirror_costs_a_restart_and_no_rebuild(start_lab):
    h = start_lab(fill).historian
    (mirror,) = h.mirrors
    path = map_of(file_of(h, mirror, "samples"))
    old = path.read_bytes()
    h.primary.sql("DELETE FROM samples WHERE id = 1")
    settle(h)
    overwrite(path, 0, old)
    wait_for(lambda: "which were made good" in mirror.log() or DAMAGE in mirror.log(), "a finding")
    wait_for_right_answer(mirror, ask(h.primary))
    assert builds(mirror) == 1 and DAMAGE not in mirror.log()
