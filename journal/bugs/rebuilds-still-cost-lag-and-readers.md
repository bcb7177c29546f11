# Rebuilds still cost lag, and readers of other tables

**Found by** a model-run test. It is what [replay's turns](rebuilds-held-a-live-mirror-up.md) left. Release 0.3.0 had neither cost, but gave wrong rows.

**Lag.** Each rebuilding commit takes a question to the standby, or about 2 ms. `REINDEX SCHEMA CONCURRENTLY` of 300 tables makes 1,200, and on a busy machine it put
a live mirror 2.4 s behind with no readers, and 3.8 s with eight. 0.3.0 was 0.6 s behind.

**Readers.** An older transaction of that database is ended after 200 ms, whatever tables it reads. So it is by commands that can hide no row, such as `ALTER TABLE ... CLUSTER ON`,
`REPLICA IDENTITY USING INDEX`, or attaching an empty table that gets its indexes then. An audit mirror waits for it, but ends it if it then waits for that command's lock.

**Fix.** The mirror posts each rebuild, with its relations, in memory that it shares with the standby. Hooks in the executor fail a statement whose snapshot is too old for one, if its transaction
holds a lock on one of those relations. So a live mirror asks nothing, takes no turns and signals nobody, and that code is gone.

**What was guessed wrong.** A check before the executor starts is too early: a stored plan then waits for a reindexed index's lock, and reads the new file.
And a snapshot that sees every earlier commit is still too old for a `TRUNCATE`, so the transaction's start counts too.

**Cost.** An older transaction that does use the table gets no 200 ms of grace. Each query reads replay's position three times.

**Tests.** `test_cost_of_rebuilds.py` and `RebuildGuardTest`.
