# A GIN scan followed a page that was used again

**Found by** a model-run test of live and audit mirrors. While one statement searched a GIN index, the plant vacuumed twice and inserted. The search counted 1,000 rows for 2,000, with no error.

**Cause.** Any hot standby does this. A scan keeps a posting tree's leaf pinned but not locked, and goes on by its right link. The plant uses a deleted page again once its own readers are gone, and GIN logs no conflict for that.

**Fix.** `OmissionFinder` remembers each page that `XLOG_GIN_DELETE_PAGE` frees, with the first commit after it. A split, a new posting tree or a page of the pending list that takes one is
[an omission](brin-and-hash-indexes-forget-rows.md) for snapshots that do not see that commit. If nothing has committed, the ID that the plant itself waited for stands in for it.
To act on the deletion alone would have failed every search that runs beside a vacuum.

**Cost.** A query that has scanned the index fails with 40001 if its snapshot is older than the vacuum that freed the page, even if the scan began later. An audit mirror waits instead.
Up to 100,000 pages are remembered, in about 10 MB. Beyond that, the next page that each GIN index takes counts as one of them.

**Looked at,** in the source of PostgreSQL 18. A scan of the pending list locks each page before it lets go of the last, and replay frees them in that order, so insertions alone cancel nobody.
SP-GiST leaves a redirection or a dead tuple wherever a scan may be headed, logs a conflict when it drops a redirection, and uses only empty pages again.

**Test.** `test_gin_pages_used_again.py`.
