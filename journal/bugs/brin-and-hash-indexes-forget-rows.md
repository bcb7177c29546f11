# BRIN and hash indexes forget rows that an older snapshot has

**Found by** a model-run test of live and audit mirrors. A report began, the plant deleted rows, and then it summarized a BRIN range or split a hash bucket.
In one statement the report counted 0 rows by the BRIN index and 30 by a scan, and 90 to 94 by the hash index for 100. There was no error. Release 0.3.0 does the same.

**Cause.** Any hot standby does this. `summarize_range()` skips rows that no reader on the plant can see, and `_hash_splitbucket()` skips entries that are marked dead.
Neither logs a conflict, and neither makes a new file for `RebuildFinder` to see.

**Fix.** `OmissionFinder` treats the record that ends a summary or a split as [a rebuild](rebuilds-still-cost-lag-and-readers.md) of that index. Both are frequent, so it counts only if
a deletion or an update has committed in those page numbers, or in that hash index's table. A query checks when it ends, since the index changes under it, and only if it has scanned the index.

**Cost.** The mirror reads the page references of each deletion and update, and of each insertion once the plant has a hash index. A query through such an index can fail with 40001, with no grace.

**Tests.** `test_indexes_that_forget.py`, `RebuildsTest.ASummaryOrASplit...` and `RebuildGuardTest.ARangeThatIsSummarized...`.
