# A lock whose commit did not come kept its table from readers

**Found by** a model-run check of clients' records. The fibre was cut inside an `ALTER TABLE`. Queries of that table hung, while the mirrors said that they were open.
A model-run test of readers also had an audit ended: it waited for one of a migration's locks, and replay for the next, on a table that the audit had.

**Cause.** Replay takes the lock as its record comes, and only the commit releases it.

**Fix.** Until that commit a table's old files and definition are whole, so replay lends the lock. If somebody waits for one, and no WAL has come for 3 s or the next lock is on a table that an audit has,
the library in the standby lets go of replay's locks on users' relations. The mirror sends no WAL until it has taken them again: at once on a live mirror, and in a turn with no transaction open on an audit mirror.

**What was guessed wrong.** An earlier reading found no call in PostgreSQL for this. `LockRelease` and `LockAcquire` do, in replay's own process between two records.
Holding a lock's record until its commit has arrived would stop replay for the whole of every migration.

**Cost.** When the link is back, a live mirror cancels the readers of that table with no grace, and an audit mirror waits for all open transactions.

**Left.** A lock on a catalog is not lent, since its file can change before the commit. An audit that waits for a lock is still ended if replay waits for its snapshot in the middle of a record,
where no lock can be taken back: see `AuditTest.AReaderAndReplayDoNotWaitForEachOtherForEver`.

**Tests.** `test_lock_of_a_plant_that_is_gone.py`, and `test_an_audit_that_began_under_a_lock_of_the_plants_is_not_ended`.
