# `live` was an order that could be lost

**Found by** three model-run tests, and the history checker. SQL said `live` on old data without end when the mirror's disk hung or turned read-only, when the postmaster had no descriptor
for one reload, and when a reload failed inside a reader's transaction. The missed reload also let a revoked reader log in. A machine that woke said it for 2 ms, and a `DO` loop for as long as it ran.

**Cause.** The state, `pg_hba.conf` and the plant's settings reached the standby by a write to the data disk and one `SIGHUP`. The watchdog took `live` back by the same way.

**Fix.** They are now in shared memory, the `Bulletin`. The preloaded library defines `pgdiode.state` and `pgdiode.reason` with a hook that reads that memory and the clock whenever they are asked for.
It uses no structure of PostgreSQL's, so one build serves 14 to 18. The watchdog, its files and the publishing thread are gone. The same library opens the configuration as streams in memory, which need
neither the disk nor a descriptor. It counts each setting that the postmaster passes over, and the mirror then reloads again. A standby that does not run the library is ended.

- Read when asked, a state could be newer than the statement's snapshot. So a statement that began before the mirror was live gets the state from before.
- The expiry is on the clock that runs during a suspend. The judge's clock does not, so for 2.5 s after a suspend `live` is posted as `stale`. That part has only a unit test.
- A new connection was weighed as the proof of a reload. It needs a free slot and `pg_authid`, which replay may have locked for the very commit that waits.
- The first version counted "configuration file contains errors", which a missing `cluster_name` also causes, and never opened.
- With its files in memory, a postmaster with no descriptor got as far as `timezone_abbreviations`, and exited. It now skips the settings, and still takes `pg_hba.conf`.

**Cost.** `pg_hba.conf` on the disk is no longer what counts. No standby runs without the library. Nothing is on a commit's path.

**Tests.** `tests/e2e/operating/test_told_state.py`, `BulletinTest`, and `StandbyTest.AStateExpiresInsideAStatementWhileThePostmasterIsStopped` with its two neighbours. The history checker no longer excuses a waking machine's `live`.
