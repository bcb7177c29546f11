# The move of a database ended an audit

**Found by** a model-run test of clients.

**It showed** at `ALTER DATABASE ... SET TABLESPACE`, which ended every audit in that database.

**Cause.** Replay drops the old files with the record of `DROP DATABASE`, which ends sessions whatever the standby's patience. Only locks were held back.

**Fix.** Both records of a move wait as a lock does, which costs an audit mirror that wait. Idle sessions in that database still end.

**Test.** `tests/e2e/snapshots/test_reports_beside_ddl.py`.
