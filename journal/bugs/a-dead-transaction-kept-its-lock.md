# A dead transaction kept its lock

**Found by** a model-run test that checked a record of readers' requests under faults.

**It showed** as queries of one table that hung on a `live` mirror, after the plant had crashed or failed over in a migration. They hung for
as long as an older transaction stayed prepared. With a catalog locked, the whole mirror was closed.

**Cause.** A transaction that a crash ends leaves no record. PostgreSQL's replay releases only the locks of transactions that are older than the
oldest that still runs, here the prepared one. A stock standby does the same.

**Fix.** `process/preload/dead_locks.cc` wraps three of replay's functions. It notes who takes locks, and who is prepared, with their
subtransactions. At a shutdown checkpoint or the end of a recovery, it releases the locks of all others that have no file in `pg_twophase`.
It costs one more call for each record of those three kinds, commits among them, and 8 bytes for each such transaction until the next list of
running ones. It depends on the start of `XLogReaderState`, which was compared with the source of 14, 15 and 18.

**Rejected.** The list of running transactions comes up to 15 s later, and proves nothing once a transaction has over 64 subtransactions. The
mirror's own filter does not see the WAL that a restarted standby reads from its disk. `PrescanPreparedTransactions` reads old WAL, which at
the end of a recovery is of another timeline.

**Guessed wrongly.** The first try looked for PostgreSQL's functions in `RmgrTable`, where the library for faster replay had replaced one.

**Tests.** `tests/e2e/postgres/test_pg_dead_locks.py`, `tests/e2e/serving/test_lock_that_outlives_a_crash.py`.
