# A later lock refused a quiet moment

**Found by** a model-run test of the operator's tools. With the sender stopped, a moment three seconds before `VACUUM FULL pg_database` was refused, because a catalog was locked.

**Cause.** Replay went on until just before the next commit, and so took that transaction's locks. With the sender running, a heartbeat is usually the next commit, which hid it.

**Fix.** A time stops at the end of the last transaction by then, as for [a restore that replayed past its moment](a-restore-replayed-past-its-moment.md).

**Cost.** None beyond that fix's.

**Test.** `test_moment_before_a_catalog_is_locked.py`.
