# The mirror waited for its own standby

**Found by** three model-run tests: of clients, of the standby, and of recorded histories.

**It showed** after a plain `VACUUM FULL` on a busy plant. About one time in ten, an audit mirror stopped for good and logins hung.
Live mirrors stalled for 5 s, or for 12 s and a restart.

**Cause.** Replay held the plant's lock on a catalog. The next lock record was held back until a query had answered, that query
needed the catalog, and the commit that would free it lay behind the held record. The gate did the same with a change of roles.

**Fix.** `CatalogLocks` knows from the WAL when replay may have a catalog locked. A guard that then gets no answer within a moment lets
the record pass, from the thread that sends WAL. The gate locks out whom the commit could empower, with no query if need be.
Every hold is named in the status after 5 s, and a restartpoint that fails while WAL waits for it halts the mirror visibly.

That cured the live mirrors, but the audit mirror still hung. The guess of a single cause was wrong: replay was also waiting for the
snapshot of a login, which waited for the locked catalog. No view lists a login, so `CatalogDeadlocks` finds it by its process's title, and ends it.

**Cost.** Up to 0.5 s of lag for each such catalog. A change of roles under a locked catalog can end all sessions, where it restarted the standby.
Each lock record is now a message of its own to the standby.

**Tests.** `CatalogLocksTest`, `FileCopyGuardTest.ARestartpointThatFailsIsNamedAndTriedAgain`, `tests/e2e/serving/test_held_wal.py`.
