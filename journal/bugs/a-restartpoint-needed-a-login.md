# A restartpoint needed a login

**Found by** a model-run test of recorded histories.

**It showed** when the plant moved a database, or made one by file copy, while `VACUUM FULL` or `REINDEX` had a catalog of `postgres` locked.
Every mirror stood still for 30 s to 5 min, until its standby's own timer, and could then restart the standby. If the plant had closed `postgres`
to connections, the mirrors halted for that long.

**Cause.** After a file copy, WAL waits for a restartpoint. The mirror asked for that with `CHECKPOINT` in a new session. The login waited for
the catalog, and the commit that would free it lay behind the held WAL. The request also came after most of the mirror's other queries, so any of
those that failed kept it from being made.

**Fix.** The mirror sets a word in the page that it shares with the standby, and signals the background writer. There the preloaded library calls
`RequestCheckpoint()` with the flags that `CHECKPOINT` uses, and notes whether it returned. No session, query or catalog is involved. WAL still
passes only when `pg_control` shows the restartpoint.

**Not taken.** A session that stays open, or a replication connection: a standby that starts under a lock on `pg_authid` admits neither.
The checkpointer asking itself: once its timer is due, it retries a failing restartpoint without ever going idle, so it could not report the failure.

**Cost.** The background writer cleans no buffers while it waits for such a restartpoint. If somebody has stopped that process, the wait is for the timer.

**The other holds** were read for the same mistake. Each gives way under a locked catalog, or needs no query.

**Tests.** `tests/e2e/serving/test_restartpoint_needs_a_login.py`, and `FileCopyGuardTest.ARestartpointThatFailsIsNamedAndTriedAgain`. The first try at a
start under the lock passed without the fix: it locked a catalog of `postgres` alone, where the mirror can turn to `template1`.
