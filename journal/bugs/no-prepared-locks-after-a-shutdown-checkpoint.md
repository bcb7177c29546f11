# A mirror that started from a shutdown checkpoint lacked prepared transactions' locks

**Found by** a model-run test of restarts: a cursor that spanned `COMMIT PREPARED` of a reload counted 0 rows, where the table had 100 or 200.

**Cause.** A shutdown checkpoint has no list of locks, and PostgreSQL never reads those in `pg_twophase` on a standby. The plant's first list comes up to 15 s after its start. Our checks of rebuilds rely on the lock.

**Fix.** `preload/prepared_locks.cc` takes them from those files. Such a start replays no record before it admits sessions, and PostgreSQL has no hook there, so it is done as replay signals the postmaster that recovery begins.

**Not chosen.** Taking them just before the commit, which would pass by the guard for audits. A check after each query, when rows may have been sent.

**Cost.** A query of such a table waits 3 s while the plant is down, as on a mirror that has not restarted.

**Test.** `test_prepared_lock_after_a_restart.py`.
