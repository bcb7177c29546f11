"""Everyday changes on the primary, which the mirror simply follows."""

import time

import psycopg
import pytest
from plant_tools import (
    PATIENCE,
    Reader,
    Writer,
    assert_mirrored,
    copy_run,
    rebuild,
    wait_for_answer,
    write_wal,
)

from lab import compare, wait_for

pytestmark = pytest.mark.three_versions


@pytest.mark.parametrize("megabytes", [1, 16, 64])
def test_segments_of_any_size_are_filled_and_switched(start_lab, megabytes):
    h = start_lab(initdb_args=[f"--wal-segsize={megabytes}"]).historian
    mirror, first_copy = h.mirrors[0], copy_run(h)
    with Writer(h) as writer, Reader(mirror) as reader:
        write_wal(h.primary, 3)
        for node in (h.sender, mirror):
            h.primary.sql("SELECT pg_switch_wal()")
            node.kill()
            node.start()
            writer.goes_on()

    # With nothing after the switch, the log ends on a segment's first byte.
    h.primary.sql("SELECT pg_switch_wal()")
    h.sync(PATIENCE)
    h.sender.stop()
    h.primary.sql("SELECT pg_logical_emit_message(true, 'test', ''); COMMIT; SELECT pg_switch_wal()")
    h.sender.start()
    assert_mirrored(h)
    assert mirror.value("SHOW wal_segment_size") == f"{megabytes}MB"
    assert "halted" not in reader.states and copy_run(h) == first_copy
    rebuild(mirror)
    assert_mirrored(h)


def test_databases_come_and_go(start_lab):
    h = start_lab().historian
    mirror = h.mirrors[0]
    with Writer(h), Reader(mirror) as reader:
        h.primary.sql("CREATE DATABASE north")
        with h.primary.connect(dbname="north") as north:
            north.execute("CREATE TABLE t AS SELECT generate_series(1, 1000)")
        h.primary.sql('CREATE DATABASE "it\'s south" TEMPLATE north')
        wait_for_answer(mirror, "SELECT count(*) FROM t", 1000, dbname="it's south")

        with mirror.connect(dbname="north") as session:
            h.primary.sql("DROP DATABASE north")
            h.sync(PATIENCE)
            with pytest.raises(psycopg.OperationalError):
                session.execute("SELECT 1")
    assert_mirrored(h)
    assert "halted" not in reader.states
    rebuild(mirror)
    wait_for_answer(mirror, "SELECT count(*) FROM t", 1000, dbname="it's south")


def assert_tablespaces_are_inside(mirror, count):
    spaces = list(mirror.data_dir.glob("*/pgdata/pg_tblspc/*"))
    assert len(spaces) == count
    for space in spaces:
        assert not space.is_symlink() and any(path.is_file() for path in space.rglob("*"))


def test_tablespaces_stay_inside_the_mirror(add_tablespace, start_lab):
    h = start_lab(lambda h: add_tablespace(h, "early"), mirrors=2).historian
    with Writer(h):
        add_tablespace(h, "late")
        add_tablespace(h, "dropped")
        h.primary.sql("ALTER TABLE ticks SET TABLESPACE late")
        h.primary.sql("DROP TABLE dropped")
        h.primary.sql("DROP TABLESPACE dropped")
    assert_mirrored(h)
    assert_tablespaces_are_inside(h.mirrors[0], 2)

    # A receiver that has lost its disk has no base copy yet, which leaves only the sibling to build from.
    second = h.mirrors[1]
    second.stop()
    second.wipe()
    h.proxy.cut()
    rebuild(h.receivers[0])
    second.start()
    wait_for(lambda: "built a database from sibling" in second.log(), "a copy of the sibling", PATIENCE)
    h.proxy.mend()
    with Writer(h):
        add_tablespace(h, "last")
    assert_mirrored(h)
    for mirror in h.mirrors:
        assert_tablespaces_are_inside(mirror, 3)


LIMITS = {
    "max_connections": 600,
    "max_worker_processes": 40,
    "max_wal_senders": 40,
    "max_prepared_transactions": 40,
    "max_locks_per_transaction": 300,
}


def test_the_mirror_adopts_each_raised_limit(start_lab):
    h = start_lab().historian
    mirror = h.mirrors[0]
    with Writer(h) as writer, Reader(mirror):
        for name, value in LIMITS.items():
            assert int(mirror.value(f"SHOW {name}")) < value
            h.primary.configure({name: value})
            h.primary.restart()
            writer.goes_on()
            wait_for_answer(mirror, f"SELECT current_setting('{name}')::int >= {value}", True)
            h.sync(PATIENCE)
    assert_mirrored(h)
    rebuild(mirror)  # From the copy with the old limits, through all five changes.
    assert_mirrored(h)


@pytest.mark.promise(1)
def test_every_kind_of_write_is_mirrored(start_lab):
    settings = {"wal_compression": "on", "max_prepared_transactions": 2, "wal_level": "logical"}
    h = start_lab(compare.install_amcheck, primary_settings=settings).historian
    mirror = h.mirrors[0]
    with Writer(h), Reader(mirror):
        for statement in (
            "CREATE TABLE parts (n int, note text) PARTITION BY RANGE (n)",
            "CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (50000)",
            "CREATE TABLE high PARTITION OF parts DEFAULT",
            "INSERT INTO parts SELECT n, md5(n::text) FROM generate_series(1, 100000) n",
            "CHECKPOINT",
            "CREATE INDEX ON parts (note)",
            "CREATE INDEX CONCURRENTLY ON ticks USING brin (id)",
            "UPDATE parts SET note = repeat(note, 50) WHERE n % 1000 = 0",
            "DELETE FROM parts WHERE n % 3 = 0",
            "VACUUM (FREEZE, ANALYZE)",
            "VACUUM FULL high",
            "VACUUM FULL pg_class",
            "VACUUM FULL pg_authid",
            "TRUNCATE low",
            "ALTER TABLE parts ADD COLUMN more float8 DEFAULT random()",
            "BEGIN; INSERT INTO parts VALUES (1); PREPARE TRANSACTION 'kept'",
            "BEGIN; INSERT INTO parts VALUES (2); PREPARE TRANSACTION 'undone'",
            "COMMIT PREPARED 'kept'",
            "ROLLBACK PREPARED 'undone'",
            "CREATE UNLOGGED TABLE scratch AS SELECT 1",
        ):
            h.primary.sql(statement)
    assert_mirrored(h)
    assert compare.corruption(mirror) == []
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="unlogged"):
        mirror.sql("SELECT * FROM scratch")


@pytest.mark.timed
def test_an_idle_plant_is_current_and_its_last_commit_is_not_left_behind(start_lab):
    h = start_lab().historian
    mirror = h.mirrors[0]
    mirror.wait_for_state("live")
    with h.primary.connect() as plant, mirror.connect() as session:
        # A walsender can miss the wake-up for the second of two commits.
        for pairs in range(1, 21):
            plant.execute("INSERT INTO ticks DEFAULT VALUES")
            plant.execute("INSERT INTO ticks DEFAULT VALUES")
            committed = time.monotonic()
            count = "SELECT count(*) FROM ticks"
            wait_for(lambda: session.execute(count).fetchone()[0] == 2 * pairs, "the commits to show")
            assert time.monotonic() - committed < 3
    since = h.primary.value("SELECT clock_timestamp()")
    wait_for_answer(mirror, f"SELECT pg_last_xact_replay_timestamp() > '{since}'", True)
