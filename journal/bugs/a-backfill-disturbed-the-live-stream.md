# A backfill disturbed the live stream

**Found by** a model-run trial of the link.

**It showed** in three ways. One short file of old WAL ended the stream again and again. Slow logins took p99 lag to over 4 s. A clean stop of the plant left its last commits unsent.

**Cause.** The backfill took turns on the live stream's connection, and each turn was a login.

**Fix.** It has [a connection and a task of its own](../wal-that-is-owed.md#the-backfills-connection), and passes over a file that the server cannot read.

**Tests.** `SenderTest.ABackfillAndItsFailuresLeaveTheLiveStreamAlone`, `OldWalTest`, and `test_wal_skipped_after_a_failover.py`, which no longer waits for the backfill.
