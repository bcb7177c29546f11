# A reindex in a savepoint went unseen

**Found by** a model-run test of the guard for rebuilds. A migration under psql's `ON_ERROR_ROLLBACK` changed a table's owner and reindexed it, and an older report missed rows.

**Cause.** A subtransaction that needs no new lock creates the file before it has an ID, so the file was charged to no transaction.

**Fix.** Such a file is charged to each transaction that held an exclusive lock when it was created, and commits.

**Cost.** A migration that runs beside that one can pass for a rebuild too.

**Tests.** `test_reindex_in_a_savepoint.py` and `RebuildsTest.ANewFileForOldRowsIsOne`.
