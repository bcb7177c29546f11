"""A scan of an index alone gives just the rows that its snapshot has, whatever is vacuumed meanwhile."""

import contextlib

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
        h.sync()
        for kind, first in rows.items():
            assert sorted(first + report.execute(f"FETCH ALL FROM {kind}").fetchall()) == expected, kind

    # The entry then leads to an old version of the row, on a page that is not all-visible.
    plant.sql("UPDATE by_btree SET note = 'new' WHERE lower(span) = 1")
    h.sync()
    with mirror.connect() as report:
        report.execute(BY_INDEX)
        assert report.execute(queries["btree"]).fetchall() == expected
