# An older report found its tables by newer catalogs

**Found by** model-run tests of the guard against rebuilds. A `REPEATABLE READ` report lacked the rows of a dropped `INHERITS` child or of a detached partition, and found a table empty that was dropped and made
anew in two commits. So it went with `ATTACH PARTITION`, rows that left a default partition, a replaced view, and swapped names of tables, columns or schemas. A report on the plant does the same.

**Cause.** PostgreSQL plans by the newest catalogs and reads rows by the snapshot. The guard went by the WAL, where these commits look like any `ALTER TABLE`'s, or do not name the table that is read.

**Fix.** The session asks the catalogs themselves, in `preload/newer_catalogs.cc`. If a commit to a catalog has been sent to replay since its transaction began, each statement reads `pg_class`, `pg_namespace`,
`pg_attribute`, `pg_rewrite` and `pg_inherits` by its own snapshot, for the relations that it names. It fails with 40001 if they lead to other rows. Replay cannot prune those versions without a conflict.
A rebuild of `pg_inherits` can lose them, so it now fails an older statement on any parent.

**Cost.** On a busy machine, such a statement took 20 µs more for a plain table, and 0.2 ms more for one of 500 partitions. Others pay nothing. Under four readers, 100 attachments of empty tables failed none of 13,000 queries.
A table that was empty at the snapshot and is attached later is scanned once by each such statement that reads it, and so is the default partition
beside a new one. A statement fails even if it would not have read the detached child or the swapped column, and after `CREATE OR REPLACE VIEW` in the same words.

**Suspected, and not so.** A restarted mirror does not know of a pending `DETACH CONCURRENTLY` from before its restartpoint. It need not: every snapshot and plan after the restart already omits that partition.

**Not covered.** Functions, types and policies [came later](an-older-report-had-newer-definitions.md). The order of `search_path` counts as it is now if an old table moves ahead of another of its name. Versions 16 and 17 were not at hand.

**Tests.** `test_pg_newer_catalogs.py`, `test_drops_the_guard_misses.py`, and the case `detached` in `test_reports_begun_in_a_migration.py`. Its first draft let the plant prune its catalogs, which ended reports by chance.
