"""A scan of an index alone gives just the rows that its snapshot has, whatever is vacuumed meanwhile."""

import contextlib

import pytest
from test_pg_fast_replay import major

from lab import wait_for
from lab.recorded_wal import OURS, Recording

KINDS = ("btree", "gist", "spgist")
# One leaf has all entries.
TABLE = """
CREATE TABLE by_{0} (span int4range, note char(500) DEFAULT '') WITH (fillfactor = 90);
INSERT INTO by_{0} SELECT int4range(n, n + 1) FROM generate_series(1, 100) n;
CREATE INDEX ON by_{0} USING {0} (span)"""
BY_INDEX = "SET enable_seqscan = off; SET enable_bitmapscan = off"
QUERY = "SELECT lower(span) FROM by_{} WHERE span {} '[0,1000)'"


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


def test_changes_to_a_few_rows_leave_the_scan_off_the_rest_of_the_table(start_lab):
    def prepare(h):
        h.primary.sql("CREATE TABLE readings AS SELECT n, mod(n, 997) tag FROM generate_series(1, 20000) n")
        h.primary.sql("CREATE INDEX ON readings (tag)")
        h.primary.sql("VACUUM FREEZE readings")

    h = start_lab(prepare, mirrors=1, primary_settings={"autovacuum": "off"}).historian
    with h.mirrors[0].connect() as report:
        report.execute(BY_INDEX)

        def pages():
            query = "EXPLAIN (ANALYZE, BUFFERS, FORMAT json) SELECT count(tag) FROM readings WHERE tag >= 0"
            plan = report.execute(query).fetchone()[0][0]["Plan"]
            return plan["Shared Hit Blocks"] + plan["Shared Read Blocks"]

        wait_for(lambda: pages() < 2000, "the mirror to trust the visibility map")
        # From 17.11 and 18.6 on, the first of these brings an image of the map's page, and each stamps it.
        h.primary.sql("UPDATE readings SET n = 0 WHERE n = 1")
        h.primary.sql("SELECT FROM readings WHERE n = 5000 FOR KEY SHARE")
        h.primary.sql("DELETE FROM readings WHERE n = 10000")
        h.sync()
        assert report.execute("SELECT count(tag) FROM readings WHERE tag >= 0").fetchone() == (19999,)
        assert pages() < 2000
