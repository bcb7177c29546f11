"""Fast replay changes no file, and needs no new pgdiode after an update of PostgreSQL."""

import os
import re
import resource
from pathlib import Path

import pytest
from kits.standbys import LOOKS_AHEAD, major, own_copy
from plant_tools import PATIENCE, wait_for_answer

from lab import wait_for
from lab.recorded_wal import OURS, STOCK, Recording, compare

pytestmark = pytest.mark.three_versions

# Every kind of index, and files that shrink, go, and come back, under pages that the library has guesses for.
WORKLOAD = """
CREATE TABLE t (id int PRIMARY KEY, tag int, words text[], spot point, note text)
CREATE INDEX ON t (tag, id); CREATE INDEX ON t (tag); CREATE INDEX ON t USING hash (id)
CREATE INDEX ON t USING gin (words); CREATE INDEX ON t USING gist (spot)
CREATE INDEX ON t USING spgist (spot); CREATE INDEX ON t USING brin (id)
INSERT INTO t SELECT n, n % 97, ARRAY[n % 13, n % 7], point(n % 101, n), n FROM generate_series(1, 15000) n
CHECKPOINT
UPDATE t SET note = (SELECT string_agg(md5(n::text), '') FROM generate_series(id, id + 400) n) WHERE id < 99
UPDATE t SET note = 'hot' WHERE id % 5 = 1
BEGIN; SELECT FROM t WHERE id < 500 FOR SHARE; SAVEPOINT s; UPDATE t SET tag = 0 WHERE id < 200; ROLLBACK
INSERT INTO t (id) SELECT generate_series(14000, 16000) ON CONFLICT (id) DO UPDATE SET tag = -1
DELETE FROM t WHERE id > 9000
VACUUM (FREEZE, ANALYZE) t
INSERT INTO t (id, tag) SELECT n, n % 5 FROM generate_series(20000, 26000) n
CREATE TABLE wide (key uuid PRIMARY KEY, filler text)
INSERT INTO wide SELECT gen_random_uuid(), repeat('x', 200) FROM generate_series(1, 40000)
SELECT pg_switch_wal()
CREATE TABLE runs (n int, word text GENERATED ALWAYS AS (repeat('x', n % 50)) STORED)
CREATE INDEX ON runs ((n % 300), n); CREATE INDEX ON runs (word, n); CREATE INDEX ON runs ((n % 3))
COPY runs (n) FROM PROGRAM 'seq 20000'
CREATE TABLE gone AS SELECT * FROM wide; TRUNCATE gone; INSERT INTO gone SELECT * FROM wide LIMIT 900
CREATE UNLOGGED TABLE scratch (id int PRIMARY KEY); DROP TABLE gone
CREATE DATABASE copied STRATEGY file_copy
DROP DATABASE copied
CREATE DATABASE logged
CLUSTER t USING t_pkey
VACUUM FULL pg_class
DELETE FROM wide WHERE key < '80000000-0000-0000-0000-000000000000'
VACUUM wide
"""


@pytest.fixture
def plant(create_lab):
    lab = create_lab(baseline=True, mirrors=0)
    if major(lab.historian.primary) < 15:
        pytest.skip("PostgreSQL 14 never has fast replay")
    return lab.historian.primary, Recording(lab.historian.primary, lab.options)


@pytest.mark.every_version
def test_its_files_equal_a_stock_standbys(plant):
    primary, recording = plant
    with primary.connect() as session:
        for statement in WORKLOAD.strip().splitlines():
            session.execute(statement)
    recording.finish()

    with recording.standby("stock", STOCK) as stock:
        recording.replay(stock)
        # With the fewer buffers, guesses go out of date all the time.
        for buffers in ("64MB", "1MB"):
            settings = {**OURS, "shared_buffers": buffers}
            with recording.standby(f"ours-{buffers}", settings, ours=True) as ours:
                recording.replay(ours)
                assert LOOKS_AHEAD in ours.log()
                files, unequal = compare(stock, ours)
                assert files > 1000 and unequal == []


@pytest.mark.every_version
def test_replay_stops_just_before_a_bad_record_in_a_run_of_inserts(plant):
    primary, recording = plant
    primary.sql("CREATE TABLE runs (n int PRIMARY KEY)")
    start = primary.lsn()
    primary.sql("COPY runs FROM PROGRAM 'seq 300'")
    end = primary.lsn()
    recording.finish()
    dump = [primary.bin_dir / "pg_waldump", "-p", primary.home / "data/pg_wal", "-s", start, "-e", end]
    inserts = re.findall(r"lsn: (\S+),.*INSERT_LEAF", primary.site.run(dump).stdout)
    places = [
        primary.sql("SELECT %s::pg_lsn::text, * FROM pg_walfile_name_offset(%s)", at, at)[0]
        for at in inserts[20:200]
    ]
    bad, segment, offset = next(place for place in places if 2000 < place[2] % 8192 < 6000)
    with (primary.data_dir / "pg_wal" / segment).open("r+b") as file:
        file.seek(offset + 54)  # The tuple's key.
        file.write(b"\xff\xff")

    with recording.standby("ours", OURS, ours=True) as ours:
        ours.start()
        complaint = f"incorrect resource manager data checksum in record at {bad}"
        wait_for(lambda: complaint in ours.log(), "the complaint")
        ours.dsn = f"{primary.dsn} port={ours.port}"
        ours.wait_until_ready()
        assert ours.value("SELECT pg_last_wal_replay_lsn()::text") == bad


def takes_the_disk(file, page):
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_inblock
    os.pread(file.fileno(), 1, page * 8192)
    return resource.getrusage(resource.RUSAGE_THREAD).ru_inblock > before


def drop_from_cache(path):
    """Returns whether reading it now takes the disk."""
    with path.open("rb", buffering=0) as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return takes_the_disk(file, 0)


