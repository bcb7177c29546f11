"""A running standby holds each page that it reads against what was last written there, or the manifest."""

import contextlib
import os

import psycopg
import pytest
from files_tools import DAMAGE, PAGE, builds, file_of, make_visible, overwrite, pgdata, settle
from kits.page_reads import REFUSED, SETTINGS, TABLE, evict, keep_busy, never_wrong
from plant_tools import PATIENCE

from lab import wait_for

THROUGH_TABLE = "SELECT count(*), sum(n) FROM t"
THROUGH_INDEX = """
SET enable_seqscan = off;
SELECT count(*) FROM generate_series(1, 61000) g WHERE (SELECT true FROM t WHERE k = g LIMIT 1)
"""


@pytest.fixture
def plant(start_lab):
    def start(**options):
        # With checksums, a query on the plant sends whole pages, which would mend them.
        options = {"checksums": False, "buffers_mb": 16, "primary_settings": SETTINGS, **options}
        h = start_lab(lambda h: h.primary.sql(TABLE), **options).historian
        settle(h)
        return h

    return start


@pytest.mark.parametrize("checksums", [False, True])
def test_writes_that_an_index_lost_cost_a_restart_and_no_rebuild(plant, checksums):
    h = plant(checksums=checksums)
    (mirror,) = h.mirrors
    path = file_of(h, mirror, "hashed")
    old = path.read_bytes()
    h.primary.sql("INSERT INTO t SELECT n, n FROM generate_series(60001, 61000) n")
    evict(h)
    assert path.read_bytes()[: len(old)] != old
    with never_wrong(h, THROUGH_INDEX):
        overwrite(path, 0, old)
    assert REFUSED in mirror.log() and builds(mirror) == 1


@pytest.mark.parametrize("start", ["first", "later"])
def test_a_zeroed_page_that_this_start_never_wrote_is_not_served(plant, start):
    h = plant()
    (mirror,) = h.mirrors
    if start == "later":
        mirror.stop()
        mirror.start()
    keep_busy(h)
    with never_wrong(h, THROUGH_TABLE):
        overwrite(file_of(h, mirror, "t"), 7 * PAGE, bytes(PAGE))
    assert DAMAGE in mirror.log() and builds(mirror) == 2


def test_a_table_that_has_lost_its_end_is_not_served(plant):
    h = plant()
    keep_busy(h)
    with never_wrong(h, THROUGH_TABLE):
        os.truncate(file_of(h, h.mirrors[0], "t"), 200 * PAGE)


def test_mirrors_with_the_same_damage_do_not_serve_it_while_they_wait_for_their_turn(plant):
    h = plant(mirrors=2)
    keep_busy(h)
    with never_wrong(h, THROUGH_TABLE):
        for mirror in h.mirrors:
            overwrite(file_of(h, mirror, "t"), 7 * PAGE, bytes(PAGE))


def test_a_map_that_has_lost_a_write_shows_no_deleted_row(plant):
    h = plant()
    (mirror,) = h.mirrors
    h.primary.sql("CREATE INDEX ON t (n)")
    make_visible(h, "t")
    h.primary.sql("UPDATE t SET n = n WHERE k = 60000")  # A vacuum does not flush its WAL.
    settle(h)
    path = file_of(h, mirror, "t").with_name(file_of(h, mirror, "t").name + "_vm")
    old = path.read_bytes()
    h.primary.sql("DELETE FROM t WHERE k = 1")
    evict(h)
    assert path.read_bytes() != old
    with never_wrong(
        h, "SET enable_seqscan = off; SET enable_bitmapscan = off; SELECT count(n) FROM t WHERE n < 9"
    ):
        overwrite(path, 0, old)
    wait_for(lambda: "which were made good" in mirror.log(), "a start to clear the bit")
    assert builds(mirror) == 1


def test_no_part_of_a_running_transaction_is_seen_when_pg_subtrans_changes(plant):
    """A mirror's snapshot lists only some of its subtransactions, and the transaction then commits."""
    h = plant()
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE parts (n int) WITH (autovacuum_enabled = off)")
    h.primary.sql("BEGIN;" + "SAVEPOINT s; INSERT INTO parts VALUES (1);" * 200 + "PREPARE TRANSACTION 'p'")
    # Their page leaves the standby's memory, which has 32 of 2,048 transactions each.
    h.primary.sql(
        "DO $$BEGIN FOR i IN 1..80000 LOOP PERFORM set_config('synchronous_commit', 'off', true), "
        "pg_current_xact_id(); COMMIT; END LOOP; END$$"
    )
    h.primary.sql("UPDATE t SET n = n WHERE k = 60000")
    h.sync(PATIENCE)
    with contextlib.closing(mirror.connect()) as reader, never_wrong(h, THROUGH_TABLE):
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        h.primary.sql("COMMIT PREPARED 'p'")
        h.sync(PATIENCE)
        # Each now names a parent that is long over.
        path = pgdata(mirror) / "pg_subtrans/0000"
        page = path.read_bytes()[:PAGE]
        assert any(page)
        overwrite(
            path, 0, b"".join(b"\3\0\0\0" if any(page[at : at + 4]) else bytes(4) for at in range(0, PAGE, 4))
        )
        with contextlib.suppress(psycopg.Error):
            assert reader.execute("SELECT count(*) FROM parts").fetchone() == (0,)
    assert builds(mirror) == 1
