# Reports that began during a migration, or before a drop, missed rows

**Found by** a model-run test of the [guard against rebuilds](rebuilds-still-cost-lag-and-readers.md). A `pg_dump` that began during `ALTER TABLE ... TYPE` had no rows and
exit status 0. A report saw an empty table after `TRUNCATE`, and another lacked a dropped partition that its own total still counted. A primary does the same.

**Cause.** The guard spared any snapshot from after the new file's creation. That is right for `VACUUM FULL` and for an index, whose rows keep their writers' IDs. After other rewrites
they are all the migration's own. And a drop makes no file, so it was no rebuild.

**Fix.** A snapshot must see the commit itself if that drops a table, or replaces a file and has written any new one other than in whole pages. Replay does not wait for such a
snapshot, which could not open the locked table anyway.

**Cost.** A `REPEATABLE READ` transaction on a partitioned table fails with 40001 if a partition is dropped first, even one that it would not read. `VACUUM FULL` of an empty table,
and `REINDEX` of a BRIN index, may write no whole page, and then count too.

A plain `DETACH` or `ATTACH PARTITION`, and a swap of names, have [a fix of their own](drops-that-the-guard-misses.md).

**Tests.** `test_reports_begun_in_a_migration.py`, `RebuildsTest.OnlyACommitThat...` and `RebuildGuardTest.OneThatBeganUnderTheLock...`.
