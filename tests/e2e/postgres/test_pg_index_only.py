"""A scan of an index alone gives just the rows that its snapshot has, whatever is vacuumed meanwhile."""

import contextlib

import pytest
from files_tools import settle
from kits.plant_files import file_on_the_plant, overwrite_on_the_plant
from kits.standbys import major

from lab import wait_for
from lab.recorded_wal import OURS, Recording

pytestmark = pytest.mark.three_versions

KINDS = ("btree", "gist", "spgist")
# One leaf has all entries.
TABLE = """
CREATE TABLE by_{0} (span int4range, note char(500) DEFAULT '') WITH (fillfactor = 90);
INSERT INTO by_{0} SELECT int4range(n, n + 1) FROM generate_series(1, 100) n;
CREATE INDEX ON by_{0} USING {0} (span)"""
BY_INDEX = "SET enable_seqscan = off; SET enable_bitmapscan = off"
QUERY = "SELECT lower(span) FROM by_{} WHERE span {} '[0,1000)'"
COUNT = "SELECT count(tag) FROM readings WHERE tag >= 0"


def test_a_cursor_on_an_index_alone_keeps_to_its_rows_through_a_vacuum(start_lab):
    h = start_lab(
        lambda h: h.primary.sql(";".join(map(TABLE.format, KINDS))),
        receivers=1,
        mirrors=0,
        audit_mirrors=1,
        primary_settings={"autovacuum": "off"},
    ).historian
    plant, (mirror,) = h.primary, h.mirrors
    for kind in KINDS:
        plant.vacuum(f"by_{kind}")
        plant.sql(f"DELETE FROM by_{kind} WHERE lower(span) BETWEEN 31 AND 70")
    plant.wait_for_snapshots()
    h.sync()
    expected = [(n,) for n in range(1, 101) if not 31 <= n <= 70]

    with contextlib.closing(mirror.connect()) as report:
        report.execute(f"{BY_INDEX}; BEGIN")
        queries = {kind: QUERY.format(kind, ">" if kind == "btree" else "<@") for kind in KINDS}
        for kind, query in queries.items():
            assert "Index Only Scan" in report.execute(f"EXPLAIN {query}").fetchone()[0]
            assert sorted(report.execute(query)) == expected, kind
        # Replay would wait for a pin on a leaf that it changes, and a B-tree's cursor has one.
        rows = {}
        for kind in ("gist", "spgist"):
            report.execute(f"DECLARE {kind} CURSOR FOR {queries[kind]}")
            rows[kind] = report.execute(f"FETCH 1 FROM {kind}").fetchall()
            plant.sql(f"VACUUM (TRUNCATE false) by_{kind}")
            # The map's last change then only clears a bit.
            plant.sql(f"UPDATE by_{kind} SET note = 'new' WHERE lower(span) = 1")
        h.sync()
        for kind, first in rows.items():
            assert sorted(first + report.execute(f"FETCH ALL FROM {kind}").fetchall()) == expected, kind

    # The entry then leads to an old version of the row, on a page that is not all-visible.
    plant.sql("UPDATE by_btree SET note = 'new' WHERE lower(span) = 1")
    h.sync()
    with mirror.connect() as report:
        report.execute(BY_INDEX)
        assert report.execute(queries["btree"]).fetchall() == expected


def test_a_bit_is_cleared_on_a_page_of_the_visibility_map_that_reads_as_zeros(create_lab):
    """A withheld map does. From 17.11 and 18.6 on, PostgreSQL alone panics at such a page."""
    lab = create_lab(baseline=True, mirrors=0, primary_settings={"full_page_writes": "off"})
    primary = lab.historian.primary
    if major(primary) < 17:
        pytest.skip("its records name no page of the map when they clear a bit")
    primary.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) n")
    primary.sql("VACUUM t")
    file = primary.value("SELECT pg_relation_filepath('t')")
    recording = Recording(primary, lab.options)
    primary.sql("DELETE FROM t WHERE n = 1")
    recording.finish()

    with recording.standby("ours", OURS, ours=True) as ours:
        (ours.data_dir / f"{file}_vm").write_bytes(bytes(8192))
        recording.replay(ours)
        assert "invalid pages" not in ours.log()


def count_readings(server):
    with server.connect() as report:
        report.execute(BY_INDEX)
        return report.execute(COUNT).fetchone()[0]


def trusts_the_map(mirror):
    with mirror.connect() as report:
        report.execute(BY_INDEX)
        plan = report.execute(f"EXPLAIN (ANALYZE, BUFFERS, FORMAT json) {COUNT}").fetchone()[0][0]["Plan"]
    return plan["Shared Hit Blocks"] + plan["Shared Read Blocks"] < 2000


@pytest.fixture
def all_visible(start_lab):
    """A historian whose mirror counts 20,000 readings from an index alone."""

    def prepare(h):
        h.primary.sql("CREATE TABLE readings AS SELECT n, mod(n, 997) tag FROM generate_series(1, 20000) n")
        h.primary.sql("CREATE INDEX ON readings (tag)")
        h.primary.sql("VACUUM FREEZE readings")

    h = start_lab(prepare, mirrors=1, primary_settings={"autovacuum": "off"}).historian
    wait_for(lambda: trusts_the_map(h.mirrors[0]), "the mirror to trust the visibility map")
    return h


def test_changes_to_a_few_rows_leave_the_map_trusted_until_its_image_brings_a_wrong_bit(all_visible):
    h = all_visible
    plant, (mirror,) = h.primary, h.mirrors
    plant.sql("CHECKPOINT")
    path = file_on_the_plant(h, "readings", "_vm")
    old = path.read_bytes()
    # From 17.11 and 18.6 on, the first of these brings an image of the map's page, and each stamps it.
    plant.sql("UPDATE readings SET n = 0 WHERE n = 1")
    plant.sql("SELECT FROM readings WHERE n = 5000 FOR KEY SHARE")
    plant.sql("DELETE FROM readings WHERE n = 10000")
    h.sync()
    assert count_readings(mirror) == 19999
    assert trusts_the_map(mirror)

    overwrite_on_the_plant(h, path, old)
    settle(h)
    # The second record adds no bit to the image that the first brings.
    for row, left in ((12000, 19998), (15000, 19997)):
        plant.sql(f"DELETE FROM readings WHERE n = {row}")
        h.sync()
        assert count_readings(mirror) == left < count_readings(plant)


def test_a_change_clears_a_bit_that_the_plant_had_already_lost(all_visible):
    """Its record then names no page of the map, and PostgreSQL 19 alone leaves the standby's bit set."""
    h = all_visible
    overwrite_on_the_plant(h, file_on_the_plant(h, "readings", "_vm"), bytes(8192))
    for change in (
        "DELETE FROM readings WHERE n = 1",
        "BEGIN; INSERT INTO readings VALUES (0, 0); ROLLBACK",
        "UPDATE readings SET tag = 1000 WHERE n = 5000",
    ):
        h.primary.sql(change)
    h.sync()
    assert count_readings(h.mirrors[0]) == count_readings(h.primary) == 19999
