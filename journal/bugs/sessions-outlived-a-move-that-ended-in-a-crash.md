# Sessions read the old files of a database that moved as the plant crashed

**Found by** a model-run test of crashes amid DDL: open sessions answered an old row as `live` for ever.

**Cause.** `ALTER DATABASE ... SET TABLESPACE` commits, removes the old files, and only then logs that, unflushed. Only that record's replay ends a standby's sessions, which keep the tablespace that they found at login.

**Fix.** Replay notes each move's copy until another record of that database follows. If one is still noted at a shutdown checkpoint or the end of a recovery, and a commit that forced a flush came after it, replay ends that database's sessions (`preload/outlived_sessions.cc`). Nobody can write there before that, since the move holds its lock until it has logged the record. `WalFilter` holds that checkpoint for audits, as it would have held the lost record.

**Cost.** The copy's record names no transaction. So a cancelled move, followed by a command that makes or drops a database or a tablespace, ends that database's sessions once, at the plant's next restart.

**Left, by reading.** The note is in memory. It is missing if the mirror also restarts from the checkpoint that the move makes just before its commit, and admits a reader before it has that commit. The old files stay on the mirror.

**Tests.** In `test_database_changed_under_a_session.py`, the three about a move. `WalFilterTest.TheEndOfACrashCountsAsALockOnlyIfItLostTheEndOfAMove`.
