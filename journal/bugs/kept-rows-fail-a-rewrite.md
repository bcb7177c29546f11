# Kept rows fail a rewrite on the plant

**Open.** With `keep_old_rows_s`, `VACUUM FULL` just after `REINDEX CONCURRENTLY` fails with "missing chunk".

**Cause.** A concurrent build waits for snapshots and not for a slot's `xmin`, so the new TOAST index omits the long values of rows that only the slot keeps. The rewrite must copy those rows.

**Weighed, and not built.** A snapshot in place of the slot makes the build wait for `keep_old_rows_s`, which harms the plant more. Letting the rows go when the build shows in the WAL loses the race to the next statement, and lets maintenance undo the setting. We know of no third way to keep rows.

**What the source allows.** In PostgreSQL 15, a concurrent build waits in `WaitForOlderSnapshots` for those whom `GetCurrentVirtualXIDs` lists: processes in the same database with an open transaction.
A slot or a WAL sender keeps rows without being in that list, so PostgreSQL's own `hot_standby_feedback` is open to the same failure. The next statement may follow the build's commit at once, before any client can have heard of it.

So a client that keeps rows is safe only with an open transaction in that database, which it ends when a build waits for it. In a database that the sender may not enter, no fix is possible.
In the others it needs a lasting session in each. That is in the way of `DROP DATABASE`, `RENAME` and use as a template, and each build would undo the setting for all tables. It is not built.

**Test.** `test_kept_rows_fail_a_rewrite.py`, which is expected to fail.
