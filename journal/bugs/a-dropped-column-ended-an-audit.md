# A dropped column ended an audit

**Found by** a model-run test of readers' rights. A reader had `SELECT (id, note)` and an open audit. On PostgreSQL 18, `ALTER TABLE ... DROP note` ended the audit as a revocation does. On 15 it went on.

**Cause.** Version 18 clears a dropped column's grants, so the sender's report lacked a right that the standby still had.

**Fix.** The sender reports a dropped column as open to all. The standby's own reading does not, so an older sender's report costs nobody a right, and an older mirror gains the fix.

**Cost.** One more right in the report for each dropped column. A column that is revoked and then dropped counts as dropped, as a table does.

**Test.** `test_audit_beside_a_dropped_column.py`.
