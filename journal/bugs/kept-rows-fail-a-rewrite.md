# Kept rows fail a rewrite on the plant

**Open.** With `keep_old_rows_s`, `VACUUM FULL` just after `REINDEX CONCURRENTLY` fails with "missing chunk".

**Cause.** A concurrent build waits for snapshots and not for a slot's `xmin`, so the new TOAST index omits the long values of rows that only the slot keeps. The rewrite must copy those rows.

**Weighed, and not built.** A snapshot in place of the slot makes the build wait for `keep_old_rows_s`, which harms the plant more. Letting the rows go when the build shows in the WAL loses the race to the next statement, and lets maintenance undo the setting. We know of no third way to keep rows.

**Test.** `test_kept_rows_fail_a_rewrite.py`, which is expected to fail.
