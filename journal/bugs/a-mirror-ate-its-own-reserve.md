# A mirror that was low on disk ate its own reserve

**Found by** a model-run test of the standby. Replay stopped for want of room, the free space went on falling to nothing, and every login failed.

**Cause.** Only replay heeded the reserve. The mirror's spool went on fetching up to 1 GB ahead.

**Fix.** A mirror fetches no further ahead of replay than the disk has room beyond the reserve, by the account that copies and patches use. The rest waits at the receivers.

If something else filled the disk to the last byte, logins still failed, where a stock standby's would not. The mirror empties `pg_internal.init`, which has no checksum, so a login writes it anew.
With under 32 MB free, the library in the standby now sends that write to `/dev/null`. Each login then reads the catalogs afresh.

**Tests.** `FollowerTest`, `test_readers_are_served_while_a_mirrors_disk_is_low`, `test_disk_with_no_byte_free.py`.
