# Deleted rows came back in a scan of an index alone

**Found by** a model-run test of cursors. One gave 330 rows for 300, of which 30 had been deleted before it began. GiST does the same, and also on a primary.

**Cause.** An index-only scan copies a leaf's entries, and later trusts the visibility map for each. A primary's vacuum waits for the scan's pin on any B-tree leaf. Replay waits only at leaves
that the vacuum changed, so it freed the rows and marked their pages all-visible. Scans of GiST and SP-GiST keep no pin.

**Fix.** The library in the standby wraps the scans of those three kinds. An entry passes if its bit is set on a page of the map that replay has not stamped since the scan began. Otherwise the row is
fetched first. Nobody fails or waits, so a conflict at each vacuum was not chosen.

**Cost.** A `count(*)` of a million rows by an index alone took 77 to 120 ms where the plant took 58, and 193 to 223 ms for 105 if no page was all-visible. The machine was busy.

**Looked at.** B-tree and GiST log a conflict when they reuse a page, and SP-GiST when it drops a redirection. GIN logs none, which was [another bug](a-gin-scan-followed-a-page-used-again.md).
A bitmap scan had the same flaw, on primaries too, until PostgreSQL's releases of May 2025.

**Tests.** `test_cursors_beside_a_vacuum.py`, and `test_pg_index_only.py` on each version.
