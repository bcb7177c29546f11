# Rebuilds still cost lag, and readers of other tables

**Open.** **Found by** a model-run test. It is what [replay's turns](rebuilds-held-a-live-mirror-up.md) left. Release 0.3.0 had neither cost, but gave wrong rows.

**Lag.** Each rebuilding commit takes a question to the standby, or about 2 ms. `REINDEX SCHEMA CONCURRENTLY` of 300 tables makes 1,200, and on a busy machine it put
a live mirror 2.4 s behind with no readers, and 3.8 s with eight. 0.3.0 was 0.6 s behind.

**Readers.** An older transaction of that database is ended after 200 ms, whatever tables it reads. So it is by commands that can hide no row, such as `ALTER TABLE ... CLUSTER ON`,
`REPLICA IDENTITY USING INDEX`, or attaching an empty table that gets its indexes then. An audit mirror waits for it, but ends it if it then waits for that command's lock.

**Not tried.** Passing many commits on one question, which is unsafe while a session may have read its next command already.
Failing only a transaction that opens the new file, which would not cover `CONCURRENTLY`.

**Test.** `test_a_live_mirror_keeps_up_with_a_reindex_of_many_tables`, which is expected to fail.
