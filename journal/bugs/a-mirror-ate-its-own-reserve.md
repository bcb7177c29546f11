# A mirror that was low on disk ate its own reserve

**Found by** a model-run test of the standby. Replay stopped for want of room, the free space went on falling to nothing, and every login failed.

**Cause.** Only replay heeded the reserve. The mirror's spool went on fetching up to 1 GB ahead.

**Fix.** A mirror fetches no further ahead of replay than the disk has room beyond the reserve, by the account that copies and patches use. The rest waits at the receivers.

**Left.** If something else fills the disk to the last byte, logins still fail, where a stock standby's would not. The mirror empties `pg_internal.init`, which has no checksum, so each login writes it.

**Tests.** `FollowerTest`, `test_readers_are_served_while_a_mirrors_disk_is_low`.
