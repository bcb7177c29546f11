# An audit mirror never caught up

**Found by** a model-run test of clients, and by reading the code.

**It showed** in two ways. With no reader, a plant that truncated temporary tables 500 times a second left the mirror ever further behind.
And reports that always overlap kept it from passing any lock, until the receivers evicted its WAL.

**Cause.** Each frame with a lock waited for a query of its own, which had to find a moment with no transaction open.

**Fix.** Replay takes `Turns`. During one, the library in the standby keeps a session that is between transactions from reading its next
command. So the open transactions drain away, and one look clears a whole stretch of WAL with no race. Turns grow only while they are too short.
Cancelling reports, or passing locks under young ones, would have broken the mirror's promise.

At first a turn could end between two locks of one transaction, and those who had waited then deadlocked with replay. It now goes on to their
release, for up to 0.5 s. An audit that begins under a lock that the plant keeps for longer can still deadlock, and is ended.

**Cost.** A new transaction can wait: usually milliseconds, and under overlap a few times as long as the transactions last.

**Tests.** `TurnsTest`, `AuditTest.TransactionsThatAlwaysOverlapAreNeitherEndedNorInReplaysWayForEver`, `tests/e2e/serving/test_held_wal.py`.
