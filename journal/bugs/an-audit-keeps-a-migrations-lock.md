# An audit keeps a migration's lock in place

**Open.** **Found by** a model-run test of audit mirrors. The plant locked a table, an audit of another table began, and the plant built an index and committed.
Nobody could read the locked table on that mirror until the audit ended.

**Cause.** The commit that releases the lock is a rebuild, or lies behind one, and so it waits for the audit. To send it could give the audit wrong rows.

**Not tried.** Holding a transaction's first lock until its commit is at hand.

**Test.** `test_an_audit_keeps_nobody_from_a_table_that_a_migration_has_locked[index]`, which is expected to fail.
