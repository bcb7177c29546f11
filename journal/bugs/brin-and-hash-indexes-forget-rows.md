# BRIN and hash indexes forget rows that an older snapshot has

**Open.** **Found by** a model-run test of live and audit mirrors. A report began, the plant deleted rows, and then it summarized a BRIN range or split a hash bucket.
In one statement the report counted 0 rows by the BRIN index and 30 by a scan, and 90 to 94 by the hash index for 100. There was no error. Release 0.3.0 does the same.

**Cause.** Any hot standby does this. `summarize_range()` skips rows that no reader on the plant can see, and `_hash_splitbucket()` skips entries that are marked dead.
Neither logs a conflict, and neither makes a new file for `RebuildFinder` to see.

**Not tried.** Treating those records as rebuilds. Both are frequent, and [each rebuild has its cost](rebuilds-still-cost-lag-and-readers.md).

**Test.** `test_indexes_that_forget.py`, which is expected to fail.
