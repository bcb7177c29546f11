# A stopped receiver did not export its last run

**Found by** reading the code, and shown by a model-written test: "the spool does not hold WAL" that its mirror had replayed.

**Cause.** An export takes only runs that the roll vouches for. Mirrors got the roll at once, and the disk once a second.

**Fix.** A roll that has changed is saved before it is handed out. That holds for a kill too, which a save at the stop would not.

**Cost.** When a run begins, one reply to each mirror can wait for an fsync.

**What failed.** A test that restarted only the primary passed without the fix. It takes a new run of the sender.

**Test.** `test_a_receiver_that_is_killed_exports_the_wal_that_its_mirror_has_just_replayed`.
