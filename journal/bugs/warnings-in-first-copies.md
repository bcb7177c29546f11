# Warnings in first copies

**Found by** twelve runs of `scripts/chaos --first-copies` at `293e402`, at a load of up to 200 on 32 cores. The first warning below is open, and no test shows it. The second is fixed.

**How it shows.** The judge takes any warning during a first copy for a false alarm, and six runs had one. No read was wrong.

- Seeds 31000, 31007 and 31008: `replay waits for a restartpoint, since the plant has copied or moved a database's files`.
- Seeds 31005, 31010 and 31011: `role reader is refused in some databases until replay reaches the plant's change to its rights`.

**Cause.** The first is not traced. The load makes databases while the mirror is over a minute behind, so it may be true of a slow restartpoint.

The second came again with seeds 930172 and 930274, each time just before replay reached a `DROP DATABASE`. The sender reports that nobody may connect to a dropped database, and the mirror counted that as a right that each reader had lost.
It still closes such a database at once, but now warns only if the reader has no other. `test_a_database_dropped_ahead_of_replay_is_closed_without_a_warning` holds that.
