# An audit kept another table locked

**Found by** two model-run tests, of clients and of recorded histories.

**It showed** when an audit began between two locks of one plant transaction. Queries on the first table waited for as long as the
audit ran, though it never touched that table.

**Cause.** `AuditGuard` held back the second lock, and the commit behind it, while replay had the first.

**Fix.** While anybody waits for a lock of replay's, locks pass one by one, except one on a table that a working reader has.
Letting them pass whenever replay has any lock was not chosen: one long transaction with a temporary table would lay every audit open.

**Cost.** Such an audit can find a table dropped that it has not read yet, as it could on the plant. [A rebuild](old-snapshots-read-rebuilt-tables.md) still waits for it.

**Tests.** `AuditTest.AnAuditThatBeginsBetweenTwoLocksKeepsNobodyFromAnotherTable`, `tests/e2e/serving/test_held_wal.py`.
