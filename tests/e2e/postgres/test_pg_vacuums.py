"""A vacuum that only marks pages all-visible changes a mirror's visibility maps, and none of its tables."""

import shutil

import pytest
from files_tools import DAMAGE, builds, file_of, kill, make_visible, settle
from kits.vaults import spans, take_snapshot, wait_until_stored
from plant_tools import PATIENCE, assert_mirrored, assert_reseed_cures, start, wait_for_answer
from restore_tools import KEEPS_PAST, stock_server, wait_until_kept
from story import LOSSLESS, commit, wait_for_copy

from lab import wait_for

BY_INDEX = "SET enable_seqscan = off; SET enable_bitmapscan = off"
QUERY = "SELECT count(*), sum(n) FROM t WHERE n > 0"
CHANGES = "DELETE FROM t WHERE n % 7 = 0; UPDATE t SET n = -n WHERE n % 11 = 0"


def by_index_alone(server):
    """The answer, and how many rows of the table it needed."""
    with server.connect() as session:
        session.execute(BY_INDEX)
        (plan,) = session.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {QUERY}").fetchone()[0]
        (scan,) = plan["Plan"]["Plans"]
        assert scan["Node Type"] == "Index Only Scan"
        return session.execute(QUERY).fetchone(), scan["Heap Fetches"]


@pytest.mark.every_version
@pytest.mark.parametrize("checksums", [False, True], ids=["plain", "checksums"])
def test_index_only_scans_are_right_on_the_mirror_and_on_a_primary_that_is_restored(start_lab, checksums):
    h = start_lab(
        config=KEEPS_PAST,
        diode_args=LOSSLESS,
        receivers=1,
        checksums=checksums,
        primary_settings={"checkpoint_timeout": "1h", "autovacuum": "off"},
    ).historian
    primary, mirror = h.primary, h.mirrors[0]
    wait_for_copy(h)
    wait_until_kept(h)
    primary.sql("CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 20000)")
    if not checksums:  # With them, the first change after a checkpoint would bring the page whole.
        settle(h)
    table = file_of(h, mirror, "t")
    before = None if checksums else table.read_bytes()
    make_visible(h, "t")
    settle(h)
    assert checksums or table.read_bytes() == before
    assert not table.read_bytes()[10] & 4, "the first page has PD_ALL_VISIBLE"
    right, _ = by_index_alone(primary)
    wait_for(lambda: by_index_alone(mirror) == (right, 0), "the mirror to answer from its index alone")

    take_snapshot(h)
    # After the snapshot, the WAL brings the map's page whole, with the bits of all the table's pages.
    primary.sql("CHECKPOINT; INSERT INTO t VALUES (20001)")
    make_visible(h, "t")
    commit(h)
    out = primary.site.home / "out"
    mirror.run("restore", f"--at={wait_until_kept(h)}", f"--out={out}")
    with stock_server(h, out) as restored:
        for step in ("SELECT", CHANGES, "VACUUM t", "DELETE FROM t WHERE n % 5 = 0"):
            for server in (primary, restored):
                server.sql(step)
            right, _ = by_index_alone(primary)
            assert by_index_alone(restored)[0] == right, step
            h.sync()
            assert by_index_alone(mirror)[0] == right, step

    kill(mirror)
    mirror.start()
    wait_for_answer(mirror, "SELECT count(*) FROM t WHERE n > 0", right[0])
    assert_mirrored(h)
    assert builds(mirror) == 1 and DAMAGE not in mirror.log() and "all-visible" not in mirror.log()


def test_no_mirror_keeps_its_maps_for_a_restored_primary_that_takes_the_plants_place(start_lab):
    """That primary lacks the flags by which it would log that a bit must be cleared."""
    h = start_lab(
        config=KEEPS_PAST,
        diode_args=LOSSLESS,
        checksums=False,
        primary_settings={"checkpoint_timeout": "1h", "autovacuum": "off"},
    ).historian
    primary, mirror = h.primary, h.mirrors[0]
    wait_for_copy(h)
    wait_until_kept(h)
    primary.sql("CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 20000)")
    make_visible(h, "t")
    take_snapshot(h)
    wait_until_stored(h)
    h.sender.stop()
    primary.kill()

    out, end = primary.site.home / "out", spans(mirror)[-1][-1]
    mirror.run("restore", f"--at={end >> 32:X}/{end & 0xFFFFFFFF:X}", f"--out={out}")
    for name in ("postgresql.conf", "pg_hba.conf"):
        shutil.copy(primary.data_dir / name, out)
    shutil.rmtree(primary.data_dir)
    out.rename(primary.data_dir)
    start(primary)
    h.sender.start()
    primary.sql(CHANGES)
    # It is a fork if the mirror had WAL after that commit.
    status = mirror.wait_for_state("halted", timeout=PATIENCE)
    assert status["cause"] in ("replay", "fork")

    h.sender.run("resend", "--copy")
    assert_reseed_cures(h)
    assert by_index_alone(mirror)[0] == by_index_alone(primary)[0]
