# An audit keeps a migration's lock in place

**Found by** a model-run test of audit mirrors. The plant locked a table, an audit of another table began, and the plant built an index and committed.
Nobody could read the locked table on that mirror until the audit ended.

**Cause.** The commit that releases the lock is a rebuild, or lies behind one, and so it waits for the audit. To send it could give the audit wrong rows.

**Fix.** Once a reader has waited 1 s for a lock of replay's, the rebuild is sent. The audit goes on, since [it checks itself](rebuilds-still-cost-lag-and-readers.md).

**Cost.** That audit fails if it then opens what was rebuilt. Only one that began while the plant held a lock can meet this.

**Test.** `test_an_audit_keeps_nobody_from_a_table_that_a_migration_has_locked[index]`.