@pytest.mark.real_disk
@pytest.mark.every_version
def test_it_prefetches_only_while_pages_come_from_the_disk(create_lab):
    lab = create_lab(baseline=True, mirrors=0, primary_settings={"full_page_writes": "off"})
    primary = lab.historian.primary
    if major(primary) < 15:
        pytest.skip("PostgreSQL 14 never has fast replay")
    primary.sql("CREATE TABLE cold AS SELECT n, repeat('x', 1500) FROM generate_series(1, 6000) n")
    primary.sql("CREATE TABLE runs (n int PRIMARY KEY)")
    file = primary.value("SELECT pg_relation_filepath('cold')")
    recording = Recording(primary, lab.options)
    primary.sql("DELETE FROM cold")
    primary.sql("COPY runs FROM PROGRAM 'seq 300000'")
    recording.finish()

    settings = {**OURS, "log_min_messages": "debug1"}
    with recording.standby("stock", STOCK) as stock:
        with recording.standby("ours", settings, ours=True) as ours:
            if not drop_from_cache(ours.data_dir / file):
                pytest.skip("the lab's files are in memory")
            recording.replay(stock)
            recording.replay(ours)
            assert re.findall(r"turns recovery_prefetch (\w+)", ours.log()) == ["on", "off"]
            assert compare(stock, ours)[1] == []


@pytest.mark.real_disk
def test_it_reads_ahead_of_a_run_of_pages(create_lab):
    lab = create_lab(baseline=True, mirrors=0, primary_settings={"full_page_writes": "off"})
    primary = lab.historian.primary
    if major(primary) < 15:
        pytest.skip("PostgreSQL 14 never has fast replay")
    primary.sql(
        """CREATE TABLE cold WITH (autovacuum_enabled = off) AS
        SELECT n, repeat('x', 200) FROM generate_series(1, 70000) n"""
    )
    file = primary.value("SELECT pg_relation_filepath('cold')")
    recording = Recording(primary, lab.options)
    # Scattered pages turn prefetching on. Read backwards, they start no read-ahead of the kernel's.
    pages = [*range(900, 100, -10), *range(1000, 1200)]
    primary.sql(";".join(f"DELETE FROM cold WHERE ctid BETWEEN '({n},0)' AND '({n},999)'" for n in pages))
    recording.finish()

    with recording.standby("ours", OURS, ours=True) as ours, (ours.data_dir / file).open("rb", 0) as cold:
        if not drop_from_cache(ours.data_dir / file):
            pytest.skip("the lab's files are in memory")
        recording.replay(ours)
        os.posix_fadvise(cold.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        assert [takes_the_disk(cold, page) for page in (505, 1300, 1900)] == [True, False, True]


@pytest.mark.real_disk
@pytest.mark.every_version
def test_a_vacuum_of_cold_pages_stays_in_a_ring_of_buffers(create_lab):
    lab = create_lab(baseline=True, mirrors=0, primary_settings={"full_page_writes": "off"})
    primary = lab.historian.primary
    if major(primary) < 15:
        pytest.skip("PostgreSQL 14 never has fast replay")
    ring, pages = 8192, 11000
    primary.sql("CREATE EXTENSION pg_buffercache")
    primary.sql(
        f"""CREATE TABLE cold WITH (autovacuum_enabled = off, fillfactor = 10) AS
        SELECT n, repeat('x', 300) FROM generate_series(1, {2 * pages}) n"""
    )
    primary.sql("DELETE FROM cold WHERE n % 6 = 0")
    file = primary.value("SELECT pg_relation_filepath('cold')")
    recording = Recording(primary, lab.options)
    primary.sql("VACUUM FREEZE cold")
    recording.finish()

    settings = {**OURS, "shared_buffers": "512MB"}
    with recording.standby("stock", STOCK) as stock, recording.standby("ours", settings, ours=True) as ours:
        if not drop_from_cache(ours.data_dir / file):
            pytest.skip("the lab's files are in memory")
        recording.replay(stock)
        recording.replay(ours)
        assert compare(stock, ours)[1] == []

    # A session changes files, so another standby counts the buffers.
    with recording.standby("asked", settings, ours=True) as asked:
        assert drop_from_cache(asked.data_dir / file)
        end = primary.lsn()
        asked.start()
        wait_for_answer(primary, f"SELECT pg_last_wal_replay_lsn() >= '{end}'", True, port=asked.port)
        held = "SELECT count(*) FROM pg_buffercache WHERE relfilenode = pg_relation_filenode('cold')"
        with primary.connect(port=asked.port) as session:
            assert ring <= session.execute(held).fetchone()[0] < pages - 1000


@pytest.mark.every_version
def test_a_mirror_has_it_in_another_build_of_the_same_major_version(start_lab, pg_bin, monkeypatch):
    def update(h):
        program = own_copy(h.mirrors[0], Path(pg_bin), monkeypatch) / "postgres"
        program.write_bytes(re.sub(b", compiled by ", b", Compiled by ", program.read_bytes()))

    h = start_lab(update).historian
    mirror = h.mirrors[0]
    h.primary.sql("INSERT INTO ticks (era) VALUES ('one')")
    wait_for_answer(mirror, "SELECT count(*) FROM ticks", 1)
    assert mirror.value("SELECT version()") != h.primary.value("SELECT version()")
    status = mirror.wait_for_state("live", timeout=PATIENCE)
    assert status["warnings"] == []
    if major(h.primary) < 15:
        assert not status["fast_replay"] and "the plant runs PostgreSQL 14" in status["slow_because"]
    else:
        assert status["fast_replay"] and status["slow_because"] == ""
        wait_for(lambda: LOOKS_AHEAD in mirror.log(), "fast replay to begin")
