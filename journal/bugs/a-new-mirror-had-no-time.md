# A mirror that knew of no commit gave no time

**Found by** reading [an earlier fix](the-freshest-mirror-had-no-time.md). `pg_last_xact_replay_timestamp()` was null on a mirror that was built, or lost power, while the plant was shut down.

**Cause.** Its standby begins at the shutdown checkpoint, and it has no note of the last commit.

**Fix.** Readers get the time in that checkpoint. `CreateCheckPoint` reads the plant's clock, in whole seconds, before it chooses the redo point, in 14, 15 and 18.
So the mirror has every commit that returned before that time. The status and the balancer do not use it, since it can be later than the last commit that other mirrors give for the same data.

**Cost.** One query at each start of a standby.

**Test.** `test_a_mirror_that_has_lost_its_note_tells_the_age_of_its_data`. It removes the note, and builds no mirror.
