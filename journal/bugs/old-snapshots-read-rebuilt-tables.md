# Old snapshots read rebuilt tables

**Found by** two model-run tests, of clients and of recorded histories.

**It showed** as wrong rows with no error. A report that began before `VACUUM FULL`, `REINDEX` or `CREATE INDEX` lacked rows that had been deleted since.
A prepared statement went on using an index that `DROP INDEX CONCURRENTLY` no longer filled, and `DETACH PARTITION CONCURRENTLY` took a partition from under a report.
Audit mirrors had the concurrent cases, and the others once the audit had waited for a lock.

**Cause.** Any hot standby does this. The plant spares its own readers, and writes no conflict for a standby's.

**Fix.** `RebuildFinder` tells such a commit from the files, locks and invalidations of its transaction. `RebuildGuard` holds it until that
database's older transactions are gone. One that began after the new file was created is not older. New tables with their indexes,
temporary tables and rewrites of catalogs count for nothing.

`TRUNCATE` counts, though the plant's own older readers would see the table empty too: the WAL does not tell it from `REINDEX` safely.

**Cost.** A live mirror cancels older queries on every table of that database, as for a vacuum, and ends an older idle transaction that has a snapshot.
Each such commit takes a question to the standby, so some hundreds a second are the most.

**Tests.** `RebuildsTest`, `RebuildGuardTest`, and in `tests/e2e/bugs`: `test_old_snapshots.py`, `test_reports_beside_ddl.py` and `test_index_dropped_under_a_reader.py`.
